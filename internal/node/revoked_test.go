//go:build unix

package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

func TestANodeThatMissedARevocationServesNothingAsItReturns(t *testing.T) {
	withTwoCells(t, func(t *testing.T, c twoCells) {
		ctx, sleeper := t.Context(), c.second[len(c.second)-1]
		issued, err := c.admin.Issue(ctx, []client.Grant{{Name: "leaver", Roles: client.RoleRestore}})
		require.NoError(t, err)
		pool := wire.NewPool(wire.PoolConfig{Network: &c.network, TLS: issued[0].ClientTLS(), Identify: pki.Identify})
		defer pool.Close()
		list := func() error {
			_, err := api.List.Call(ctx, pool.At(sleeper.config.Self().Address, sleeper.config.Self().NodeID()), new(api.ListRequest))
			return err
		}
		require.NoError(t, list())

		split([]*machine{sleeper}, c.machines)
		_, err = c.admin.Revoke(ctx, "leaver")
		require.NoError(t, err)
		// Its leader is slow to tell it.
		c.steer(func(h *heldCall) error {
			if h.method == "settings.notice" || h.method == "leaderless.map" {
				return vault.Unavailable
			}
			return h.send()
		})
		join([]*machine{sleeper}, c.machines)
		c.await("the node answers", func() bool {
			err = list()
			return !vault.Transient(err)
		})
		require.ErrorIs(t, err, vault.Denied)
	})
}
