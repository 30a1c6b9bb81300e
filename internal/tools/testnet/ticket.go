package testnet

import (
	"crypto/rand"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Ticket returns a new request's ticket, for a log that has never restarted and whose run time has hardly moved.
func Ticket() *api.Ticket {
	t := &api.Ticket{Request: make([]byte, api.RequestIDBytes)}
	rand.Read(t.Request)
	return t
}
