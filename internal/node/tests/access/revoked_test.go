//go:build unix

package access_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestANodeThatMissedARevocationServesNothingAsItReturns(t *testing.T) {
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		ctx, sleeper := t.Context(), c.Second[len(c.Second)-1]
		issued, err := c.Admin.Issue(ctx, []client.Grant{{Name: "leaver", Roles: client.RoleRestore}})
		require.NoError(t, err)
		pool := wire.NewPool(wire.PoolConfig{Network: &c.Network, TLS: issued[0].ClientTLS(), Identify: pki.Identify})
		defer pool.Close()
		list := func() error {
			_, err := api.List.Call(ctx, pool.At(sleeper.Config.Self().Address, sleeper.Config.Self().NodeID()), new(api.ListRequest))
			return err
		}
		require.NoError(t, list())

		nodetest.Split([]*nodetest.Machine{sleeper}, c.Machines)
		_, err = c.Admin.Revoke(ctx, "leaver")
		require.NoError(t, err)
		// Its leader is slow to tell it.
		c.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "settings.notice" || h.Method == "leaderless.map" {
				return vault.Unavailable
			}
			return h.Send()
		})
		nodetest.Join([]*nodetest.Machine{sleeper}, c.Machines)
		c.Await("the node answers", func() bool {
			err = list()
			return !vault.Transient(err)
		})
		require.ErrorIs(t, err, vault.Denied)
	})
}

// A revocation does not wait for such a cell, whose nodes pass an administrator's changes on all the same.
func TestACellOfPacksThatMissedARevocationServesNothingAsItReturns(t *testing.T) {
	onlyPacks := func(m *site.Map) {
		m.Cells[1] = &site.Cell{Joining: true, HoldsPacks: true}
		for i, n := range m.Nodes { // so few hosts need one catalog cell
			n.Address = fmt.Sprintf("%s-%d:%d", m.Sites[n.Site].Name, i%config.MinCellNodes, n.Cell+1)
		}
	}
	nodetest.WithSteeredMap(t, 2, onlyPacks, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin, far := t.Context(), s.Client(""), s.Machines[len(s.Machines)-1].Config.Self()
		issued, err := admin.Issue(ctx, []client.Grant{{Name: "leaver", Roles: client.RoleAdmin}})
		require.NoError(t, err)
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "settings.notice" || h.Method == "leaderless.map" || h.Method == "settings.fetch" && h.ToCell && h.From.Config.Self().Cell == 1 {
				return vault.Unavailable // it is slow to hear
			}
			return h.Send()
		})
		_, err = admin.Revoke(ctx, "leaver")
		require.NoError(t, err)

		pool := wire.NewPool(wire.PoolConfig{Network: &s.Network, TLS: issued[0].ClientTLS(), Identify: pki.Identify})
		defer pool.Close()
		to := pool.At(far.Address, far.NodeID())
		ticket, err := api.GetTicket.Call(ctx, to, &api.TicketRequest{Request: make([]byte, api.RequestIDBytes), Site: new(uint32(0))})
		if err == nil {
			another := &api.Credential{Name: "another", Serial: pki.NewSerial(), Roles: uint32(vault.RoleAdmin), PublicKey: pki.PublicKey(pki.NewKey())}
			_, err = api.IssueCredentials.Call(ctx, to, &api.IssueRequest{Ticket: ticket, Credentials: []*api.Credential{another}})
		}
		require.ErrorIs(t, err, vault.Denied)
	})
}
