package reshape

import (
	"context"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// One site changes the map alone when it replaces the other's cell 0. In a cut each could, which would leave two clusters.
// So the change must bring a claim on the map's turn, and the tiebreaker gives those to one site only (R8).

var errBeforeLevel = vault.Errorf(vault.Failed, "a tiebreaker needs format level %d: run lockvault upgrade finish first", vault.LineLevel)

// takeTurn judges a request's claim, in the change of the map that makes the replacement.
func takeTurn(m *site.Map, request *api.ReshapeRequest) error {
	held, claim := m.Settings.Tiebreaker, request.Claim
	needed := slices.Contains(lostCells(request), 0) && m.Level() >= vault.LineLevel
	switch {
	case !needed && claim == nil && !request.WithoutTiebreaker:
		return nil
	case !needed || claim != nil && request.WithoutTiebreaker:
		return invalid("only the replacement of a site or a cell 0 takes a turn, in one way, and from format level %d", vault.LineLevel)
	case request.WithoutTiebreaker:
		m.Settings.Tiebreaker = nil // its log no longer tells which site went on
		return nil
	case held == nil:
		return vault.Errorf(vault.Failed, "nothing was replaced, since the cluster has no tiebreaker. "+
			"Make sure that nobody replaces this site through the other, and then give --without-tiebreaker")
	case claim == nil:
		return vault.Errorf(vault.Failed, "nothing was replaced, since the request has claimed no turn at the tiebreaker: use a client of release 0.8.0 or later")
	case claim.Turn != held.Turn || claim.Next == held.Turn:
		return vault.Errorf(vault.Failed, "nothing was replaced, since the surviving site is at another turn than the tiebreaker: "+
			"it may be on old disks, or another command has come first. If you mean to go on from it, give --without-tiebreaker")
	}
	held.Turn = claim.Next
	return held.Check()
}

// setTiebreaker needs both sites, so no replacement has taken effect under the turn that it ends.
func (s *Service) setTiebreaker(ctx context.Context, from *vault.Identity, asked *api.SetTiebreakerRequest) (*api.GetMapReply, error) {
	if err := asked.Tiebreaker.Check(); err != nil {
		return nil, err
	}
	request, err := requests.For(from, asked)
	if err != nil {
		return nil, err
	}
	next, err := s.Settings.Update(ctx, request, func(m *site.Map) error {
		if m.Level() < vault.LineLevel {
			return errBeforeLevel
		}
		if turn := m.Settings.Tiebreaker.GetTurn(); turn != asked.Turn && turn != asked.Tiebreaker.Turn {
			return vault.Errorf(vault.Failed, "the tiebreaker has changed meanwhile: try again")
		}
		m.Settings.Tiebreaker = asked.Tiebreaker
		request.Events = []*catalog.Event{{Action: "tiebreaker", By: from.Name, Detail: fmt.Sprintf("set to %q", asked.Tiebreaker.Folder)}}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &api.GetMapReply{Map: next}, nil
}
