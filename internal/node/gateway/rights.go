package gateway

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

var errForeignRefs = vault.Errorf(vault.Denied, "the backup's tree names chunks that its upload neither wrote, found nor inherited")

// Rights are the refs that an upload may use (R4).
type Rights struct {
	held, stale  refset.Set // granted or checkpointed; stale ones predate the upload's epochs
	parent       refset.Set
	parentPinned bool // at the twin too
}

func (g *Gateway) rightsOf(u *upload, grants [][]byte, joined twin.Joined) (*Rights, error) {
	held, stale, err := g.grants.Redeem(u.id, grants, joined.Epochs)
	if err != nil {
		return nil, err
	}
	parent, checkpoint, err := g.Twin.Pinned(u.id)
	if vault.KindOf(err) == vault.NotFound {
		// A repeat of this commit may have ended the upload just now; asking again will tell.
		return nil, vault.Rekind(vault.Busy, err)
	}
	return NewRights(held, stale, parent, checkpoint, joined), err
}

// NewRights joins what an upload's grants cover with what it pins. It keeps the sets, and adds to held.
func NewRights(held, stale, parent, checkpoint refset.Set, joined twin.Joined) *Rights {
	held.Merge(checkpoint)
	return &Rights{held: held, stale: stale, parent: parent, parentPinned: joined.ParentPinned}
}

func (r *Rights) allows(ref vault.Ref) bool {
	return r.held.Has(ref) || r.parent.Has(ref) || r.stale.Has(ref)
}

// Unheld returns those of the refs that must still be claimed, or refuses them all.
func (r *Rights) Unheld(refs refset.Set) (refset.Set, error) {
	if r.parentPinned {
		refs = refs.Without(r.parent) // first, as it leaves little to copy
	}
	unheld := refs.Without(r.held)
	if len(unheld.Without(r.stale).Without(r.parent)) > 0 {
		return nil, errForeignRefs
	}
	return unheld, nil
}
