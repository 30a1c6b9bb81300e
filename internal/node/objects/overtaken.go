package objects

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// checkOvertaken refuses an object if the present version of its name was sent well after it.
// The gateway judges that at each try of a commit, since an endpoint may freeze after any check of its own.
func (s *Service) checkOvertaken(ctx context.Context, source string, object *api.Object) error {
	if !api.MayBeOvertaken(object.Sent, time.UnixMilli(s.Twin.OwnDate())) {
		return nil
	}
	if err := s.Log.Barrier(ctx); err != nil {
		return vault.NoEffect(err)
	}
	state, release := s.Log.Snapshot()
	defer release()
	present, err := first(s.versions(ctx, state, source, object.Name(), isShown))
	switch {
	case vault.KindOf(err) == vault.Damaged: // its key is lost, so nothing is left to protect
		return nil
	case err != nil:
		return vault.NoEffect(err)
	case present.Manifest.GetObject().Overtakes(object.Sent):
		return api.ErrOvertaken
	}
	return nil
}

func isShown(b *catalog.Backup) bool { return !b.Object.Hidden }
