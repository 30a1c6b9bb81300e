package rebuild

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A look at a silent twin lasts a second, so several overlap.
var lookLimits = batch.Limits{InFlight: 8, BatchWeight: 1 << 20, QueueWeight: 1 << 20}

// Vouch returns once this node has all that the twin's nodes within reach knew when it was called.
// alone means that the cell has yet to compare itself with its twin, and so may still lack something.
func (s *Service) Vouch(ctx context.Context) (alone bool, err error) {
	if s.Stage() >= Stage_OPEN {
		return false, nil
	}
	theirs, err := s.looks.Do(ctx, struct{}{}, 1)
	if err != nil {
		return true, vault.Rekind(vault.Unavailable, err)
	}
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	err = pace.Retry(ctx, site.CallTimeout, func() error {
		if alone = s.Stage() < Stage_OPEN; !alone || theirs <= s.heardUpTo.Load() || s.leaderHasHeard(ctx, theirs) {
			return nil
		}
		return vault.Errorf(vault.Unavailable, "%s is catching up with the other site", s.Peers.Self().Name)
	})
	return alone, err
}

// look tells all who wait how far the twin's furthest node is now.
func (s *Service) look(waiting []struct{}) ([]uint64, error) {
	var furthest uint64
	if states := s.askTwinsNodes(context.Background(), s.Afresh); len(states) > 0 {
		furthest = states[0].applied
	}
	return slices.Repeat([]uint64{furthest}, len(waiting)), nil
}

// leaderHasHeard reports whether the leader has adopted the twin's log up to an index, and this node has that too.
func (s *Service) leaderHasHeard(ctx context.Context, index uint64) bool {
	leader, _ := s.Log.Leader()
	standing, err := call(ctx, standingCall, s.Peers.Node(leader), &StandingRequest{})
	if err != nil || standing.Heard < index || s.levelWith(ctx, leader, standing) != nil {
		return false
	}
	s.heardUpTo.Store(standing.Heard)
	return true
}
