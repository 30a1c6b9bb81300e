package source

import (
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// roundNights is how many backups it takes at most to get round everything. So many days do too.
const roundNights = 30

// circle is how many positions a round has.
const circle = 1 << 32

// Round is one backup's part of a round of reading. Wherever a backup skips data on weak evidence, it still reads
// what its Round has, so that nothing stale lasts for over 30 nights.
//
// Each name has a fixed position on a circle. A backup takes the arc that starts where its parent's ended, and
// records its own end. The arc is a thirtieth of the circle, or more if the parent is over a day old: a weekly
// backup takes seven thirtieths. Since the end is kept with the parent's tree, a failed or erased backup skips nothing.
type Round struct {
	start  uint32
	length uint64
}

// NextRound takes the end that the parent recorded, and the parent's age.
func NextRound(parentEnd uint32, age time.Duration) Round {
	const day = 24 * time.Hour
	seconds := uint64(min(max(age, day), roundNights*day) / time.Second)
	return Round{parentEnd, circle*seconds/uint64(roundNights*day/time.Second) + 1}
}

// Has reports whether it is the turn of what has a name, such as a file's path.
func (r Round) Has(name string) bool {
	sum := sha256.Sum256([]byte(name))
	return uint64(binary.BigEndian.Uint32(sum[:])-r.start) < r.length
}

// HasNumber is Has for things that are numbered in a row, such as a disk's regions. Steps of the golden ratio spread
// them evenly, so each round has almost exactly its share of them, and one of any 55 neighbours.
func (r Round) HasNumber(number uint32) bool {
	const goldenStep = 0x9E3779B9
	return uint64(number*goldenStep-r.start) < r.length
}

// End is for the backup to record.
func (r Round) End() uint32 { return r.start + uint32(r.length) }
