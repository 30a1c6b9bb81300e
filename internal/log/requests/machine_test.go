package requests

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

var carol = &vault.Identity{Name: "carol"}

func ticket(request byte, token uint64) *api.Ticket {
	return &api.Ticket{Request: bytes.Repeat([]byte{request}, api.RequestIDBytes), Token: token, Issued: 100}
}

func apply(t *testing.T, state *rsm.Mem, command []byte) *api.Withdrawal {
	raw, err := Apply(state, nil, command)
	require.NoError(t, err)
	result := new(api.Withdrawal)
	require.NoError(t, result.UnmarshalVT(raw))
	return result
}

func TestR18_ATicketLastsForItsLifeAndItsCells(t *testing.T) {
	state, q := new(rsm.Mem), &Request{Ticket: ticket(1, 7)}
	apply(t, state, ToVoid(7))
	require.NoError(t, q.Admit(state, 100+int64(TicketLife)))
	require.ErrorIs(t, q.Admit(state, 101+int64(TicketLife)), vault.Stale)
	require.ErrorIs(t, q.Admit(state, 99), vault.Stale, "a client cannot date its ticket ahead")
	apply(t, state, ToVoid(8))
	apply(t, state, ToVoid(7)) // a late repeat
	require.ErrorIs(t, q.Admit(state, 100), vault.Stale)
	require.EqualValues(t, 8, Token(state))
}

func TestR18_AWithdrawalIsFinalOnlyIfTheLogKnowsThatNothingActed(t *testing.T) {
	state, done, idle := new(rsm.Mem), &Request{Ticket: ticket(1, 0)}, &Request{Ticket: ticket(2, 0)}
	done.Use(state)
	require.Equal(t, &api.Withdrawal{Used: true}, apply(t, state, ToWithdraw(done.Ticket)))
	require.Equal(t, &api.Withdrawal{Final: true}, apply(t, state, ToWithdraw(idle.Ticket)))
	require.ErrorIs(t, idle.Admit(state, 100), vault.Failed)

	apply(t, state, ToVoid(7))
	require.Equal(t, &api.Withdrawal{}, apply(t, state, ToWithdraw(ticket(3, 0))))
	require.ErrorIs(t, (&Request{Ticket: ticket(3, 7)}).Admit(state, 100), vault.Failed, "the request is withdrawn under all its tickets")
}

func TestARequestsIDServesOneCallerAndOneChange(t *testing.T) {
	state := new(rsm.Mem)
	used := func(from *vault.Identity, asked Ticketed) (bool, error) {
		q, err := For(from, asked)
		require.NoError(t, err)
		return q.Used(state)
	}
	first, err := For(carol, &api.QuotaChange{Sources: "a", Ticket: ticket(1, 0)})
	require.NoError(t, err)
	first.Use(state)
	repeat, err := used(carol, &api.QuotaChange{Sources: "a", Ticket: ticket(1, 7)})
	require.NoError(t, err)
	require.True(t, repeat)
	_, err = used(carol, &api.QuotaChange{Sources: "b", Ticket: ticket(1, 0)})
	require.ErrorIs(t, err, vault.Invalid)
	_, err = used(carol, &api.RevokeRequest{Match: "a", Ticket: ticket(1, 0)})
	require.ErrorIs(t, err, vault.Invalid)
	_, err = used(&vault.Identity{Name: "dave"}, &api.QuotaChange{Sources: "a", Ticket: ticket(1, 0)})
	require.ErrorIs(t, err, vault.Invalid)

	_, err = For(carol, &api.QuotaChange{Sources: "a"})
	require.ErrorIs(t, err, vault.Invalid)
}

func FuzzApply(f *testing.F) {
	f.Add(ToVoid(7))
	f.Add(ToWithdraw(ticket(1, 0)))
	f.Fuzz(func(t *testing.T, command []byte) {
		state, done := new(rsm.Mem), &Request{Ticket: ticket(1, 0)}
		done.Use(state)
		_, _ = Apply(state, nil, command) // most are malformed
		used, err := done.Used(state)
		require.NoError(t, err)
		require.True(t, used)
	})
}
