// Package shard keeps shards on a node's disk, and writes and reads them across a cell.
//
// A put returns only once the shard is durable. Live bytes are never changed in place, and a segment is
// removed only after all that stays of it is durable in another. No byte is served unchecked.
package shard

import (
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/pace"
)

const segmentSuffix = ".seg"

// StoreConfig says where a Store lives.
type StoreConfig struct {
	FS     vfs.FS
	Dir    string
	Logger *slog.Logger
	// Capacity bounds the bytes of shards, headroom included. Zero leaves it to the disk.
	Capacity int64
	// OnDamage is called, without blocking, when a stored shard is found to be damaged.
	OnDamage func()
	// Clients, if set, tells rewrites when to give way.
	Clients *pace.Meter
}

// Store is one node's shards, in append-only segment files.
type Store struct {
	StoreConfig
	small, bulk, moved *lane
	hurried            atomic.Int32 // thorough rewrites waiting for their turn
	opened             time.Time
	reads, bytesRead   atomic.Uint64
	compacted          atomic.Uint64  // bytes that rewrites and wipes have written
	rewriting          pace.Lock      // one rewrite at a time
	patching           pace.Lock      // and one patch
	writing            pace.Lock      // shared by writers, so that Close can wait for them
	warnings           rate.Sometimes // a bad file can hold thousands of shards

	mu       sync.RWMutex
	shards   map[Key]place
	damaged  map[Key]struct{}
	segments map[uint64]*segment
	next     uint64 // number of the next segment
	used     int64
	space    diskSpace
	closed   bool
}

// segment is a file. Its fields are guarded by the Store's mu.
type segment struct {
	number uint64
	size   int64
	// garbage is set while it holds bytes that no shard owns, and that are not wiped.
	garbage bool
	// torn says that its footer cannot be trusted to name those, so that only a rewrite removes them.
	torn bool
	// wiped says that zeros take up some of its space.
	wiped bool
	// wiping, if set, is closed when its changes in place are over.
	wiping chan struct{}
}

type place struct {
	segment        *segment
	begun          uint64
	offset, length uint32
	stored         time.Duration // after the store was opened
	slots, live    uint16        // those in its table, and those not known to be wiped
}

func (s *Store) placeOf(seg *segment, r record) place {
	return place{seg, r.begun, r.offset, r.length, time.Since(s.opened), r.slots, r.slots}
}

// OpenStore finds the shards in the folder, which it makes if need be.
func OpenStore(config StoreConfig) (*Store, error) {
	s := &Store{StoreConfig: config, opened: time.Now(), shards: map[Key]place{}, damaged: map[Key]struct{}{}, segments: map[uint64]*segment{}}
	s.warnings.Interval = time.Second
	s.small, s.bulk, s.moved = newLane(s, smallLane), newLane(s, bulkLane), &lane{store: s}
	if err := s.load(); err != nil {
		return nil, fmt.Errorf("opening the shards in %s: %w", s.Dir, err)
	}
	return s, nil
}

func (s *Store) load() error {
	if err := folder.Make(s.FS, s.Dir); err != nil {
		return err
	}
	if err := s.finishWipes(); err != nil {
		return err
	}
	names, err := s.FS.List(s.Dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 63)
		if err != nil || s.path(number) != s.FS.PathJoin(s.Dir, name) {
			continue
		}
		s.next = max(s.next, number+1)
		if err := s.loadSegment(number); err != nil {
			return fmt.Errorf("segment %s: %w", name, err)
		}
	}
	return folder.Sync(s.FS, s.Dir) // a killed process may have made a file and not named it
}

func (s *Store) loadSegment(number uint64) error {
	file, err := s.FS.OpenReadWrite(s.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer closeQuietly(file)
	info, err := file.Stat()
	if err != nil {
		return err
	}
	seg := &segment{number: number, size: info.Size()}
	s.segments[number] = seg
	s.used += seg.size
	if records := readFooter(file, seg.size); records != nil {
		for _, r := range records {
			if r.slots == 0 {
				seg.wiped = true
			} else {
				s.adopt(seg, r, true)
			}
		}
		return nil
	}
	raw := make([]byte, min(seg.size, maxSegmentBytes))
	n, _ := file.ReadAt(raw, 0) // shards in an unreadable part count as missing
	// What is only in the page cache must be durable before it counts. A sync alone would not do:
	// after one that failed, the kernel takes the pages for written.
	_, err = file.WriteAt(raw[:n], 0)
	durable := err == nil && file.SyncData() == nil
	var records []record
	owned, allWhole := int64(0), true
	err = scanRecords(raw[:n], func(r record, whole bool) {
		whole = whole && durable
		s.adopt(seg, r, whole)
		records, owned, allWhole = append(records, r), owned+headerBytes+int64(r.length), allWhole && whole
	})
	if err != nil || owned != seg.size || !allWhole || owned == 0 {
		seg.garbage, seg.torn = true, true
		return err
	}
	s.writeFooter(file, seg, records)
	return nil
}

func readFooter(file io.ReaderAt, size int64) []record {
	if size < trailerBytes || size > maxSegmentBytes {
		return nil
	}
	trailer := make([]byte, trailerBytes)
	if _, err := file.ReadAt(trailer, size-trailerBytes); err != nil {
		return nil
	}
	footer := make([]byte, footerLength(trailer, size))
	start := size - int64(len(footer))
	if _, err := file.ReadAt(footer, start); err != nil {
		return nil
	}
	return parseFooter(footer, start)
}

// adopt indexes a record found at start. A crash or a repair may have left two copies. Of those
// that pass their checks the one begun later stays, or else the one that a rewrite has cut down.
func (s *Store) adopt(seg *segment, r record, whole bool) {
	found := s.placeOf(seg, r)
	found.stored = math.MinInt64 / 2
	if old, twice := s.shards[r.key]; twice {
		better := old.begun > r.begun || old.begun == r.begun && old.length < found.length
		old.begun = max(old.begun, r.begun)
		s.shards[r.key] = old
		whole = whole && s.whole(r.key, found)
		if !whole || better && s.whole(r.key, old) {
			seg.garbage = true
			return
		}
	}
	s.index(r.key, found)
	if !whole {
		s.damaged[r.key] = struct{}{}
	}
}

// index makes p the shard's place. The caller holds mu.
func (s *Store) index(key Key, p place) {
	if old, ok := s.shards[key]; ok {
		old.segment.garbage = true
		p.begun = max(p.begun, old.begun)
	}
	s.shards[key] = p
	delete(s.damaged, key)
}

func (s *Store) path(number uint64) string {
	return s.FS.PathJoin(s.Dir, fmt.Sprintf("%012x%s", number, segmentSuffix))
}

// closeQuietly closes a file of which all that matters was synced.
func closeQuietly(file io.Closer) { _ = file.Close() }

// Has reports whether the shard is here and not known to be damaged.
func (s *Store) Has(key Key) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, here := s.shards[key]
	_, damaged := s.damaged[key]
	return here && !damaged
}

// Held describes a stored shard.
type Held struct {
	Key
	Begun        uint64
	Bytes, Slots int
	// Age is how long it has been here. One found at the start counts as very old.
	Age     time.Duration
	Damaged bool

	stored   time.Duration
	position uint64 // orders shards as they lie on the disk
}

// List returns every shard, in the order of their packs.
func (s *Store) List() []Held {
	s.mu.RLock()
	held, open := make([]Held, 0, len(s.shards)), time.Since(s.opened)
	for key, p := range s.shards {
		_, damaged := s.damaged[key]
		held = append(held, Held{key, p.begun, int(p.length), int(p.live), open - p.stored, damaged, p.stored, p.segment.number<<32 | uint64(p.offset)})
	}
	s.mu.RUnlock()
	slices.SortFunc(held, func(a, b Held) int { return a.Pack.Compare(b.Pack) })
	return held
}

// Close waits for writes under way and closes the open segments.
func (s *Store) Close() error {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.writing.Lock()
	defer s.writing.Unlock()
	s.retire(nil)
	return nil
}

func (s *Store) retire(set map[*segment]bool) {
	for _, l := range []*lane{s.small, s.bulk, s.moved} {
		l.retire(set)
	}
}
