package shard

import (
	"math"
	"time"
)

const (
	// Headroom is a twentieth of the space, up to this. It keeps logs, repair and compaction working.
	maxHeadroom  = 2 << 30
	headroomPart = 20
	// spaceMaxAge is how long the file system's account of its free space is trusted.
	spaceMaxAge = 100 * time.Millisecond
)

// diskSpace is what the file system last said, and how much the store held then.
type diskSpace struct {
	asked       time.Time
	free, total int64
	used        int64
}

// Space is a store's disk figures, in bytes.
type Space struct {
	Used int64
	// Free is what new packs may take. Below zero, the headroom is in use.
	Free     int64
	Headroom int64
}

// Space returns the figures.
func (s *Store) Space() Space {
	used := s.used.Load()
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.space.asked) > spaceMaxAge {
		// A file system that cannot tell still refuses writes once it is full.
		s.space = diskSpace{time.Now(), math.MaxInt64 / 4, math.MaxInt64 / 4, used}
		if usage, err := s.FS.GetDiskUsage(s.Dir); err == nil {
			s.space.free, s.space.total = int64(usage.AvailBytes), int64(usage.TotalBytes)
		}
	}
	headroom := min(s.space.total/headroomPart, maxHeadroom)
	space := Space{Used: used, Free: s.space.free - (used - s.space.used) - headroom, Headroom: headroom}
	if headroom = min(s.Capacity/headroomPart, maxHeadroom); s.Capacity > 0 && s.Capacity-used-headroom < space.Free {
		space.Free, space.Headroom = s.Capacity-used-headroom, headroom
	}
	return space
}
