package settings

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// ordering is the site whose log decides between rival changes.
	ordering vault.Site = 0
	// updatePatience is how long an update repeats a step, or starts over after conflicts.
	updatePatience = 5 * time.Second
)

var proposeMethod = wire.NewMethod[Command, Outcome]("settings.propose", vault.RoleNode, wire.Ordinary)

// Update changes the map at both sites, and returns the new one. change edits a
// copy of the newest map, and runs again if another update comes first. After
// Unknown the change may still take effect; after any other error it never does.
func (s *Service) Update(ctx context.Context, change func(*site.Map) error) (*site.Map, error) {
	next, err := s.swap(ctx, ordering, []vault.Site{ordering, ordering.Other()}, 1, change)
	if err != nil {
		return nil, err
	}
	if _, err := s.propose(ctx, ordering.Other(), &Command{Map: next}); err != nil {
		return nil, vault.Errorf(vault.Unknown, "one site has logged the change, and the other will when it is back: %s", err.Error())
	}
	return next, nil
}

// Supersede changes the map at this site alone, and raises the incarnation of the
// other, which is lost (R8). change sees the raised incarnation.
func (s *Service) Supersede(ctx context.Context, change func(*site.Map) error) (*site.Map, error) {
	return s.UpdateAlone(ctx, func(m *site.Map) error {
		m.Sites[s.config.Peers.Self().SiteID().Other()].Incarnation++
		return change(m)
	})
}

// UpdateAlone changes the map at this site alone. The change must retire the other site's cell 0.
func (s *Service) UpdateAlone(ctx context.Context, change func(*site.Map) error) (*site.Map, error) {
	here := s.config.Peers.Self().SiteID()
	// The lost cell may have logged one version that never arrived, so that number is skipped.
	return s.swap(ctx, here, []vault.Site{here}, 2, change)
}

// swap brings the sites level, and then logs a change at one of them by compare-and-swap.
func (s *Service) swap(
	ctx context.Context, at vault.Site, sites []vault.Site, step uint64, change func(*site.Map) error,
) (next *site.Map, err error) {
	for began := time.Now(); time.Since(began) < updatePatience; {
		base, err := s.level(ctx, sites)
		if err != nil {
			return nil, vault.Errorf(vault.Unavailable, "the settings cannot be changed now: %s", err.Error())
		}
		next = base.CloneVT()
		if err := change(next); err != nil {
			return nil, err
		}
		next.Version = base.Version + step
		if err := checkChange(base, next); err != nil {
			return nil, err
		}
		outcome, err := s.propose(ctx, at, &Command{Map: next, Base: base.Version, Nonce: rand.Uint64()})
		if err != nil {
			return nil, err
		}
		if !outcome.Conflict {
			s.warn(s.take(next))
			return next, nil
		}
	}
	return nil, vault.Errorf(vault.Busy, "the settings keep being changed by others")
}

// level makes each site's log hold the newest map, and returns it.
func (s *Service) level(ctx context.Context, sites []vault.Site) (*site.Map, error) {
	newest, versions := s.Map(), [vault.Sites]uint64{}
	for _, at := range sites {
		reply, err := fetchMethod.Call(ctx, s.config.Peers.Cell(at, 0), &FetchRequest{Logged: true})
		if err != nil {
			return nil, err
		}
		if versions[at] = reply.Map.GetVersion(); versions[at] >= newest.Version {
			newest = reply.Map
		}
	}
	for _, at := range sites {
		if versions[at] < newest.Version {
			if _, err := s.propose(ctx, at, &Command{Map: newest}); err != nil {
				return nil, err
			}
		}
	}
	return newest, nil
}

func (s *Service) propose(ctx context.Context, at vault.Site, command *Command) (outcome *Outcome, err error) {
	err = pace.Retry(ctx, updatePatience, func() error {
		outcome, err = proposeMethod.Call(ctx, s.config.Peers.Cell(at, 0), command)
		return err
	})
	return outcome, err
}

func (s *Service) servePropose(ctx context.Context, _ *vault.Identity, command *Command) (*Outcome, error) {
	raw, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	if raw, err = s.config.Log.Propose(ctx, rsm.Settings, raw); err != nil {
		return nil, err
	}
	outcome := &Outcome{}
	return outcome, outcome.UnmarshalVT(raw)
}
