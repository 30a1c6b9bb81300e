package commit

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Trees hold refs, so cleanup cannot join two copies of a chunk that backups have committed. A race must end before that.
//
// A loser waits for the winner's pack. It cannot tell a slow writer from a dead one, so in the end it displaces that copy
// with its own. It looks for the pack once more just before. A backup that has been slow asks the index again once its
// chunks are stored or claimed, and gives up a copy that has been displaced. See journal/slow-winners.md.

// LeastPatience and MostPatience bound how long a loser waits for the winner's pack while some node ails.
const (
	LeastPatience = 400 * time.Millisecond
	MostPatience  = 5 * time.Second
)

// Offer publishes a backup's own copies, each in the place of a stale one unless that is zero, and returns the winners.
// A stale copy that has been stored meanwhile stays, since its writer may have committed it.
func (c *Committer) Offer(ctx context.Context, sites Claims, ids []vault.ChunkID, own, stale []vault.Ref) []vault.Ref {
	if !slices.ContainsFunc(stale, func(ref vault.Ref) bool { return !ref.IsZero() }) {
		return c.Index.Publish(ctx, ids, own)
	}
	stale = slices.Clone(stale)
	if young := refset.Of(slices.DeleteFunc(slices.Clone(stale), func(ref vault.Ref) bool { return !c.Index.IsYoung(ref) })...); len(young) > 0 {
		limited, cancel := context.WithTimeout(ctx, groupClaimTimeout)
		defer cancel()
		unreadable, _ := sites.Confirm(young, groupClaimTimeout)(limited) // silence is among the misses
		for i, ref := range stale {
			if young.Has(ref) && !unreadable.Has(ref) {
				stale[i] = vault.Ref{}
			}
		}
	}
	return c.Index.Replace(ctx, ids, stale, own)
}

// Displaced is the index's, for copies that have been taken for winners since some time. It asks nothing if that is
// too short for a rival to have given up.
func (c *Committer) Displaced(ctx context.Context, since time.Time, copies iter.Seq2[vault.ChunkID, vault.Ref]) map[vault.Ref]vault.Ref {
	if time.Since(since) < LeastPatience {
		return nil
	}
	return c.Index.Displaced(ctx, copies)
}

// Loser is a backup that wants other backups' copies of some chunks.
type Loser struct {
	Sites  Claims
	Epochs vault.Cycles
	// Since is a time before it learned of those copies.
	Since    time.Time
	Patience time.Duration
}

// ClaimWinners waits for the refs' packs, and returns the refs that it could not claim. It changes those that have been
// displaced meanwhile to their new winners.
func (c *Committer) ClaimWinners(ctx context.Context, l Loser, ids []vault.ChunkID, refs []vault.Ref) (missed refset.Set) {
	missed = c.awaitWinners(ctx, l, refset.Of(refs...))
	displaced := c.Displaced(ctx, l.Since, func(yield func(vault.ChunkID, vault.Ref) bool) {
		for i, ref := range refs {
			if !yield(ids[i], ref) {
				return
			}
		}
	})
	later := refset.Set{}
	for i, ref := range refs {
		if winner, ok := displaced[ref]; ok {
			refs[i] = winner
			later.Add(winner)
		}
	}
	if len(later) > 0 {
		missed.Subtract(later)
		missed.Merge(c.awaitWinners(ctx, l, later))
	}
	return missed
}

// awaitWinners is TryClaim, but while no node ails it waits for as long as a dead writer could have gone unnoticed.
// It gives up on no pack that is younger than LeastPatience, which Displaced relies on.
func (c *Committer) awaitWinners(ctx context.Context, l Loser, refs refset.Set) (missed refset.Set) {
	began, longest := time.Now(), l.Patience+wire.DefaultPatience
	var left time.Duration // until the youngest pack is too old to wait for, which no pause should outlast
	for id := range refs {
		left = max(left, longest-c.Clock.Now().Sub(id.Made()))
	}
	return c.claimWhile(ctx, l.Sites, refs, l.Epochs, min(longest, left), func(id vault.PackID) bool {
		if c.Clock.Now().Sub(id.Made()).Abs() < LeastPatience {
			return true
		}
		return c.mayBeComing(id, l.Patience) && (time.Since(began) < l.Patience || !c.anyAils())
	})
}

// anyAils reports whether a node of this cell or its twin is known to be down or demoted.
func (c *Committer) anyAils() bool {
	for at := range vault.Site(vault.Sites) {
		for _, n := range c.Peers.Map().Members(at, c.Peers.Self().CellID()) {
			if node := c.Peers.Node(n.NodeID()); wire.Down(node) || wire.Slow(node) {
				return true
			}
		}
	}
	return false
}
