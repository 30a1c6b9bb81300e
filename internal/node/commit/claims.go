package commit

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/index"
)

// Claims is what a commit uses of a claim.Service.
type Claims interface {
	Claim(ctx context.Context, refs refset.Set, epochs vault.Cycles) (missed refset.Set, _ error)
	Reuse(ctx context.Context, refs refset.Set, epochs vault.Cycles) (missed refset.Set)
	Hold(ctx context.Context, refs refset.Set, epochs vault.Cycles) (missed refset.Set)
	Confirm(refs refset.Set, patience time.Duration) (wait func(context.Context) (refset.Set, error))
}

// ClaimsIf returns what asks both sites, or only this one for a backup that is to be parked.
func (c *Committer) ClaimsIf(alone bool) Claims {
	if alone {
		return c.ClaimsAlone
	}
	return c.Claims
}

// TryClaim claims refs that the backup can do without, and returns those that it did not get. The index names a chunk
// while its pack is still being flushed, so a claim that misses a young pack is repeated. Giving up only costs space.
func (c *Committer) TryClaim(ctx context.Context, sites Claims, refs refset.Set, epochs vault.Cycles, patience time.Duration) refset.Set {
	return c.claimWhile(ctx, sites, refs, epochs, patience, func(id vault.PackID) bool { return c.mayBeComing(id, patience) })
}

// claimWhile repeats the claims on each pack while that is awaited, for patience at most.
func (c *Committer) claimWhile(
	ctx context.Context, sites Claims, refs refset.Set, epochs vault.Cycles, patience time.Duration, awaited func(vault.PackID) bool,
) refset.Set {
	lost := refset.Set{}
	_ = pace.Retry(ctx, patience, func() error {
		missed := sites.Reuse(ctx, refs, epochs)
		refs = refset.Set{}
		for id, slots := range missed {
			if awaited(id) && !c.outlivedCleanup(id) {
				refs[id] = slots
			} else {
				lost[id] = slots
			}
		}
		if len(refs) > 0 {
			return errNotStoredYet
		}
		return nil
	})
	lost.Merge(refs)
	return lost
}

// mayBeComing reports whether a pack is young enough to wait for. One that has outlasted the wait for a silent node as
// well is most likely that node's, and whoever sends its chunks again has waited once already.
func (c *Committer) mayBeComing(id vault.PackID, patience time.Duration) bool {
	age, silence := c.Clock.Now().Sub(id.Made()), wire.DefaultPatience
	if slices.ContainsFunc(c.Peers.Members(), func(n *site.Node) bool { return wire.Silent(c.Peers.Node(n.NodeID())) }) {
		silence = wire.SuspectAfter // a rush gives a node up so soon
	}
	return age > -index.YoungPackAge && age < patience+silence
}

var errNotStoredYet = vault.Errorf(vault.Unavailable, "a pack is not stored yet")

// outlivedCleanup reports whether a pack was here before the last cleanup cycle. A slot that it lacks at either site has then been reclaimed, and will not come.
func (c *Committer) outlivedCleanup(id vault.PackID) (old bool) {
	c.Log.View(func(r rsm.Reader) {
		p := packdir.Get(r, id)
		old = p != nil && vault.Cycle(p.Registered) < packdir.Cycle(r)
	})
	return old
}
