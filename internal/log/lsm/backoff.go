package lsm

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/pace"
)

// Pebble repeats a failed flush or compaction at once, for as long as the disk is full. It reports the failure while it holds
// the lock that snapshots and flushes need, so the pause cannot be there. Each is held up at a step that runs outside that lock.

const failurePause = time.Second

// backoff makes the next try wait if the last one failed.
type backoff struct {
	life   context.Context
	failed atomic.Bool
}

// note counts only the system's errors. Pebble also ends a job with an error if it was cancelled, or had nothing to write.
func (b *backoff) note(err error) {
	if _, failed := errors.AsType[syscall.Errno](err); failed {
		b.failed.Store(true)
	}
}

func (b *backoff) wait() {
	if b.failed.Swap(false) {
		pace.Sleep(b.life, failurePause)
	}
}

// backOff makes a database with these options pause after each failure, until life ends.
func backOff(life context.Context, options *pebble.Options) {
	flushes, compactions := &backoff{life: life}, &backoff{life: life}
	options.AddEventListener(pebble.EventListener{
		FlushEnd:      func(info pebble.FlushInfo) { flushes.note(info.Err) },
		CompactionEnd: func(info pebble.CompactionInfo) { compactions.note(info.Err) },
	})
	options.FS = pausingFS{options.FS, flushes}
	options.Experimental.CompactionScheduler = pausingScheduler{options.Experimental.CompactionScheduler, compactions}
}

// pausingFS holds a flush up as it creates its table.
type pausingFS struct {
	vfs.FS
	*backoff
}

// Create implements vfs.FS.
func (p pausingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-memtable-flush" {
		p.wait()
	}
	return p.FS.Create(name, category)
}

// pausingScheduler makes a failed compaction keep its grant for the pause, so that no other starts meanwhile.
type pausingScheduler struct {
	pebble.CompactionScheduler
	*backoff
}

// Register implements pebble.CompactionScheduler.
func (p pausingScheduler) Register(goroutines int, db pebble.DBForCompaction) {
	p.CompactionScheduler.Register(goroutines, pausingDB{db, p.backoff})
}

// TrySchedule implements pebble.CompactionScheduler.
func (p pausingScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	granted, grant := p.CompactionScheduler.TrySchedule()
	return granted, pausingGrant{grant, p.backoff}
}

type pausingDB struct {
	pebble.DBForCompaction
	*backoff
}

// Schedule implements pebble.DBForCompaction.
func (p pausingDB) Schedule(grant pebble.CompactionGrantHandle) bool {
	return p.DBForCompaction.Schedule(pausingGrant{grant, p.backoff})
}

type pausingGrant struct {
	pebble.CompactionGrantHandle
	*backoff
}

// Done implements pebble.CompactionGrantHandle.
func (p pausingGrant) Done() {
	p.wait()
	p.CompactionGrantHandle.Done()
}
