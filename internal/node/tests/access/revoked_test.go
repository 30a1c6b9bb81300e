//go:build unix

package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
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
