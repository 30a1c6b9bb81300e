package node

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/yield"
)

const (
	// compaction is what Pebble calls the files that it writes when it merges tables.
	compaction vfs.DiskWriteCategory = "pebble-compaction"
	// A compaction rests after each stepBytes, as if it had done one part in lightRest of its work:
	// it has to keep up even with a load that never ends.
	stepBytes = 256 << 10
	lightRest = 2
)

// paceCompactions returns fs with Pebble's compactions giving way to clients. The replicas
// of a cell all compact at the same moment, and at full speed would hold up the log's syncs.
func paceCompactions(fs vfs.FS, clients *yield.Meter) vfs.FS { return pacedFS{fs, clients} }

type pacedFS struct {
	vfs.FS
	clients *yield.Meter
}

func (p pacedFS) Unwrap() vfs.FS { return p.FS }

func (p pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil || category != compaction {
		return file, err
	}
	return &pacedFile{File: file, clients: p.clients, rested: time.Now()}, nil
}

type pacedFile struct {
	vfs.File
	clients *yield.Meter
	rested  time.Time
	written int // since then
}

func (f *pacedFile) Write(p []byte) (int, error) {
	if f.written += len(p); f.written >= stepBytes {
		f.clients.Rest(context.Background(), time.Since(f.rested)/lightRest) // it ends with the load
		f.rested, f.written = time.Now(), 0
	}
	return f.File.Write(p)
}
