package requests

import (
	"context"
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Ticketed is a client's message that asks for a change.
type Ticketed interface {
	proto.Message
	GetTicket() *api.Ticket
}

// For returns the request that a client makes with a message, without events. It refuses one that has no ticket.
func For(from *vault.Identity, asked Ticketed) (*Request, error) {
	if err := asked.GetTicket().Check(); err != nil {
		return nil, err
	}
	bare := proto.Clone(asked).ProtoReflect()
	bare.Clear(bare.Descriptor().Fields().ByName("ticket"))
	raw, err := proto.MarshalOptions{Deterministic: true}.Marshal(bare.Interface())
	if err != nil {
		return nil, vault.Errorf(vault.Invalid, "malformed request: %v", err)
	}
	digest := sha256.Sum256(append(fmt.Appendf(nil, "%q %s ", from.Name, bare.Descriptor().FullName()), raw...))
	return &Request{Ticket: asked.GetTicket(), Digest: digest[:]}, nil
}

// Own returns the request for a change that no client asked for, and that belongs in the audit trail.
func Own(events ...*audit.Event) *Request { return &Request{Events: events} }

// Trail is a cell's audit trail.
type Trail interface {
	// OwnDate dates an event.
	OwnDate() int64
	// CopyTrail gives the twin the trail as far as it goes now, unless that is away.
	CopyTrail(context.Context)
}

// Complete makes the request's events fit to be logged.
func (q *Request) Complete(trail Trail) {
	for _, event := range q.GetEvents() {
		if event.Clip(); event.Date == 0 {
			event.Date = trail.OwnDate()
		}
	}
}

// Propose logs the command that encode makes once the request, which may be nil, is complete.
// It returns when the request's events are at both sites, or the other is found to be away.
func (q *Request) Propose(ctx context.Context, log rsm.Log, trail Trail, machine rsm.Machine, encode func() ([]byte, error)) ([]byte, error) {
	q.Complete(trail)
	command, err := encode()
	if err != nil {
		return nil, err
	}
	result, err := log.Propose(ctx, machine, command)
	if err == nil && len(q.GetEvents()) > 0 {
		trail.CopyTrail(ctx)
	}
	return result, err
}
