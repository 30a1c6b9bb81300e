package shard

import (
	"cmp"
	"time"
)

// The cell's log shares the disk, and its sync waits behind all that was written before it. On a slow disk, a whole
// group of shards would keep it waiting until the cell lost its leader. So shards are synced in steps of about a second.

const (
	stepTime = time.Second
	// A step starts at the least, and at most doubles. On a sound disk it soon outgrows any group.
	leastStepBytes, mostStepBytes = 256 << 10, 64 << 20
)

func (s *Store) stepBytes() int { return int(cmp.Or(s.step.Load(), leastStepBytes)) }

func (w *writer) writePaced(data []byte) error {
	for len(data) > 0 {
		room := w.store.stepBytes() - w.unsynced
		if room <= 0 {
			if err := w.syncPaced(); err != nil {
				return err
			}
			continue
		}
		n, err := w.file.Write(data[:min(len(data), room)])
		if err != nil {
			return err
		}
		data, w.unsynced = data[n:], w.unsynced+n
	}
	return nil
}

// syncPaced learns only from large syncs, since a small one's time is mostly the disk's delay.
func (w *writer) syncPaced() error {
	began, bytes := time.Now(), int64(w.unsynced)
	if err := w.file.SyncData(); err != nil {
		return err
	}
	if w.unsynced = 0; bytes >= leastStepBytes {
		inTime := bytes * int64(stepTime) / int64(max(time.Since(began), 1))
		w.store.step.Store(max(min(inTime, 2*int64(w.store.stepBytes()), mostStepBytes), leastStepBytes))
	}
	return nil
}
