package doubt

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// SightingsFile is in the data folder.
	SightingsFile    = "disk-sightings"
	sightingsVersion = 1
	// maxSighted is more than a cell has nodes at both sites, and lets the file lie within one sector.
	maxSighted = 42
)

// sighting is twice a node's count, plus one if it is in doubt. Of two, the higher is the later.
type sighting uint64

func (s sighting) inDoubt() bool { return s&1 == 1 }

func (s sighting) next(inDoubt bool) sighting {
	following := s&^1 + 2
	if inDoubt {
		following++
	}
	return following
}

// storedSightings is the file's content. Unused places have the node 0.
type storedSightings [maxSighted]struct {
	Node   uint32
	Latest uint64
}

// readSightings takes a file that is absent, unreadable or damaged for an empty one.
func readSightings(disk vfs.FS, dir string) map[uint32]uint64 {
	var stored storedSightings
	latest := map[uint32]uint64{}
	raw := readChecked(disk, disk.PathJoin(dir, SightingsFile), 1+binary.Size(stored))
	if raw == nil || raw[0] != sightingsVersion {
		return latest
	}
	_, _ = binary.Decode(raw[1:], binary.BigEndian, &stored) // the size is right
	for _, one := range stored {
		if one.Node != 0 {
			latest[one.Node] = one.Latest
		}
	}
	return latest
}

// writeSightings puts the writer's own first, so that it always has a place.
func writeSightings(disk vfs.FS, dir string, self uint32, latest map[uint32]uint64) error {
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(latest)), func(node uint32) bool { return node == self })
	var stored storedSightings
	for i, node := range append([]uint32{self}, others[:min(len(others), maxSighted-1)]...) {
		stored[i].Node, stored[i].Latest = node, latest[node]
	}
	raw, _ := binary.Append([]byte{sightingsVersion}, binary.BigEndian, &stored) // it has a fixed size
	return writeChecked(disk, dir, SightingsFile, raw)
}
