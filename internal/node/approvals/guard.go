package approvals

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var judgeCall = wire.NewMethod[api.GuardedAct, api.Empty]("approval.judge", vault.RoleNode, wire.NeedsLeader|wire.ForClient)

// Guard is the cluster's api.Guard. Any node may ask it.
func (s *Service) Guard(ctx context.Context, act *api.GuardedAct) error {
	_, err := judgeCall.Call(ctx, s.Peers.Cell(records.Home, 0), act)
	return vault.NoEffect(err) // whatever became of the records, the act has not begun
}

func (s *Service) judge(ctx context.Context, _ *vault.Identity, act *api.GuardedAct) (*api.Empty, error) {
	var verdict error
	request := requests.Own()
	decide := func(tx *records.Tx) error {
		l := s.open(tx)
		if len(act.Erases) > 0 {
			verdict = l.allowErasures(act, s.Peers.Map().ErasuresPerDay())
		} else {
			verdict = l.allow(act, func(t *api.Ticket) (*api.Withdrawal, error) { return s.Withdraw(ctx, t) })
		}
		request.Events = l.events
		return nil
	}
	// Most verdicts write nothing, and a trial shows that without a trip to the other site.
	err := s.Store.Read(ctx, func(state rsm.Reader) error {
		if s.countOfficers(state, act) < int(act.FromOfficers) {
			return nil
		}
		return decide(records.Begin(state))
	})
	if err == nil && len(request.Events) > 0 {
		err = s.change(ctx, request, decide)
	}
	if err != nil {
		return nil, err
	}
	return new(api.Empty), verdict
}

func (s *Service) change(ctx context.Context, request *requests.Request, edit func(*records.Tx) error) error {
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return vault.Rekind(vault.Unavailable, err)
	}
	defer s.turn.Release(1)
	return s.Store.Change(ctx, request, edit)
}

func (s *Service) countOfficers(state rsm.Reader, act *api.GuardedAct) int {
	names := s.People.Officers(state)
	if act.ByOfficer && !slices.Contains(names, act.By.GetName()) {
		return len(names) + 1
	}
	return len(names)
}

func (s *Service) open(tx *records.Tx) *ledger {
	var runTime int64
	s.Log.View(func(state rsm.Reader) { runTime = catalog.Now(state).RunTime })
	return openLedger(tx, s.Date(), runTime, s.Admit)
}
