package twin

import (
	"context"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// These are the steps that take a parked backup through the logs. See catalog/parked.go.

// GoAlone has an upload that may be parked go on without the twin, and returns it as it then is.
func (s *Service) GoAlone(ctx context.Context, id vault.BackupID) (*catalog.Upload, error) {
	command := &catalog.Command{Id: id[:], Op: &catalog.Command_GoAlone{GoAlone: new(catalog.GoAlone)}}
	if _, err := s.propose(ctx, command); err != nil {
		return nil, vault.NoEffect(err)
	}
	return s.Upload(ctx, id)
}

// Expect has the twin pin a parked backup's refs, and returns the epoch under which they must be claimed there.
// It fails as NotFound only if the twin has logged the abort of its upload.
func (s *Service) Expect(ctx context.Context, commands []*catalog.Command) (vault.Cycle, error) {
	value, err := s.relay(ctx, s.relays, commands...)
	if err != nil {
		return 0, vault.NoEffect(err)
	}
	var there catalog.Upload
	if err := there.UnmarshalVTUnsafe(value); err != nil {
		return 0, vault.Errorf(vault.Failed, "read the other site's upload: %w", err)
	}
	return vault.Cycle(there.Epoch), nil
}

// matchingParked is matching for parked backups.
func matchingParked(r rsm.Reader, source string, request *api.ListRequest) iter.Seq[*catalog.Backup] {
	ids := catalog.ParkedIDs(r, catalog.PastOrder(request.After))
	if whole, notWhole := vault.ParseBackupID(request.IdPrefix); notWhole == nil {
		ids = slices.Values([]vault.BackupID{whole})
	} else if source != "" {
		ids = slices.Values(catalog.ParkedOf(r, source, request.After))
	}
	return func(yield func(*catalog.Backup) bool) {
		for id := range ids {
			if !printedWith(id, request.IdPrefix) {
				continue
			}
			b := catalog.ShownParked(r, id)
			if b != nil && (source == "" || b.Source == source) && request.Admits(b.Source, b.Created) && !yield(b) {
				return
			}
		}
	}
}

// awaitsCommit reports whether a request about a parked backup should be judged only once that is committed.
// So a lock that follows the sites' return succeeds, and an erasure meets the lock that a policy will owe (R20).
func (r request) awaitsCommit(b *catalog.Backup) bool {
	if b.Parking == nil || b.Stuck() || r.Intent.Action == catalog.Action_ADMIT {
		return false
	}
	return r.Intent.Action != catalog.Action_ERASE || b.Parking.Lock == nil && r.config.Peers.Map().Policies.Locks(b.Source)
}

// TwinHasParked reports whether the twin had any parked backup when it last gave its date. It fails as Today does.
func (s *Service) TwinHasParked(ctx context.Context) (bool, error) {
	if _, err := s.Today(ctx); err != nil {
		return false, err
	}
	return s.calendar.last.Load().twinHasParked, nil
}
