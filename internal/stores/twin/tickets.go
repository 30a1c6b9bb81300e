package twin

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Calls from any node to the cell that judges a request (R18).
var (
	ticketCall   = wire.NewMethod[api.TicketRequest, api.Ticket]("twin.ticket", vault.RoleNode, wire.NeedsLeader)
	withdrawCall = wire.NewMethod[api.Ticket, api.Withdrawal]("twin.withdraw", vault.RoleNode, wire.NeedsLeader)
)

func (s *Service) registerTickets() {
	on := s.config.Server
	api.GetTicket.Handle(on, s.fetchTicket)
	api.Withdraw.Handle(on, s.passWithdrawal)
	ticketCall.Handle(on, s.serveTicket)
	withdrawCall.Handle(on, s.serveWithdrawal)
	// These machines add their requests' events to the trail, which the leader must copy.
	for _, machine := range []rsm.Machine{rsm.Settings, rsm.Cases, rsm.Enrol, rsm.Records} {
		s.config.Log.Watch(machine, s.tasks.Notice)
	}
}

func (s *Service) judgeOf(t *api.Ticket) (wire.Caller, error) {
	if err := t.Check(); err != nil {
		return nil, err
	}
	if int64(t.Cell) >= int64(len(s.config.Peers.Map().Cells)) {
		return nil, vault.Errorf(vault.NotFound, "there is no cell %d", t.Cell)
	}
	return s.config.Peers.Cell(vault.Site(t.Site), vault.CellID(t.Cell)), nil
}

func (s *Service) fetchTicket(ctx context.Context, _ *vault.Identity, request *api.TicketRequest) (*api.Ticket, error) {
	if request.Site == nil {
		request.Site = new(uint32(s.site))
	}
	judge, err := s.judgeOf(&api.Ticket{Request: request.Request, Site: *request.Site, Cell: request.Cell})
	if err != nil {
		return nil, err
	}
	ticket, err := ticketCall.Call(ctx, judge, request)
	if vault.Transient(err) && vault.Site(*request.Site) != s.site {
		err = vault.Errorf(vault.KindOf(err), "the change needs both sites: %v", err.Error())
	}
	return ticket, err
}

// ticketBarrierLife is how long one barrier serves all tickets. A ticket of an older state is like one that was slow to
// arrive: it can only perish sooner (R18).
const ticketBarrierLife = 250 * time.Millisecond

func (s *Service) serveTicket(ctx context.Context, _ *vault.Identity, request *api.TicketRequest) (*api.Ticket, error) {
	if last := s.ticketBarrier.Load(); last == nil || time.Since(*last) > ticketBarrierLife {
		began := time.Now()
		if err := s.config.Log.Barrier(ctx); err != nil {
			return nil, vault.NoEffect(err)
		}
		s.ticketBarrier.Store(&began)
	}
	return view(s, func(r rsm.Reader) *api.Ticket { return s.TicketFor(r, request.Request) }), nil
}

// TicketFor returns a ticket of this cell, as of a state.
func (s *Service) TicketFor(r rsm.Reader, request []byte) *api.Ticket {
	return &api.Ticket{Request: request, Site: uint32(s.site), Cell: uint32(s.cell), Token: requests.Token(r), Issued: catalog.Now(r).RunTime}
}

func (s *Service) passWithdrawal(ctx context.Context, from *vault.Identity, t *api.Ticket) (*api.Withdrawal, error) {
	endpointsOwn := api.Serves(from, from.Source) && bytes.HasPrefix(t.Request, api.RequestPrefix(from))
	if !from.Has(vault.RoleCompliance|vault.RoleAdmin) && !endpointsOwn {
		return nil, vault.Errorf(vault.Denied, "a source may not call %s, unless it is an S3 endpoint and the request is its own", api.Withdraw.Name)
	}
	return s.WithdrawRequest(ctx, t)
}

// WithdrawRequest keeps every copy of a request from acting, unless one has already.
func (s *Service) WithdrawRequest(ctx context.Context, t *api.Ticket) (*api.Withdrawal, error) {
	judge, err := s.judgeOf(t)
	if err != nil {
		return nil, err
	}
	return withdrawCall.Call(ctx, judge, t)
}

func (s *Service) serveWithdrawal(ctx context.Context, _ *vault.Identity, t *api.Ticket) (*api.Withdrawal, error) {
	raw, err := s.config.Log.Propose(ctx, rsm.Requests, requests.ToWithdraw(t))
	if err != nil {
		return nil, err
	}
	reply := new(api.Withdrawal)
	return reply, reply.UnmarshalVT(raw)
}

// perished reports whether the request may no longer act. An intent that it has logged is then cancelled, unless the twin has decided it.
func (r request) perished() bool {
	return !view(r.Service, func(state rsm.Reader) bool { return catalog.TicketValid(state, r.Ticket) })
}

// KeepFresh renews a ticket until ctx ends, for work that may outlast it. One that has perished stays so.
func (s *Service) KeepFresh(ctx context.Context, t *api.Ticket) (current func() *api.Ticket) {
	var last atomic.Pointer[api.Ticket]
	last.Store(t)
	go func() {
		for pace.Sleep(ctx, requests.TicketLife/8) {
			s.config.Log.View(func(r rsm.Reader) {
				if catalog.TicketValid(r, last.Load()) {
					last.Store(s.TicketFor(r, t.Request))
				}
			})
		}
	}()
	return last.Load
}

// CopyTrail implements requests.Trail.
func (s *Service) CopyTrail(ctx context.Context) {
	if !wire.Down(s.twin()) {
		s.copyTrail(ctx)
	}
}
