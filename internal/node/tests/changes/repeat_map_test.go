package changes_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// One copy of a request is held up between its readings of the two sites' maps, while another makes the change.
func TestR18_ACopyOfAChangeToTheMapDoesNotClashWithItself(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, gateway := t.Context(), s.Machines[0].Config.Self()
		cfg, err := s.Secrets.Client(vault.Identity{Name: "carol", Roles: vault.RoleAdmin})
		require.NoError(t, err)
		pool := wire.NewPool(wire.PoolConfig{Network: &s.Network, TLS: cfg.ClientTLS(), Identify: pki.Identify})
		defer pool.Close()
		to := pool.At(gateway.Address, gateway.NodeID())
		ticket, err := api.GetTicket.Call(ctx, to, &api.TicketRequest{Request: make([]byte, api.RequestIDBytes), Site: new(uint32(0))})
		require.NoError(t, err)
		change := func() error {
			rules := &client.PolicyRules{Sources: []string{"*"}, Zone: "UTC", Within: int64(time.Hour), Tiers: []*client.PolicyTier{{}, {}, {}, {}}}
			_, err := api.ChangePolicy.Call(ctx, to, &api.PolicyChange{Name: "p", Rules: rules, Ticket: ticket})
			return err
		}

		var readings atomic.Int32
		made, answer := make(chan struct{}), make(chan error, 1)
		s.Steer(func(h *nodetest.HeldCall) error {
			if fetch, _ := h.Request.(*settings.FetchRequest); fetch.GetLogged() && readings.Add(1) == 2 {
				return h.Until(made)
			}
			return h.Send()
		})
		go func() { answer <- change() }()
		s.Await("a copy is held up", func() bool { return readings.Load() == 2 })
		require.NoError(t, change())
		close(made)
		require.NoError(t, <-answer)
		require.Equal(t, 1, s.Recorded("west", "policy"))
	})
}
