package tickets

import (
	"crypto/tls"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func firstSecret() *keyring.Ring { return &keyring.Ring{All: make([]keyring.Keys, 1)} }

func TestEveryCellOfASiteGetsEachDaysKeyAndDropsItAfterAWeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sites [2][]*Service
		for _, node := range testnet.New(t.Context(), 4, 3, nil).Nodes {
			sites[node.Self().Site] = append(sites[node.Self().Site], Share(node, firstSecret, node, new(tls.Config)))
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
		s := Share(net.Nodes[0], firstSecret, net.Nodes[0], new(tls.Config))
		s.fetch(0)
		known := s.keys.All()[0].ID
		require.False(t, s.isSpent(known, nil))
		net.Map.Nodes = slices.Delete(net.Map.Nodes, 1, 2)
		require.True(t, s.isSpent(known, nil))
		require.False(t, s.keys.CanSeal())
		s.fetch(0)
		require.True(t, s.keys.CanSeal())
	})
}

func TestR32_NoKeyThatWasPlantedBeforeARotationSealsATicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, ring := testnet.New(t.Context(), 1, 3, nil), firstSecret()
		net.Map.Settings = &site.Settings{FormatLevel: uint32(vault.LineLevel)}
		s := Share(net.Nodes[0], func() *keyring.Ring { return ring }, net.Nodes[0], new(tls.Config))
		planted := pki.NewTicketKey()
		planted.ID = planted.ID<<departureBits | 1 // as the next generation counts
		s.keys.Add(planted)
		s.fetch(0)

		ring.All, ring.Generation = append(ring.All, keyring.NewSecret().Keys()), &site.Generation{Number: 1, InForce: 1}
		net.Map.Credentials = &site.Credentials{Generation: ring.Generation}
		require.False(t, s.keys.CanSeal())
		s.fetch(0)
		require.True(t, s.keys.CanSeal())
	})
}
