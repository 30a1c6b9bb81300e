package gateway

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

var errForeignRefs = vault.Errorf(vault.Denied, "the backup's tree names chunks that its upload neither wrote, found nor inherited")

// Rights are the refs that an upload may use (R4).
type Rights struct {
	held, stale  refset.Set // granted or checkpointed; stale ones predate the upload's epochs
	parent       refset.Set
	parentPinned bool // at the twin too
}

// Rights joins what an upload's grants cover with what it pins.
func (s *GrantSigner) Rights(logs *twin.Service, id vault.BackupID, grants [][]byte, joined twin.Joined) (*Rights, error) {
	held, stale, err := s.Redeem(id, grants, joined.Epochs)
	if err != nil {
		return nil, err
	}
	parent, checkpoint, err := logs.Pinned(id)
	if vault.KindOf(err) == vault.NotFound {
		// A repeat of this commit may have ended the upload just now; asking again will tell.
		return nil, vault.Rekind(vault.Busy, err)
	}
	held.Merge(checkpoint)
	return &Rights{held: held, stale: stale, parent: parent, parentPinned: joined.ParentPinned}, err
}

// Checkpoint makes the granted refs roots as of a date, and lets the upload's old epochs go (R12).
// claimAll must claim refs under those epochs.
func (s *GrantSigner) Checkpoint(
	ctx context.Context, logs *twin.Service, u *catalog.Upload, grants [][]byte, epochs vault.Cycles, date int64, claimAll func(refset.Set) error,
) error {
	safe, stale, err := s.Redeem(u.ID(), grants, epochs)
	if err != nil {
		return err
	}
	if err := claimAll(stale); err != nil {
		return err
	}
	safe.Merge(stale)
	written, err := writtenIn(grants)
	if err != nil {
		return err
	}
	safe.Subtract(written)
	return logs.Checkpoint(ctx, u, safe, written.EncodeWritten(catalog.PartBytes, date)...)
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
