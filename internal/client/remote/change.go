package remote

import (
	"context"
	"crypto/rand"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// maxRenewals is how many new tickets one request may take.
const maxRenewals = 3

// Judge is the cell whose log decides on a change.
type Judge struct {
	Site vault.Site
	Cell vault.CellID
	// AnySite leaves the site to the node that is asked for the ticket. The change then goes to that site alone.
	AnySite bool
	// Remembers says that the change cannot be made twice even if the judge loses its log.
	Remembers bool
}

// Change makes a request that changes something (R18). send makes its calls, with the ticket in each. It runs again if
// that has perished. After an error that is not Unknown, no copy of the request has acted, and none ever will.
func (r Route) Change(ctx context.Context, judge Judge, send func(to wire.Caller, ticket *api.Ticket) error) error {
	asked := &api.TicketRequest{Request: make([]byte, api.RequestIDBytes), Cell: uint32(judge.Cell)}
	rand.Read(asked.Request)
	if self := r.cluster.self(); self != nil {
		copy(asked.Request, api.RequestPrefix(self))
	}
	if !judge.AnySite {
		asked.Site = new(uint32(judge.Site))
	}
	first, err := r.ticket(ctx, asked)
	if err != nil {
		return err
	}
	if judge.AnySite {
		r, asked.Site = r.At(vault.Site(first.Site)), &first.Site
	}
	tries := &doubter{route: r}
	err = send(tries, first)
	for range maxRenewals {
		if vault.KindOf(err) != vault.Stale {
			break
		}
		next, failed := r.ticket(ctx, asked)
		if failed != nil || next.Token != first.Token && !judge.Remembers {
			break
		}
		err = send(tries, next)
	}
	if err == nil {
		return nil
	}
	if vault.KindOf(err) == vault.Failed && strings.HasSuffix(err.Error(), api.WithdrawnText) { // and not by this client (R29)
		err = vault.Errorf(vault.Denied, "another run of this command has taken over its approval, so this one changed nothing")
	}
	return r.withdraw(ctx, first, tries.doubt, err)
}

func (r Route) ticket(ctx context.Context, asked *api.TicketRequest) (*api.Ticket, error) {
	r.Retry.NoEffect = true
	ticket, err := api.GetTicket.Call(ctx, r, asked)
	if err != nil {
		return nil, err
	}
	return ticket, ticket.Check()
}

// withdraw returns the error that a request ends with. If a try may have acted, only the judge's log can say that none did.
func (r Route) withdraw(ctx context.Context, ticket *api.Ticket, doubt bool, cause error) error {
	kind := vault.KindOf(cause)
	// Without a doubt it serves only against copies that nodes have made, and is not worth a wait.
	policy := BestEffort
	if doubt {
		policy = Brief
	} else if kind == vault.Denied {
		return cause
	}
	reply, err := api.Withdraw.Call(ctx, r.With(policy), ticket)
	switch {
	case reply.GetFinal() && (kind == vault.Unknown || kind == vault.Stale):
		return vault.Errorf(vault.Unavailable, "the request was withdrawn in time, so it has changed nothing: %v", cause.Error())
	case reply.GetFinal() || !doubt && (err != nil || !reply.Used) || kind == vault.Unknown:
		return cause
	}
	return vault.Errorf(vault.Unknown, "the request may have taken effect, although its last try failed: %v", cause.Error())
}

// doubter is a route that notes whether any try may have acted without saying so.
type doubter struct {
	route Route
	doubt bool
}

func (d *doubter) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	return d.route.Do(ctx, func(s vault.Site, node wire.Caller) error {
		err := d.route.cluster.CallNode(ctx, s, node, method, request, reply)
		// A node may have logged its command twice, and only the second found the ticket Stale.
		kind := vault.KindOf(err)
		unanswered := kind == vault.Unknown || kind == vault.Stale || err != nil && ctx.Err() != nil
		if unanswered && d.route.cluster.forbids(method) {
			return vault.NoEffect(err)
		}
		d.doubt = d.doubt || unanswered
		return err
	})
}

// forbids reports whether the credential's roles rule a change out. No node carries out such a try, answered or not.
func (c *Cluster) forbids(change wire.Spec) bool {
	self := c.self()
	return self != nil && !self.Has(change.Roles)
}

// self returns nil if the credential cannot be read.
func (c *Cluster) self() *vault.Identity {
	if c.Self == nil {
		return nil
	}
	self, _ := c.Self()
	return self
}
