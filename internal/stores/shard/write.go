package shard

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
)

const (
	// segmentBytes is where a segment is closed. Removing one shard rewrites about this much.
	segmentBytes = 16 << 20
	// bulkShardBytes parts the lanes, so that a small shard never waits for a large one's sync.
	bulkShardBytes = 128 << 10
)

var (
	smallLane = batch.Limits{InFlight: 2, BatchWeight: 2 << 20, QueueWeight: 64 << 20}
	bulkLane  = batch.Limits{InFlight: 1, BatchWeight: 8 << 20, QueueWeight: 256 << 20}
)

var errStopping = errors.New("the node is stopping")

// put is a shard on its way to the disk.
type put struct {
	key   Key
	begun uint64
	slots uint16
	raw   []byte
	// from is set when a rewrite moves the shard: a copy that was put since stays.
	from *place
}

// lane commits puts in groups. Each group under way has an open segment to itself.
type lane struct {
	store   *Store
	batcher *batch.Batcher[put, struct{}]

	busy pace.Lock // shared by groups under way
	mu   sync.Mutex
	idle []*writer
}

func newLane(s *Store, limits batch.Limits) *lane {
	l := &lane{store: s}
	l.batcher = batch.New(limits, func(puts []put) ([]struct{}, error) {
		return make([]struct{}, len(puts)), l.commit(func(w *writer) error { return w.write(puts) })
	})
	return l
}

// Put stores a shard durably, in place of any earlier copy. begun is the log index that its writer had
// applied. A repair may use half of the headroom, and an urgent pack a quarter.
func (s *Store) Put(ctx context.Context, raw []byte, begun uint64, repair bool) error {
	parsed, err := pack.Parse(raw)
	if err != nil {
		return err
	}
	key, space := Key{parsed.Pack, uint8(parsed.Index)}, s.Space()
	if repair {
		space.Free += space.Headroom / 2
	} else if parsed.Pack.IsUrgent() {
		space.Free += space.Headroom / 4
	}
	if int64(len(raw)) > space.Free {
		return vault.Errorf(vault.Full, "storing %s: the disk is full", key)
	}
	to := s.small
	if len(raw) >= bulkShardBytes {
		to = s.bulk
	}
	_, err = to.batcher.Do(ctx, put{key, begun, uint16(parsed.Slots.Len()), raw, nil}, len(raw)+headerBytes)
	return err
}

// commit makes durable, and then indexes, what fill writes.
func (l *lane) commit(fill func(*writer) error) error {
	s := l.store
	s.writing.RLock()
	defer s.writing.RUnlock()
	l.busy.RLock()
	defer l.busy.RUnlock()
	w, err := l.take()
	if err != nil {
		return diskError(err)
	}
	first := len(w.records)
	w.origins = w.origins[:0]
	if err = fill(w); err == nil {
		err = w.sync()
	}
	if err != nil {
		w.abandon()
		return diskError(err)
	}
	s.mu.Lock()
	for i, r := range w.records[first:] {
		switch from, to := w.origins[i], s.placeOf(w.segment, r); {
		case from == nil:
			s.index(r.key, to)
		case s.shards[r.key] == *from:
			to.stored = from.stored
			s.shards[r.key] = to
		default:
			w.segment.garbage = true
		}
	}
	s.mu.Unlock()
	if w.end >= segmentBytes {
		w.seal()
	} else {
		l.mu.Lock()
		l.idle = append(l.idle, w)
		l.mu.Unlock()
	}
	return nil
}

func (l *lane) take() (*writer, error) {
	l.mu.Lock()
	if last := len(l.idle) - 1; last >= 0 {
		defer l.mu.Unlock()
		w := l.idle[last]
		l.idle = l.idle[:last]
		return w, nil
	}
	l.mu.Unlock()
	return l.store.newWriter()
}

// retire closes those open segments that are in the set, or all for nil. Once it returns, no more
// shards arrive in them.
func (l *lane) retire(set map[*segment]bool) {
	l.busy.Lock()
	defer l.busy.Unlock()
	l.idle = slices.DeleteFunc(l.idle, func(w *writer) bool {
		chosen := set == nil || set[w.segment]
		if chosen {
			w.seal()
		}
		return chosen
	})
}

func diskError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return vault.Errorf(vault.Full, "writing shards: %v", err)
	}
	return vault.Errorf(vault.Unavailable, "writing shards: %v", err)
}

// writer appends to one segment.
type writer struct {
	store   *Store
	segment *segment
	file    vfs.File
	end     int64
	records []record
	origins []*place // put.from of each record of the commit under way
	named   bool     // the folder was synced since the file was made
}

func (s *Store) newWriter() (*writer, error) {
	s.mu.Lock()
	seg, closed := &segment{number: s.next}, s.closed
	s.next++
	s.mu.Unlock()
	if closed {
		return nil, errStopping
	}
	file, err := s.FS.Create(s.path(seg.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments[seg.number] = seg
	return &writer{store: s, segment: seg, file: file}, nil
}

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// write appends the records, joining small ones into one system call.
func (w *writer) write(puts []put) (err error) {
	pooled := writeBuffers.Get().(*[]byte)
	buffer, start := (*pooled)[:0], w.end
	flush := func(data []byte) {
		if err == nil && len(data) > 0 {
			_, err = w.file.Write(data)
		}
	}
	for _, p := range puts {
		r := record{p.key, p.begun, p.slots, uint32(w.end + headerBytes), uint32(len(p.raw))}
		w.records, w.end, buffer = append(w.records, r), r.end(), r.append(buffer)
		w.origins = append(w.origins, p.from)
		if len(p.raw) < bulkShardBytes {
			buffer = append(buffer, p.raw...)
			continue
		}
		flush(buffer)
		flush(p.raw)
		buffer = buffer[:0]
	}
	flush(buffer)
	*pooled = buffer
	writeBuffers.Put(pooled)
	w.store.grow(w.segment, w.end-start)
	return err
}

func (s *Store) grow(seg *segment, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.size += bytes
	s.used += bytes
}

func (w *writer) sync() error {
	if err := w.file.SyncData(); err != nil {
		return err
	}
	// Writes to a file that someone removed succeed, and are lost.
	if _, err := w.store.FS.Stat(w.store.path(w.segment.number)); err != nil || w.named {
		return err
	}
	w.named = true
	return folder.Sync(w.store.FS, w.store.Dir)
}

// seal ends a segment whose records are all synced.
func (w *writer) seal() {
	if len(w.records) == 0 {
		w.abandon()
		return
	}
	w.store.writeFooter(w.file, w.segment, w.records)
	closeQuietly(w.file)
}

// writeFooter neither syncs nor fails: a segment without a whole footer is scanned at the next start.
func (s *Store) writeFooter(file vfs.File, seg *segment, records []record) {
	n, _ := file.WriteAt(appendFooter(nil, records), records[len(records)-1].end())
	s.grow(seg, int64(n))
}

// abandon gives up a segment after an error, since what its tail holds is not known.
func (w *writer) abandon() {
	closeQuietly(w.file)
	w.store.mu.Lock()
	defer w.store.mu.Unlock()
	w.segment.garbage, w.segment.torn = true, true
}
