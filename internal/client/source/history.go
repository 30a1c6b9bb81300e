package source

import (
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A restart or a new snapshot is a new ground, on which stamps alone prove nothing. Some volumes keep a history that
// bridges the two grounds (R28): btrfs lists the files that were written. Other volumes are bridged only by
// Disk.TrustRestarts. Once a bridge has been used, the volume's files are read in turn until a whole Round is done.

// maxHistories bounds api.Coverage.Histories.
const maxHistories = 256

// bridge reports whether a file is unchanged, given that its inode and stamps are as they were on the earlier ground.
type bridge func(file *Node, old *tree.Entry) bool

func (b bridge) spans(n *Node, old *tree.Entry) bool {
	return b != nil && old != nil && SameVersion(old, &n.Entry) && b(n, old)
}

// passage is what is known of the way from an earlier ground to a present one.
type passage struct {
	bridge bridge // nil if there is none, or if they are the same
	inTurn bool   // the night's part of the round is read
}

// passageTo records the history of the volume that a footing starts on, and compares it with the earlier backup's.
// on is open on that volume.
func (g *grounds) passageTo(d *Disk, f footing, on handle) passage {
	way := [2]uint32{f.before, f.now}
	if known, found := g.passages[way]; found {
		return known
	}
	now := g.historyFor(d, f.now, on)
	var p passage
	var left uint64
	before := g.earlierHistories[f.before]
	switch {
	case now == nil || before == nil:
	case f.now == f.before:
		left = before.RoundLeft
	case now.Identity == before.Identity:
		p.bridge = d.bridge(on, before, now)
		if p.bridge != nil {
			left = circle
		}
	}
	if left > 0 {
		now.RoundLeft = max(now.RoundLeft, left-min(left, g.round.length))
	}
	p.inTurn = left > 0 || d.TrustRestarts
	if g.passages == nil {
		g.passages = map[[2]uint32]passage{}
	}
	g.passages[way] = p
	return p
}

// historyFor returns this backup's record for a ground, or nil.
func (g *grounds) historyFor(d *Disk, ground uint32, on handle) *api.VolumeHistory {
	for _, known := range g.histories {
		if known.Ground == ground {
			return known
		}
	}
	if len(g.histories) == maxHistories {
		return nil
	}
	history := d.historyOf(on)
	if history != nil {
		history.Ground, g.histories = ground, append(g.histories, history)
	}
	return history
}
