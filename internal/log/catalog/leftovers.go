package catalog

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Leftovers are the chunks that an upload wrote before it was interrupted. Cleanup spares them for a
// while, so that the next try finds them. Nothing relies on them: they may go at any time, at either site.
const (
	// LeftoverLife counts from the checkpoint that logged them.
	LeftoverLife = 7 * 24 * time.Hour
	// A date further ahead than this came from a wrong clock.
	leftoverSkew = 24 * time.Hour
	// ReleaseMemory is how long it is known that leftovers were released, and so that space may be coming back.
	ReleaseMemory = time.Hour
)

func leftoverKey(source string, id vault.BackupID) key {
	return leftoverTable.key().name(source).id(id)
}

// keepLeftovers copies out of a checkpoint what its upload wrote. It also shows that the upload outlived any release.
func (m *machine) keepLeftovers(u *Upload, number uint32, parts [][]byte) {
	some := m.Get(leftoverKey(u.Source, u.ID())) != nil
	for i, part := range parts {
		if _, written := refset.WrittenBy(part); written {
			m.Set(leftoverKey(u.Source, u.ID()).u32(number).u32(uint32(i)), part)
			some = true
		}
	}
	if some {
		m.Set(leftoverKey(u.Source, u.ID()), append(key(nil).u64(0), headOf(m, u.Source)...))
	}
}

// dropLeftovers is for an erasure, after which no bytes of the source are kept for convenience.
func (m *machine) dropLeftovers(source string) { deletePrefix(m, leftoverTable.key().name(source)) }

// leftover is one row: an upload's heading, or a part of its refs.
type leftover struct {
	key, value []byte
	heading    bool

	// These are from the heading.
	source   string
	open     bool
	released int64 // a date, or 0
	outdated bool  // it was committed after all, or another of its source has been
}

// leftovers yields the rows, each of which is valid only until the next.
func leftovers(r rsm.Reader) iter.Seq[*leftover] {
	return func(yield func(*leftover) bool) {
		var l leftover
		for l.key, l.value = range rsm.ScanPrefix(r, leftoverTable.key()) {
			source, rest, _ := bytes.Cut(l.key[prefixSize:], []byte{0})
			if l.heading = len(rest) == idSize; l.heading {
				l.source, l.released = string(source), int64(numberIn(l.value))
				fate := FateOf(r, vault.BackupID(rest))
				l.open, l.outdated = fate == StillOpen, fate == Live || fate == Removed || fate == StillParked || !bytes.Equal(l.value[8:], headOf(r, l.source))
			}
			if !yield(&l) {
				return
			}
		}
	}
}

// kept reports whether a part is wanted, its age aside. An open upload's are marked among its checkpoints.
func (l *leftover) kept() bool { return !l.heading && !l.open && l.released == 0 && !l.outdated }

func (l *leftover) spared(now int64) bool {
	written, _ := refset.WrittenBy(l.value)
	return l.kept() && now-written < LeftoverLife.Milliseconds() && written-now < leftoverSkew.Milliseconds()
}

// SparedRoots yields the encoded refsets of the leftovers. ToRelease takes away those that are too old.
func SparedRoots(r rsm.Reader) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for l := range leftovers(r) {
			if l.kept() && !yield(l.value) {
				return
			}
		}
	}
}

// LeftoverCounts describes a cell's leftovers.
type LeftoverCounts struct {
	// Uploads have any, and Released ones have ended and lost theirs lately.
	Uploads, Released uint64
	// Spared and Due count parts of ended uploads. Those that are due wait for ToRelease.
	Spared, Due uint64
}

// CountLeftovers counts them as of a date.
func CountLeftovers(r rsm.Reader, now int64) (counts LeftoverCounts) {
	for l := range leftovers(r) {
		switch {
		case l.heading:
			if counts.Uploads++; !l.open && l.releasedLately(now) {
				counts.Released++
			}
		case l.spared(now):
			counts.Spared++
		case !l.open:
			counts.Due++
		}
	}
	return counts
}

func (l *leftover) releasedLately(now int64) bool {
	return l.released != 0 && max(now-l.released, l.released-now) < ReleaseMemory.Milliseconds()
}

// ToRelease returns the command that gives up the leftovers of the sources that match, and
// forgets those that are due. An open upload's go too, unless it takes another checkpoint.
func ToRelease(now int64, sources ...string) *Command {
	return &Command{Op: &Command_Release{Release: &Release{Date: now, Sources: sources, Counts: true}}}
}

func (m *machine) release(c *Release) {
	now, changed := max(c.GetDate(), 1), map[string][]byte{} // nil to delete
	var heading string
	for l := range leftovers(m) {
		switch {
		case l.heading:
			if l.released == 0 && policy.Matches(c.GetSources(), l.source) {
				l.released = now
				changed[string(l.key)] = append(number(uint64(now)), l.value[8:]...)
			}
			if heading = string(l.key); !l.open && !l.releasedLately(now) {
				changed[heading] = nil
			}
		case l.spared(now):
			delete(changed, heading)
		case !l.open:
			changed[string(l.key)] = nil
		}
	}
	if len(changed) > 0 && c.GetCounts() {
		m.meta.aborted++ // or a quiet site would start no cycle for them
	}
	for _, k := range slices.Sorted(maps.Keys(changed)) {
		if value := changed[k]; value == nil {
			m.Delete([]byte(k))
		} else {
			m.Set([]byte(k), value)
		}
	}
}
