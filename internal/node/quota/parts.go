package quota

import (
	"context"

	"github.com/lockvault/lockvault/internal/log/catalog"
)

// allowForParts is for an object that does not fit under its bucket's limit. It returns the account anew, and the limit
// raised by what that counts twice, for multipart uploads that are just being completed.
func (s *Service) allowForParts(ctx context.Context, b Backup, charge *catalog.Charge, needed, limit uint64) (standing, uint64, error) {
	for {
		state, release := s.config.Log.Snapshot()
		now, twice := standingIn(state, b.Source), catalog.ChargedTwice(state, b.Source, b.Completes, charge)
		release()
		exact := now.Complete && now.Unknown == 0 && now.AtLeast == now.AtMost
		if exact || twice == 0 && now.AtLeast+needed > limit {
			return now, limit + twice, nil
		}
		if _, err := s.refine(ctx, b.Source, func(*catalog.Account) bool { return false }); err != nil {
			return now, limit, err
		}
	}
}
