package approvals

import (
	"bytes"
	"context"
	"fmt"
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
	at := records.Home
	if act.Alone {
		at = s.Peers.Self().SiteID()
	}
	_, err := judgeCall.Call(ctx, s.Peers.Cell(at, 0), act)
	return vault.NoEffect(err) // whatever became of the records, the act has not begun
}

func (s *Service) judge(ctx context.Context, _ *vault.Identity, act *api.GuardedAct) (*api.Empty, error) {
	var kept book = bothSites{s}
	if act.Alone {
		kept = oneSite{s}
	} else if !s.Compared() { // it may have forgotten an officer, or the use of an approval
		return nil, s.errBehind()
	}
	var verdict error
	var byRecords bool
	request := requests.Own()
	decide := func(l *ledger) error {
		if len(act.Erases) > 0 {
			verdict = l.allowErasures(act, s.Peers.Map().ErasuresPerDay())
		} else {
			verdict = l.allow(act, ownLog{s, ctx})
		}
		request.Events, byRecords = l.events, !act.Alone
		return nil
	}
	// Most verdicts write nothing, and a trial shows that without a trip to the other site.
	err := s.Store.Read(ctx, func(state rsm.Reader) error {
		if s.countOfficers(state, act) < int(act.FromOfficers) {
			return nil
		}
		return decide(kept.read(state))
	})
	if err == nil && len(request.Events) > 0 {
		err = s.inTurn(ctx, func() error { return kept.change(ctx, request, decide) })
	}
	if err == nil && verdict == nil && byRecords { // an earlier try may have written them, and got no further
		err = s.Store.AwaitMarks(ctx)
	}
	if err != nil {
		return nil, err
	}
	if act.Alone && vault.KindOf(verdict) == vault.Denied {
		here := s.Peers.Map().Sites[s.Peers.Self().Site].Name
		verdict = fmt.Errorf("%w. Only %s has the request: if both sites run, repeat it with --site %s", verdict, here, here)
	}
	return new(api.Empty), verdict
}

func (s *Service) inTurn(ctx context.Context, change func() error) error {
	if err := s.turn.Acquire(ctx, 1); err != nil {
		return vault.Rekind(vault.Unavailable, err)
	}
	defer s.turn.Release(1)
	return change()
}

func (s *Service) countOfficers(state rsm.Reader, act *api.GuardedAct) int {
	names := s.People.Officers(state)
	if act.ByOfficer && !slices.Contains(names, act.By.GetName()) {
		return len(names) + 1
	}
	return len(names)
}

func (s *Service) open(tx *records.Tx) *ledger {
	runTime := int64(notTheJudge)
	if s.Peers.Self().SiteID() == records.Home {
		s.Log.View(func(state rsm.Reader) { runTime = catalog.Now(state).RunTime })
	}
	return openLedger(tx, s.Date(), runTime, s.stands)
}

// stands reports whether an approval's officer has had her credential ever since the grant.
func (s *Service) stands(a *api.Approval) bool {
	return s.Admit(a.GrantedBy.Identity()) == nil && bytes.Equal(a.Suspensions, s.suspensionsOf(a.GrantedBy))
}

func (s *Service) suspensionsOf(officer *api.Caller) (stamp []byte) {
	s.Log.View(func(state rsm.Reader) { stamp = s.People.Suspensions(state, officer) })
	return stamp
}

// ownLog is the requestLog of the cell that keeps the approvals. Its state is no older than the ledger's.
// It knows nothing of other cells' tickets, and passes them.
type ownLog struct {
	*Service
	ctx context.Context
}

func (l ownLog) judges(t *api.Ticket) bool {
	return t != nil && t.Site == l.Peers.Self().Site && t.Cell == 0
}

func (l ownLog) admit(t *api.Ticket) (err error) {
	if l.judges(t) {
		request := &requests.Request{Ticket: t}
		l.Log.View(func(state rsm.Reader) { err = request.Admit(state, catalog.Now(state).RunTime) })
	}
	return err
}

func (l ownLog) restartedSince(t *api.Ticket) (restarted bool) {
	if l.judges(t) {
		l.Log.View(func(state rsm.Reader) { restarted = t.Token != requests.Token(state) })
	}
	return restarted
}

func (l ownLog) withdraw(t *api.Ticket) (*api.Withdrawal, error) { return l.Withdraw(l.ctx, t) }
