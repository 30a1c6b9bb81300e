package tickets

import (
	"crypto/tls"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestEveryCellOfASiteGetsEachDaysKeyAndDropsItAfterAWeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sites [2][]*Service
		for _, node := range testnet.New(t.Context(), 4, 3, nil).Nodes {
			sites[node.Self().Site] = append(sites[node.Self().Site], Share(node, node, new(tls.Config)))
		}
		var made []pki.TicketKeyID
		for day := range 10 {
			issuer := sites[0][day]
			issuer.fetch(0)
			require.True(t, issuer.keys.CanSeal())
			id := issuer.keys.All()[0].ID
			require.NotContains(t, made, id)
			made = append(made, id)
			for _, s := range sites[0] {
				s.fetch(id)
				for born, id := range made {
					require.Equal(t, day-born < 7, s.keys.Has(id), "on day %d, the key of day %d", day, born)
				}
			}
			sites[1][day].fetch(id)
			require.False(t, sites[1][day].keys.Has(id))
			time.Sleep(24*time.Hour + time.Minute)
		}
	})
}

func TestF191_NoKeyThatARemovedNodeKnewSealsATicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := testnet.New(t.Context(), 1, 3, nil)
		net.Map.Settings = &site.Settings{FormatLevel: uint32(vault.GuardLevel)}
		s := Share(net.Nodes[0], net.Nodes[0], new(tls.Config))
		s.fetch(0)
		known := s.keys.All()[0].ID
		require.False(t, s.isSpent(known))
		net.Map.Nodes = slices.Delete(net.Map.Nodes, 1, 2)
		require.True(t, s.isSpent(known))
		require.False(t, s.keys.CanSeal())
		s.fetch(0)
		require.True(t, s.keys.CanSeal())
	})
}
