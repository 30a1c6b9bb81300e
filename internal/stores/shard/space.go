package shard

import (
	"math"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// Headroom is a twentieth of the space, up to this. It keeps logs, repair and compaction working.
	maxHeadroom  = 2 << 30
	headroomPart = 20
	// Logs need more than that of a small disk: an eighth of it, up to this.
	leastHeadroom     = 64 << 20
	leastHeadroomPart = 8
	// Rewrites leave the logs an eighth of the headroom, up to this, which is less than a ballast gives back.
	maxLogRoom = 16 << 20
	// A disk has room for so many segments at least, so that the copy of one fits in its headroom.
	leastSegments = 256
	// spaceMaxAge is how long the file system's account of its free space is trusted.
	spaceMaxAge = 100 * time.Millisecond
)

// diskSpace is what the file system last said, and how much the store held then.
type diskSpace struct {
	asked       time.Time
	free, total int64
	used        int64
}

// A share is the eighths of the headroom that may be in use once a shard is stored. What gives its space
// back soonest gets the most, so that it still fits after the others have taken all that they may.
type share int64

const (
	newShare         share = 0
	takeoverShare    share = 4 // another node's shards stay until a cellmate has far more room
	urgentShare      share = 5 // cleanup frees the tree that a redaction replaces
	replacementShare share = 6 // compaction frees the earlier copy
	wholeHeadroom    share = 8
)

func (d diskSpace) headroom() int64 {
	return max(min(d.total/headroomPart, maxHeadroom), min(d.total/leastHeadroomPart, leastHeadroom))
}

// Space is a store's disk figures, in bytes.
type Space struct {
	Used int64
	// Free is what new packs may take. Below zero, the headroom is in use.
	Free     int64
	Headroom int64
}

func (s Space) roomFor(of share) int64 { return s.Free + s.Headroom*int64(of)/int64(wholeHeadroom) }

// TakeoverRoom returns the bytes that shards of other nodes may take.
func (s Space) TakeoverRoom() int64 { return s.roomFor(takeoverShare) }

// UrgentRoom returns the bytes that shards of urgent packs may take.
func (s Space) UrgentRoom() int64 { return s.roomFor(urgentShare) }

// Space returns the figures.
func (s *Store) Space() Space {
	disk := s.disk()
	used, headroom := s.used.Load(), disk.headroom()
	space := Space{Used: used, Free: disk.free - (used - disk.used) - headroom, Headroom: headroom}
	if headroom = min(s.Capacity/headroomPart, maxHeadroom); s.Capacity > 0 && s.Capacity-used-headroom < space.Free {
		space.Free, space.Headroom = s.Capacity-used-headroom, headroom
	}
	return space
}

// disk returns what the file system has lately said.
func (s *Store) disk() diskSpace {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.space.asked) > spaceMaxAge {
		s.space = s.askDisk()
	}
	return s.space
}

func (s *Store) askDisk() diskSpace {
	// A file system that cannot tell still refuses writes once it is full.
	disk := diskSpace{time.Now(), math.MaxInt64 / 4, math.MaxInt64 / 4, s.used.Load()}
	if usage, err := s.FS.GetDiskUsage(s.Dir); err == nil {
		disk.free, disk.total = int64(usage.AvailBytes), int64(usage.TotalBytes)
	}
	return disk
}

// segmentLimit is where a segment is closed.
func (s *Store) segmentLimit() int64 { return min(s.disk().total/leastSegments, segmentBytes) }

// reserve sets room aside for a put, if it fits beside those that are under way.
func (s *Store) reserve(bytes int64, of share) bool {
	for {
		reserved := s.reserved.Load() // first, since a put counts as used before it stops counting here
		if reserved+bytes > s.Space().roomFor(of) {
			return false
		} else if s.reserved.CompareAndSwap(reserved, reserved+bytes) {
			return true
		}
	}
}

var errNoRoom = vault.Errorf(vault.Full, "the disk has no room for the copy that would free dead bytes: erase more backups, or make room on it")

// roomToCopy fails if a rewrite of so many bytes would take the room of the logs. It asks afresh, since others may share the disk.
func (s *Store) roomToCopy(bytes int64) error {
	if disk := s.askDisk(); bytes > 0 && disk.free-bytes < min(disk.headroom()/int64(wholeHeadroom), maxLogRoom) {
		return errNoRoom
	}
	return nil
}
