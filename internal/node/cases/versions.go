package cases

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A case must not bring an S3 object's older version back into view, since that holds the person's data too.

// checkUncovers refuses a redaction that would. object may be nil.
func (s *service) checkUncovers(ctx context.Context, b *catalog.Backup, object *api.Object) error {
	covers, err := s.Covers(ctx, b, object)
	if err != nil {
		return err
	}
	if covers {
		return api.ErrCovers(b.ID())
	}
	keeper, err := s.KeptBy(ctx, b, object)
	if keeper != nil {
		return errReplaces(b, keeper)
	}
	return err
}

func errReplaces(b, keeper *catalog.Backup) error {
	return vault.Errorf(vault.Locked,
		"without backup %s its key would show the locked or held version %s again: delete the key over S3 first", b.ID(), keeper.ID())
}

// noteKeeper has a finding say that its object must stay for the sake of an older version. A delete marker stays for as
// long as that version, so its finding gets the version's lock and holds. Anything else can go once a marker covers it.
func (s *service) noteKeeper(ctx context.Context, finding *api.Finding, b *catalog.Backup, object *api.Object) error {
	keeper, err := s.KeptBy(ctx, b, object)
	switch {
	case keeper == nil:
	case object.DeleteMarker:
		finding.Protected, finding.Backup = api.ErrCovers(b.ID()).Error(), s.allHolds().Listing(keeper)
	default:
		finding.Protected = errReplaces(b, keeper).Error()
	}
	return err
}

// withKeeper adds to a listing the lock and the holds of another, which may be nil.
func withKeeper(own, keeper *api.Backup) *api.Backup {
	own.LockedUntil = max(own.LockedUntil, keeper.GetLockedUntil())
	if len(own.Holds) == 0 {
		own.Holds = keeper.GetHolds()
	}
	return own
}
