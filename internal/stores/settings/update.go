package settings

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

const (
	// ordering is the site whose log decides between rival changes.
	ordering vault.Site = 0
	// updatePatience is how long an update repeats a step, or starts over after conflicts.
	updatePatience = 5 * time.Second
)

var proposeMethod = wire.NewMethod[Command, Outcome]("settings.propose", vault.RoleNode, wire.NeedsLeader)

// Update changes the map at both sites, and returns the new one. change edits a
// copy of the newest map, and runs again if another update comes first. After
// Unknown or Stale the change may still take effect; after any other error it never does.
//
// The request, which may be nil, is judged and recorded in the entry that logs the map, so change may give it
// its events. If it has acted already, Update returns the newest map. Without one the change cannot be made void, so it must leave the holds and policies alone.
func (s *Service) Update(ctx context.Context, request *requests.Request, change func(*site.Map) error) (*site.Map, error) {
	next, err := s.updateBoth(ctx, request, change)
	if err != nil || request == nil {
		return next, err
	}
	if err := s.ratify(ctx, latest(next.GetLineage().GetMade())); err != nil {
		return nil, vault.Errorf(vault.Unknown, "both sites have logged the change, and one has failed before it was confirmed: %s", err.Error())
	}
	return next, nil
}

func (s *Service) updateBoth(ctx context.Context, request *requests.Request, change func(*site.Map) error) (*site.Map, error) {
	next, err := s.swap(ctx, []vault.Site{ordering, ordering.Other()}, request, change)
	if err != nil {
		return nil, err
	}
	if _, err := s.propose(ctx, ordering.Other(), &Command{Map: next}); err != nil {
		return nil, vault.Errorf(vault.Unknown, "one site has logged the change, and the other will when it is back: %s", err.Error())
	}
	return next, nil
}

var errRatified = errors.New("another change has followed it")

// ratify has both sites log a later step than one that is about to be acknowledged. If both sites go back, its deposit
// may pass for that of a lost change. No deposit names the later step, so disks that return with it are still merged.
func (s *Service) ratify(ctx context.Context, step *site.Step) error {
	_, err := s.updateBoth(ctx, nil, func(m *site.Map) error {
		switch {
		case !lineageOf(m).Has(step):
			return vault.Errorf(vault.Failed, "the first site has lost it")
		case site.LastOf(lineageOf(m).Made, step.GetLife()) > step.GetVersion():
			return errRatified
		}
		return nil
	})
	if errors.Is(err, errRatified) {
		return nil
	}
	return err
}

// Supersede changes the map at this site alone, and raises the incarnation of the
// other, which is lost (R8). change sees the raised incarnation.
func (s *Service) Supersede(ctx context.Context, request *requests.Request, change func(*site.Map) error) (*site.Map, error) {
	return s.UpdateAlone(ctx, request, func(m *site.Map) error {
		m.Sites[s.config.Peers.Self().SiteID().Other()].Incarnation++
		return change(m)
	})
}

// UpdateAlone changes the map at this site alone. The change must retire the other site's cell 0.
// It makes void what that cell may have logged and never passed on.
func (s *Service) UpdateAlone(ctx context.Context, request *requests.Request, change func(*site.Map) error) (*site.Map, error) {
	return s.swap(ctx, []vault.Site{s.config.Peers.Self().SiteID()}, request, change)
}

// swap brings the sites level, and then logs a change at the first of them by compare-and-swap.
func (s *Service) swap(ctx context.Context, sites []vault.Site, request *requests.Request, change func(*site.Map) error) (next *site.Map, err error) {
	// A conflict may be with this very command, if it was repeated to a log that had forgotten the request but
	// not the map. What follows from that is no answer: the client asks again, and has the log settle it (R18).
	conflicted := false
	defer func() {
		if err != nil && conflicted && request.GetTicket() != nil {
			err = vault.Rekind(vault.Unknown, err)
		}
	}()
	for began := time.Now(); time.Since(began) < updatePatience; {
		base, judge, err := s.level(ctx, sites, request)
		switch {
		case vault.KindOf(err) == vault.Invalid:
			return nil, err
		case err != nil:
			return nil, vault.Errorf(vault.Unavailable, "the settings cannot be changed now: %s", err.Error())
		case judge.Used:
			s.warn(s.take(base))
			return base, nil
		}
		if err := request.AdmitAgain(ctx); err != nil {
			return nil, err
		}
		next = base.CloneVT()
		if err := change(next); err != nil {
			return nil, unlessForgotten(request, judge, err)
		}
		if err := checkChange(base, next); err != nil {
			return nil, err
		}
		if len(sites) == 1 {
			overtake(base, next, judge.Life, judge.Lodged)
		} else if err := s.lodge(ctx, request, base, next, judge.Life); err != nil {
			return nil, err
		}
		outcome, err := s.propose(ctx, sites[0], &Command{Map: next, Base: base.Version, Nonce: next.Change, Request: request})
		if err != nil {
			return nil, err
		}
		if conflicted = outcome.Conflict; !conflicted {
			s.warn(s.take(next))
			return next, nil
		}
	}
	return nil, vault.Errorf(vault.Busy, "the settings keep being changed by others")
}

// unlessForgotten lets a refusal stand only if the log would know that a copy of the request had acted. One that has restarted
// may have lost that, and got the map back from its twin. The change may then be refused just because it was made (R18).
func unlessForgotten(request *requests.Request, judge *FetchReply, refusal error) error {
	if t := request.GetTicket(); t != nil && t.Token != judge.Life {
		return vault.Errorf(vault.Stale, "the request's cell has restarted since it was sent")
	}
	return refusal
}

// lodge makes next follow base, and leaves it at the second site.
func (s *Service) lodge(ctx context.Context, request *requests.Request, base, next *site.Map, life uint64) error {
	step := &site.Step{Life: life, Version: base.Version + 1}
	follow(base, next, step, nil)
	next.Change = rand.Uint64()
	command, err := (&Command{Map: next}).encode()
	if err != nil {
		return err
	}
	name, _ := step.MarshalVT() // no field can fail
	return escrow.Lodge(ctx, s.config.Peers, s.config.Trail, request, &escrow.Deposit{Key: next.Change, Machine: uint32(rsm.Settings), Command: command, Name: name})
}

// level makes each site's log hold the newest map, and returns it with the first site's reply. That says whether the request has acted at any.
func (s *Service) level(ctx context.Context, sites []vault.Site, request *requests.Request) (newest *site.Map, judge *FetchReply, _ error) {
	newest = s.Map()
	replies := make([]*FetchReply, len(sites))
	// The judge is asked last, or a copy of the request could see its own change at the other site, and not that it has acted.
	used := false
	for i, at := range slices.Backward(sites) {
		reply, err := fetchMethod.Call(ctx, s.config.Peers.Cell(at, 0), &FetchRequest{Logged: true, Request: request})
		if refusal := s.checkMergeable(vault.NodeID(reply.GetNode()), reply.GetMap()); IsRift(refusal) {
			err = refusal
		}
		if err == nil && request.GetTicket() != nil { // its credential is to be judged by both sites' revocations
			err = s.pullRecords(ctx, vault.NodeID(reply.Node), reply.Records)
		}
		if err != nil {
			return nil, nil, err
		}
		if replies[i] = reply; reply.Map != nil {
			newest = meet(reply.Map, newest)
		}
		used = used || reply.Used
	}
	replies[0].Used = used
	for i, at := range sites {
		if replies[i].Map.GetVersion() < newest.Version {
			if _, err := s.propose(ctx, at, &Command{Map: newest}); err != nil {
				return nil, nil, err
			}
		}
	}
	return newest, replies[0], nil
}

func (s *Service) propose(ctx context.Context, at vault.Site, command *Command) (outcome *Outcome, err error) {
	err = pace.Retry(ctx, updatePatience, func() error {
		outcome, err = proposeMethod.Call(ctx, s.config.Peers.Cell(at, 0), command)
		return err
	})
	return outcome, err
}

func (s *Service) servePropose(ctx context.Context, _ *vault.Identity, command *Command) (*Outcome, error) {
	raw, err := command.Request.Propose(ctx, s.config.Log, s.config.Trail, rsm.Settings, command.encode)
	if err != nil {
		return nil, err
	}
	outcome := &Outcome{}
	return outcome, outcome.UnmarshalVT(raw)
}
