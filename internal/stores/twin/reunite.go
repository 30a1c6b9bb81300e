package twin

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A hold or a revocation that one site took alone crosses before the sites make any change together (R26).
// No node needs to notice that the link was cut, or that it is back:
//
//   - The twin refuses a command as Stale while it has an uncopied hold, or other revocations than the sender.
//   - A node sends no command while its own cell has an uncopied hold.
//   - Either way the sender probes the twin, and a probe succeeds only once all of those have crossed, both ways.
//
// For example, west holds a backup during a cut. The link is mended, and east opens a group of backups at west.
// West's log refuses that. East's probe brings the hold, which east logs, and west then takes the group.
// Every call goes from east to west, so it does not matter that west still takes east for down.

var errNotReunited = vault.Errorf(vault.Stale, "the sites have yet to exchange the holds and revocations that one took alone")

// revocations returns a digest of those that this node has.
func (s *Service) revocations() uint64 {
	if s.config.Revocations == nil {
		return 0
	}
	return s.config.Revocations.RevocationsDigest()
}

// freshRevocations is revocations, once this node has all that its site has acknowledged.
func (s *Service) freshRevocations(ctx context.Context) (uint64, error) {
	if s.config.Revocations != nil && s.hasCatalog() {
		if err := s.config.Revocations.Fresh(ctx); err != nil {
			return 0, err
		}
	}
	return s.revocations(), nil
}

// ProposeRelayed logs a command that a node of the twin has sent through PastFence.
func (s *Service) ProposeRelayed(ctx context.Context, command *catalog.Command) ([]byte, error) {
	if command.Heard != nil {
		own, err := s.freshRevocations(ctx)
		if err != nil {
			return nil, err
		}
		if own != *command.Heard {
			return nil, errNotReunited
		}
	}
	return s.propose(ctx, command) // the log itself looks for uncopied holds
}

func (s *Service) hasUncopiedHolds() bool { return view(s, catalog.GetAloneTotals).UncopiedHolds > 0 }

// tellTakenAlone completes a reading for the twin.
func (s *Service) tellTakenAlone(ctx context.Context, reading *Reading) (err error) {
	for _, h := range view(s, catalog.GetLoneHolds) {
		if h.State == catalog.LoneState_UNCOPIED && len(reading.UncopiedHolds) < catalog.HoldsPerCommand {
			reading.UncopiedHolds = append(reading.UncopiedHolds, h)
		}
	}
	reading.Revocations, err = s.freshRevocations(ctx)
	return err
}

// exchange takes the holds in the twin's reading, gives it this cell's, and leaves both with the revocations of both.
func (s *Service) exchange(ctx context.Context, there *Reading) error {
	if there.Revocations != s.revocations() {
		if err := s.config.Revocations.Refresh(ctx, s.twin()); err != nil {
			return err
		}
	}
	if len(there.UncopiedHolds) > 0 {
		for _, h := range there.UncopiedHolds {
			h.State = catalog.LoneState_COPIED
		}
		if _, err := s.propose(ctx, catalog.ToMergeHolds(there.UncopiedHolds)); err != nil {
			return err
		}
		if _, err := mergeHoldsCall.Call(ctx, s.twin(), &catalog.LoneHolds{Holds: there.UncopiedHolds}); err != nil {
			return err
		}
	}
	if s.hasUncopiedHolds() {
		return s.copyLoneHolds(ctx)
	}
	return nil
}

// Reunite comes before a client's credential is judged for a change. If this node has been out of touch with the twin,
// and is in touch again, it probes the twin first. At other times it costs nothing.
func (s *Service) Reunite(ctx context.Context) {
	missed := s.missedTouches.Load()
	if missed == s.reunitedAfter.Load() || s.TwinAway(ctx) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, site.ElectionPatience)
	defer cancel()
	// After an error the request goes on, since it may be one that needs a single site. No other gets past the twin.
	if _, err := s.probeTwin(ctx, &ProbeRequest{Quorum: true}); err == nil {
		s.reunitedAfter.Store(missed)
	}
}

// AdmitAgain judges the credential behind a request, which may be nil, once the sites have exchanged their revocations.
// It is for a change at both sites that sends no command to the twin's catalog.
func (s *Service) AdmitAgain(ctx context.Context, request *requests.Request) error {
	if request == nil {
		return nil
	}
	if _, err := s.probeTwin(ctx, &ProbeRequest{Quorum: true}); err != nil {
		return err
	}
	return request.AdmitAgain(ctx)
}
