package parking

import (
	"context"

	"github.com/lockvault/lockvault/internal/log/catalog"
)

// freeFromPolicies follows a member's commit. Release 0.6.0 parked a stream that was to be saved once as one that policies
// may expire. If it has no keep of its own, it gets what a repeat of its command would give it.
func (b *batch) freeFromPolicies(ctx context.Context, m *member) error {
	if !m.Parking.Once || m.Independent || catalog.NewPeriod(m.Created, m.Parking.Keep) != nil {
		return nil
	}
	_, err := b.Twin.Prolong(ctx, nil, m.Backup, &catalog.Upload{By: m.Parking.Caller.GetName()})
	return err
}
