package status

import (
	"context"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"
)

// walkPatience is how long a report waits for a fresh measure of the disk. After
// that it gives the last one, and the walk goes on for the next report's sake.
const walkPatience = 3 * time.Second

type diskMeter struct {
	fs    vfs.FS
	dir   string
	walks singleflight.Group
	bytes atomic.Uint64
}

func (d *diskMeter) measure(ctx context.Context) {
	walked := d.walks.DoChan("", func() (any, error) {
		total := d.walk(d.dir)
		d.bytes.Store(total)
		return total, nil
	})
	select {
	case <-walked:
	case <-ctx.Done():
	case <-time.After(walkPatience):
	}
}

// walk sums what is under a path. Files come and go meanwhile, so it skips what it cannot read.
func (d *diskMeter) walk(path string) (total uint64) {
	info, err := d.fs.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return heldBytes(info)
	}
	names, _ := d.fs.List(path)
	for _, name := range names {
		total += d.walk(d.fs.PathJoin(path, name))
	}
	return total
}

// ProcessUsage returns this process's CPU time and memory, as a node reports its own.
func ProcessUsage() (cpu time.Duration, memory uint64) { return ProcessorTime(), memoryBytes() }

// memoryBytes is what the process has taken from the system and not given back.
func memoryBytes() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}
