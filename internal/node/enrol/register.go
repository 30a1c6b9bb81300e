package enrol

import (
	"cmp"
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A credential that was made from the secrets file, as the first administrator's is, gets its record when the cluster meets it.

const (
	maxRemembered = 4096
	// recordGap spaces the tries at recording a credential while a site is down.
	recordGap = time.Minute
)

func (s *Service) register(ctx context.Context, from *vault.Identity, _ *api.Empty) (*api.Empty, error) {
	return new(api.Empty), s.record(ctx, from)
}

// recordSoon does not wait.
func (s *Service) recordSoon(id *vault.Identity) {
	if tried, known := s.recorded.Get(id.Serial); known && (tried.IsZero() || time.Since(tried) < recordGap) {
		return
	}
	s.recorded.Add(id.Serial, time.Now())
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), callPatience)
		defer cancel()
		if s.record(ctx, id) == nil {
			s.recorded.Add(id.Serial, time.Time{})
		}
	}()
}

func (s *Service) record(ctx context.Context, id *vault.Identity) error {
	return cmp.Or(s.recordAt(ctx, s.site(), id), s.recordAt(ctx, s.site().Other(), id))
}

func (s *Service) recordAt(ctx context.Context, at vault.Site, id *vault.Identity) error {
	if record, err := s.lookUp(ctx, at, id.Serial); err != nil || record != nil && record.Expires >= id.Expires {
		return err
	}
	return s.log(ctx, nil, []vault.Site{at}, recordOf(id))
}
