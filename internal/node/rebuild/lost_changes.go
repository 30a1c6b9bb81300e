package rebuild

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/cases"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// The first site logs a change to the map or to a case before the second does, and may lose it with its disks. So its cell 0
// serves only once both sites have logged that each deposited change which it lacks is void. Disks that return then give way (R18).

var (
	lodgedCall = wire.NewMethod[Nothing, Deposits]("rebuild.lodged", vault.RoleNode, wire.OnceJoined)
	voidCall   = wire.NewMethod[Deposits, Nothing]("rebuild.void", vault.RoleNode, wire.OnceJoined)
)

func (s *Service) serveLodged(ctx context.Context, _ rsm.Reader, _ *Nothing) (*Deposits, error) {
	if err := escrow.Finish(ctx, s.Log); err != nil {
		return nil, err
	}
	return &Deposits{Deposits: view(s, escrow.Lodged)}, nil
}

func (s *Service) serveVoid(ctx context.Context, _ rsm.Reader, lost *Deposits) (*Nothing, error) {
	if lost.Map != nil {
		if _, err := s.Log.Propose(ctx, rsm.Settings, lost.Map); err != nil {
			return nil, err
		}
	}
	var commands [][]byte
	for _, d := range lost.Deposits {
		commands = append(commands, escrow.ToVoid(d.GetKey()))
	}
	return &Nothing{}, s.merge(ctx, rsm.Escrow, commands)
}

func (s *Service) judgesChanges() bool { return s.Peers.Self().Site == 0 && s.Peers.Self().Cell == 0 }

// voidLost comes before the registries are copied, which brings the twin's record of it here.
func (s *Service) voidLost(ctx context.Context, from *twinReader) error {
	if !s.judgesChanges() {
		return nil
	}
	lost, err := call(ctx, lodgedCall, from.at, &Nothing{})
	if err == nil {
		err = s.refreshMap(ctx, from) // the twin may have just finished a change
	}
	if err != nil || len(lost.Deposits) == 0 {
		return err
	}
	if lost.Map, err = s.Settings.Void(ctx, lost.Deposits); err != nil {
		return err
	}
	state, release := s.Log.Snapshot()
	lost.Deposits = slices.DeleteFunc(lost.Deposits, func(d *escrow.Deposit) bool { return escrow.Recorded(state, d.Key) && s.made(state, d) })
	release()
	_, err = call(ctx, voidCall, from.at, lost)
	return err
}

func (s *Service) made(r rsm.Reader, d *escrow.Deposit) bool {
	if rsm.Machine(d.Machine) == rsm.Cases {
		return cases.Made(r, d)
	}
	return s.Settings.Made(d)
}

// retractVoid corrects the trail, and the record of requests, of disks that have returned with a void change.
func (s *Service) retractVoid(ctx context.Context, _ *twinReader) error {
	if !s.judgesChanges() {
		return nil
	}
	state, release := s.Log.Snapshot()
	defer release()
	for d := range escrow.Voided(state) {
		refusals := d.ToRetract(state, s.Clock.Now().UnixMilli())
		if len(refusals) == 0 || s.made(state, d) {
			continue
		}
		if _, err := s.Log.Propose(ctx, rsm.Requests, requests.ToForget(state, d.Request)); err != nil {
			return err
		}
		if err := s.merge(ctx, rsm.Catalog, refusals); err != nil {
			return err
		}
	}
	return nil
}
