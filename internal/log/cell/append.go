package cell

import (
	"context"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/log/cell/wal"
)

const (
	// maxRecordBytes of entries end a record, well short of what the log allows.
	maxRecordBytes = 8 << 20
	// commitDelay is how long a new commit index waits for a write to ride with. Without a leader, a node knows no more than it has written.
	commitDelay = 300 * time.Millisecond
)

// work is a message for the disk or the state machines, or a snapshot to install.
type work struct {
	message  *raftpb.Message
	snapshot *stagedSnapshot
}

// workQueue never blocks its sender. Raft's limits on what is in flight bound it.
type workQueue struct {
	mu      sync.Mutex
	items   []work
	working bool
	wake    pace.Bell
}

func newWorkQueue() workQueue { return workQueue{wake: pace.NewBell()} }

func (q *workQueue) push(w work) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items = append(q.items, w)
	q.wake.Ring()
}

func (q *workQueue) busy() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.working || len(q.items) > 0
}

// take waits for work and returns all that there is, or nil once ctx has ended.
func (q *workQueue) take(ctx context.Context) []work {
	for ctx.Err() == nil {
		q.mu.Lock()
		items := q.items
		q.items, q.working = nil, len(items) > 0
		q.mu.Unlock()
		if len(items) > 0 {
			return items
		}
		select {
		case <-q.wake:
		case <-ctx.Done():
		}
	}
	return nil
}

// staysEmpty waits for work, and reports whether none has come for so long.
func (q *workQueue) staysEmpty(ctx context.Context, longest time.Duration) bool {
	empty := func() bool {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.working = false
		return len(q.items) == 0
	}
	silence(q.wake)
	return empty() && pace.Await(ctx, q.wake, longest) && empty()
}

// silence drops a ring that nobody has heard.
func silence(bell pace.Bell) {
	select {
	case <-bell:
	default:
	}
}

// appendLoop writes the log. After a failed write nothing more is acknowledged.
func (r *replica) appendLoop() {
	for items := r.appends.take(r.ctx); items != nil; items = r.appends.take(r.ctx) {
		err := r.persist(items)
		if err == nil && r.disk.hard.commit > r.disk.written && r.appends.staysEmpty(r.ctx, commitDelay) {
			err = r.disk.log.Append(0, r.disk.record())
			r.disk.written = r.disk.hard.commit
		}
		if err != nil {
			r.stop(err)
			return
		}
	}
}

// persist makes the items durable with one sync, and only then sends what waited for them.
func (r *replica) persist(items []work) error {
	var records []wal.Record
	var mark uint64
	for _, item := range items {
		more, err := r.recordsFor(item.message)
		if err != nil {
			return err
		}
		for _, record := range more {
			records, mark = append(records, record), max(mark, record.mark())
		}
	}
	if len(records) > 0 {
		if watch := r.config.WatchDisk; watch != nil {
			defer watch()()
		}
		if err := r.disk.log.Append(mark, records...); err != nil {
			return err
		}
	}
	var err error
	r.do(func() {
		for _, item := range items {
			if err == nil {
				err = r.persisted(item.message)
			}
		}
		r.liftFloor()
	})
	if err != nil {
		return fmt.Errorf("keep the cell's log in memory: %w", err)
	}
	return r.disk.log.Trim(r.disk.state.Durable())
}

// recordsFor returns none if only the commit index moved: that rides with the next write, if one comes soon.
func (r *replica) recordsFor(m *raftpb.Message) (records []*Record, _ error) {
	d, before := r.disk, r.disk.hard
	if m.Term != nil {
		d.hard = hardState{m.GetTerm(), m.GetVote(), m.GetCommit()}
	}
	// A crash may keep only some of the records, so only the last has the new commit index.
	record := d.record()
	record.Commit = before.commit
	if record.Clear = !raft.IsEmptySnap(m.GetSnapshot()); record.Clear {
		if err := r.installSnapshot(); err != nil {
			return nil, err
		}
	}
	size := 0
	for _, entry := range fromRaftEntries(m.GetEntries()) {
		if size += len(entry.Data); size > maxRecordBytes {
			records, size = append(records, record), len(entry.Data)
			record = d.record()
			record.Commit = before.commit
		}
		record.Entries = append(record.Entries, entry)
	}
	record.Commit = d.hard.commit
	if record.Clear || len(record.Entries) > 0 || d.hard.term != before.term || d.hard.vote != before.vote {
		records, d.written = append(records, record), record.Commit
	}
	return records, nil
}

func (r *replica) persisted(m *raftpb.Message) error {
	if !raft.IsEmptySnap(m.GetSnapshot()) {
		if err := r.disk.ApplySnapshot(m.GetSnapshot()); err != nil {
			return err
		}
		r.staged, r.tail = nil, tail{}
	}
	if err := r.disk.Append(m.GetEntries()); err != nil {
		return err
	}
	r.respond(m)
	return nil
}

func (r *replica) respond(m *raftpb.Message) {
	for _, response := range m.GetResponses() {
		if response.GetTo() == r.id {
			r.step(response)
		} else {
			r.send(response)
		}
	}
}
