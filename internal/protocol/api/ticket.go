package api

import (
	"crypto/sha256"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// RequestIDBytes is the size of a request's ID.
const RequestIDBytes = 16

// WithdrawnText ends the error of a request that comes after its withdrawal.
const WithdrawnText = "the request has been withdrawn"

// The calls that begin and end a change (R18). Any node passes them on to the judge.
var (
	GetTicket = wire.NewMethod[TicketRequest, Ticket]("request.ticket", vault.AnyUser, wire.NeedsLeader)
	// Withdraw keeps every copy of a request from acting, unless one has already.
	Withdraw = wire.NewMethod[Ticket, Withdrawal]("request.withdraw", vault.RoleSource|vault.RoleCompliance|vault.RoleAdmin, wire.Ordinary)
)

// Check refuses a ticket that is absent or malformed.
func (t *Ticket) Check() error {
	if len(t.GetRequest()) != RequestIDBytes {
		return vault.Errorf(vault.Invalid, "a request ID has %d bytes, not %d", RequestIDBytes, len(t.GetRequest()))
	}
	if t.Site >= vault.Sites {
		return vault.Errorf(vault.Invalid, "there is no site %d", t.Site)
	}
	return nil
}

// RequestPrefix is how the IDs of a credential's requests begin. An S3 endpoint may withdraw no others.
func RequestPrefix(of *vault.Identity) []byte {
	sum := sha256.Sum256([]byte(of.Name))
	return sum[:4]
}
