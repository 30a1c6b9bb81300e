// Package requests makes clients' changes perish (R18). All the state machines that judge a change share it.
//
// A request acts only under a ticket that is young and of the cell's present life, and
// never once it has been withdrawn. Whether it was used or withdrawn stays logged for good, unless its change is void.
package requests

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// TicketLife is how much logged run time a ticket lasts. That moves in steps of half a minute.
const TicketLife = 2 * time.Minute

// formatVersion is the first byte of a command.
const formatVersion = 2

// The first byte of a request's record. Its digest follows used.
const (
	used      = 'u'
	withdrawn = 'w'
)

var tokenKey = []byte{byte(rsm.Requests), 't'}

func recordKey(t *api.Ticket) []byte { return append([]byte{byte(rsm.Requests), 'r'}, t.Request...) }

// pastTokenKey keeps a late repeat of a command from bringing its token back.
func pastTokenKey(token uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(rsm.Requests), 'p'}, token)
}

// Token returns what the tickets of the cell's present life carry.
func Token(r rsm.Reader) uint64 {
	if raw := r.Get(tokenKey); raw != nil {
		return binary.BigEndian.Uint64(raw)
	}
	return 0
}

// Valid reports whether a ticket is good at a run time.
func Valid(r rsm.Reader, t *api.Ticket, runTime int64) bool {
	return t.GetToken() == Token(r) && t.GetIssued() <= runTime && t.GetIssued() >= runTime-int64(TicketLife)
}

// Used reports whether the request has acted. It fails if its ID has acted for something else.
func (q *Request) Used(r rsm.Reader) (bool, error) {
	if q.GetTicket() == nil {
		return false, nil
	}
	record := r.Get(recordKey(q.Ticket))
	if record == nil || record[0] != used {
		return false, nil
	}
	if !bytes.Equal(record[1:], q.Digest) {
		return false, vault.Errorf(vault.Invalid, "the request's ID has been used for another change")
	}
	return true, nil
}

// Admit returns nil if the request may act at a run time. It fails as Stale if a new ticket would help.
func (q *Request) Admit(r rsm.Reader, runTime int64) error {
	switch t := q.GetTicket(); {
	case t == nil:
		return nil
	case bytes.Equal(r.Get(recordKey(t)), []byte{withdrawn}):
		return vault.Errorf(vault.Failed, api.WithdrawnText)
	case !Valid(r, t, runTime):
		return vault.Errorf(vault.Stale, "the request took too long to arrive, or its cell has restarted since it was sent")
	}
	return nil
}

// Use records that a request which was admitted has acted.
func (q *Request) Use(w rsm.Writer) {
	if t := q.GetTicket(); t != nil {
		w.Set(recordKey(t), append([]byte{used}, q.Digest...))
	}
}

// ToVoid returns the command that voids all tickets. A cell logs it each time that it starts,
// since it may have forgotten what became of them. The token must be random.
func ToVoid(token uint64) []byte { return encode(&Command{Op: &Command_Void{Void: token}}) }

// ToWithdraw returns the command whose result is an api.Withdrawal.
func ToWithdraw(t *api.Ticket) []byte {
	return encode(&Command{Op: &Command_Withdraw{Withdraw: t}})
}

// ToForget returns the command that has the log's present life forget a request, whose change is void.
func ToForget(r rsm.Reader, request []byte) []byte {
	return encode(&Command{Op: &Command_Forget{Forget: &Forget{Request: request, Token: Token(r)}}})
}

func encode(c *Command) []byte {
	raw, _ := c.MarshalVT() // no field can fail
	return append([]byte{formatVersion}, raw...)
}

// Apply implements rsm.Apply.
func Apply(store rsm.Writer, _ *rsm.Entry, raw []byte) ([]byte, error) {
	if err := rsm.CheckFormat("a command about requests", raw, formatVersion); err != nil {
		return nil, err
	}
	var command Command
	if err := command.UnmarshalVT(raw[1:]); err != nil {
		return nil, vault.Errorf(vault.Invalid, "malformed command about requests: %w", err)
	}
	if err := rsm.CheckKnown("a command about requests", &command); err != nil {
		return nil, err
	}
	switch op := command.Op.(type) {
	case *Command_Void:
		if past := pastTokenKey(op.Void); store.Get(past) == nil {
			store.Set(past, []byte{1})
			store.Set(tokenKey, binary.BigEndian.AppendUint64(nil, op.Void))
		}
		return nil, nil
	case *Command_Withdraw:
		return withdraw(store, op.Withdraw)
	case *Command_Forget:
		if op.Forget.GetToken() == Token(store) {
			store.Delete(recordKey(&api.Ticket{Request: op.Forget.GetRequest()}))
		}
		return nil, nil
	}
	return nil, vault.Errorf(vault.Invalid, "the command about requests is empty")
}

func withdraw(store rsm.Writer, t *api.Ticket) ([]byte, error) {
	if err := t.Check(); err != nil {
		return nil, err
	}
	if store.Get(recordKey(t)) == nil {
		store.Set(recordKey(t), []byte{withdrawn})
	}
	acted := store.Get(recordKey(t))[0] == used
	return (&api.Withdrawal{Used: acted, Final: !acted && t.Token == Token(store)}).MarshalVT()
}
