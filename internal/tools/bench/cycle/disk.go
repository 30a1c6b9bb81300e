package cycle

import (
	"context"
	"io/fs"
	"log/slog"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/lsm"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// onDisk is a node's own store, as a testnet.State.
type onDisk struct{ *lsm.Store }

func openOnDisk(files vfs.FS, dir string) (onDisk, error) {
	store, err := lsm.Open(lsm.Config{FS: files, Dir: dir, Logger: slog.New(slog.DiscardHandler), Uses: catalog.Uses()})
	return onDisk{store}, err
}

func (d onDisk) Write(index uint64, change func(rsm.Writer)) {
	w := d.Begin()
	change(w)
	w.Index = index
	w.Commit(0)
}

func (d onDisk) Read(look func(rsm.Reader)) {
	v := d.Acquire()
	defer v.Release()
	look(v)
}

func (d onDisk) Snapshot() (rsm.Reader, func()) {
	v := d.Acquire()
	return v, v.Release
}

func bytesUnder(dir string) (total uint64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil { // or it has just been compacted away
				total += uint64(info.Size())
			}
		}
		return nil
	})
	return total
}

// peakMemory returns the most that the Go runtime held of the system's memory during work.
func peakMemory(work func()) uint64 {
	debug.FreeOSMemory()
	ctx, stop := context.WithCancel(context.Background())
	peak := make(chan uint64)
	go func() {
		samples, most := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}, uint64(0)
		for live := true; live; live = pace.Sleep(ctx, 20*time.Millisecond) {
			metrics.Read(samples)
			most = max(most, samples[0].Value.Uint64()-samples[1].Value.Uint64())
		}
		peak <- most
	}()
	work()
	stop()
	return <-peak
}
