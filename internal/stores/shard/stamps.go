package shard

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

// A node gives a stamp with its word that it has a whole shard. The stamp stands for all such shards of one segment,
// and is void once any shard there has been moved, wiped, removed or found damaged, or the node has restarted.
// So a later poll need only ask whether the stamp stands, and that costs the node one look at the file, however many
// packs are asked for. A stamp is no lease: each poll asks again (R19).

const (
	// maxStamps is how many stamps a node honours, and maxStampedPacks for how many packs a poller keeps them.
	// Past those, polls ask about each shard again.
	maxStamps       = 1 << 16
	maxStampedPacks = 1 << 16
)

// stamp is random, and never zero.
type stamp = uint64

// extent is the start of a segment, up to the end of the last shard that was stamped.
type extent struct {
	segment uint64
	end     int64
}

// stamps are those that this node has given, and that still stand.
type stamps struct {
	mu        sync.Mutex
	bySegment map[uint64]stamp
	extents   map[stamp]extent
}

// give returns the stamp of a shard's segment. The caller must then check that the shard is still there.
func (s *stamps) give(p place) stamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	given := s.bySegment[p.segment]
	if given == 0 {
		if s.extents == nil || len(s.extents) == maxStamps {
			s.bySegment, s.extents = map[uint64]stamp{}, map[stamp]extent{}
		}
		given = max(rand.Uint64(), 1)
		s.bySegment[p.segment] = given
	}
	s.extents[given] = extent{p.segment, max(s.extents[given].end, int64(p.end()))}
	return given
}

func (s *stamps) void(segments []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, segment := range segments {
		delete(s.extents, s.bySegment[segment])
		delete(s.bySegment, segment)
	}
}

// stampOf returns a stamp for a shard that was just found in its place, or zero if it is there no longer.
func (s *Store) stampOf(key Key, p place) stamp {
	given := s.stamps.give(p)
	if now, _, _ := s.find(key); now != p {
		return 0
	}
	return given
}

// stands reports whether the stamp is not void, and its file is there, readable and not cut short.
func (s *Store) stands(given stamp) bool {
	s.stamps.mu.Lock()
	stamped, known := s.stamps.extents[given]
	s.stamps.mu.Unlock()
	if !known || s.spoilt.Load() || s.life.Err() != nil || !s.failureOf(stamped.segment).last.IsZero() {
		return false
	}
	const ownerReads = 0o400
	info, err := s.FS.Stat(s.path(stamped.segment))
	return err == nil && info.Size() >= stamped.end && info.Mode()&ownerReads != 0
}

// stampedPack is what a poller keeps of a pack: its record as the nodes were told it, and each shard's stamp.
type stampedPack struct {
	nodes      []uint32
	untrimmed  uint32
	registered uint64
	stamps     []atomic.Uint64
}

// stampsOf returns a place for the stamp of each of a pack's shards. They are all zero if its record has changed.
func (c *Cell) stampsOf(n *Needed) []atomic.Uint64 {
	known, _ := c.stamped.Get(n.Pack)
	if known == nil || known.untrimmed != n.Untrimmed || known.registered != n.Registered || !slices.Equal(known.nodes, n.Nodes) {
		known = &stampedPack{slices.Clone(n.Nodes), n.Untrimmed, n.Registered, make([]atomic.Uint64, len(n.Nodes))}
		c.stamped.Add(n.Pack, known)
	}
	return known.stamps
}
