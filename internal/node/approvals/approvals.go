// Package approvals keeps any one person from destroying or reading everything (R29).
//
// A service asks Guard just before a guarded act. The act's record, which both sites keep, has three states:
//
//	admin:   credential issue bob --role restore   waiting: the request is denied, and nothing is queued
//	officer: approval grant 3f9c2a71b0             granted
//	admin:   credential issue bob --role restore   used, by this request, which then goes ahead
//
// The approval is used before the act, so a crash between the two cannot let it serve twice. If the act then fails,
// the next request takes the approval over, once the first one's judge has logged that it will never act (R18).
package approvals

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
)

// People is what cell 0's registry of credentials knows of who is who.
type People interface {
	// Officers returns the names that have ever had the compliance role.
	Officers(rsm.Reader) []string
	// Makers returns those who made a caller's credential, directly or through others, and whether those are known to be all.
	Makers(rsm.Reader, *api.Caller) (names []string, known bool)
	// Suspensions returns a stamp that changes whenever a caller's credential is suspended or resumed. It is empty until then.
	Suspensions(rsm.Reader, *api.Caller) []byte
}

// Config is what a Service needs.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Log    rsm.Log
	Store  *recordstore.Store
	People People
	Trail  requests.Trail
	// Compared reports whether the cell has caught up with its twin since it started (R16).
	Compared func() bool
	// Life names the present life of the cell, once the log has answered.
	Life func() uint64
	// Date is the cell's, in Unix milliseconds.
	Date func() int64
	// Admit refuses a credential that is revoked, suspended or expired.
	Admit func(*vault.Identity) error
	// Withdraw keeps a request from acting, unless it has already.
	Withdraw func(context.Context, *api.Ticket) (*api.Withdrawal, error)
}

// Service is one node's part in approvals.
type Service struct {
	Config
	turn *semaphore.Weighted // this node's changes would only give way to each other
}

// New registers the service's calls.
func New(config Config) *Service {
	s := &Service{Config: config, turn: semaphore.NewWeighted(1)}
	api.ListApprovals.Handle(s.Server, s.list)
	api.GrantApproval.Handle(s.Server, s.grant)
	api.PlanErasures.Handle(s.Server, s.planErasures)
	judgeCall.Handle(s.Server, s.judge)
	return s
}

// book is where some approvals are kept.
type book interface {
	// read opens a ledger whose changes go nowhere.
	read(rsm.Reader) *ledger
	// change records what an edit makes of the ledger, with the request's events. The edit may run more than once.
	change(ctx context.Context, request *requests.Request, edit func(*ledger) error) error
}

// bothSites is the book of the approvals that are keyed records.
type bothSites struct{ *Service }

func (s bothSites) read(state rsm.Reader) *ledger { return s.open(records.Begin(state)) }

func (s bothSites) change(ctx context.Context, request *requests.Request, edit func(*ledger) error) error {
	return s.Store.Change(ctx, request, func(tx *records.Tx) error { return edit(s.open(tx)) })
}

// all returns the approvals of both books. A cell that may be behind its twin can vouch only for its own.
func (s *Service) all(ctx context.Context) (all []*api.Approval, err error) {
	err = s.Store.Read(ctx, func(state rsm.Reader) error {
		for a := range (oneSite{s}).read(state).approvals.all() {
			a.OnlyAt = new(s.Peers.Self().Site)
			all = append(all, a)
		}
		if s.Compared() {
			all = slices.AppendSeq(all, bothSites{s}.read(state).approvals.all())
		} else if len(all) == 0 {
			return s.errBehind()
		}
		return nil
	})
	return all, err
}

func (s *Service) errBehind() error {
	return vault.Errorf(vault.Unavailable, "%s has yet to catch up with the other site, and cannot tell what is approved", s.Peers.Self().Name)
}

func (s *Service) list(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.ApprovalList, error) {
	all, err := s.all(ctx)
	all = slices.DeleteFunc(all, (*api.Approval).GetUsed)
	slices.SortFunc(all, func(a, b *api.Approval) int { return cmp.Compare(a.Asked, b.Asked) })
	for _, a := range all {
		a.Text = strings.ReplaceAll(a.Text, "\n", ": ")
	}
	return &api.ApprovalList{Approvals: all}, err
}

func (s *Service) grant(ctx context.Context, from *vault.Identity, asked *api.GrantApprovalRequest) (*api.Approval, error) {
	request, err := requests.For(from, asked)
	if err != nil {
		return nil, err
	}
	id := strings.ToLower(strings.TrimSpace(asked.Id))
	named := func(a *api.Approval) bool { return a.Id == id }
	all, err := s.all(ctx)
	if err != nil {
		return nil, err
	}
	var kept book = bothSites{s}
	if at := slices.IndexFunc(all, named); at >= 0 && all[at].OnlyAt != nil {
		kept = oneSite{s}
	}
	err = kept.change(ctx, request, func(l *ledger) error {
		a := l.approvals.find(named)
		if a == nil || a.Used {
			return vault.Errorf(vault.NotFound, "no request %.40q is waiting: see lockvault approval list", id)
		}
		if err := s.checkSecondPerson(from, a.By); err != nil {
			return err
		}
		// The ticket has the judge's run time, whichever site this is.
		a.GrantedBy, a.Granted, a.RunTime = api.CallerOf(from), l.now, max(asked.Ticket.GetIssued(), 1)
		a.Suspensions = s.suspensionsOf(a.GrantedBy)
		l.approvals.save(a)
		detail := fmt.Sprintf("%s: %q may %s", a.Id, a.By.GetName(), headline(a))
		request.Events = []*audit.Event{{Action: "approval-grant", By: from.Name, Detail: detail}}
		return nil
	})
	if err != nil {
		return nil, err
	}
	all, _ = s.all(ctx) // it is granted, whether or not it can be shown
	if at := slices.IndexFunc(all, named); at >= 0 {
		return all[at], nil
	}
	return &api.Approval{Id: id, GrantedBy: api.CallerOf(from), Granted: s.Date()}, nil
}

// checkSecondPerson refuses an officer who is the requester, or who could have kept the requester's credential.
func (s *Service) checkSecondPerson(officer *vault.Identity, requester *api.Caller) error {
	if officer.Name == requester.GetName() {
		return vault.Errorf(vault.Denied, "%q made this request, so another officer must approve it", officer.Name)
	}
	if officer.ActsAlone() { // it could do the act itself
		return nil
	}
	state, release := s.Log.Snapshot()
	defer release()
	switch makers, known := s.People.Makers(state, requester); {
	case slices.Contains(makers, officer.Name):
		return vault.Errorf(vault.Denied,
			"the credential of %q comes from %q, so another officer must approve its requests", requester.GetName(), officer.Name)
	case !known:
		return vault.Errorf(vault.Denied,
			"the cluster cannot tell who made the credential of %q, so no officer can approve its requests: have another administrator ask", requester.GetName())
	}
	return nil
}
