package twin

import (
	"context"
	"math/rand/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// EarlierUploads counts the sources' uploads and parked backups that began at this home no later than a log index.
// With asked 0 the index is the log's present end, and is returned for the next call. Once the count
// is 0, this node's state has every backup that those uploads made.
func (s *Service) EarlierUploads(ctx context.Context, asked uint64, sources []string) (_ uint64, count uint32, err error) {
	if asked == 0 {
		_, err = s.propose(ctx, catalog.ToCutOff(rand.Uint64()))
		asked = s.config.Log.Applied()
	} else {
		err = s.config.Log.Barrier(ctx)
	}
	if err != nil {
		return 0, 0, vault.NoEffect(err)
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	for u := range catalog.Uploads(state) {
		// A redacted copy holds nothing that its original lacks.
		if u.ID().Home() == s.site && u.Began <= asked && u.Replaces == nil && (u.Group != nil || policy.Matches(sources, u.Source)) {
			count++
		}
	}
	for b := range catalog.Parked(state) {
		if b.Parking.Began <= asked && policy.Matches(sources, b.Source) {
			count++
		}
	}
	return asked, count, nil
}
