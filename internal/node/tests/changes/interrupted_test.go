//go:build unix

package changes_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The link fails just after the first site has logged each change, and its node goes no further.
func TestAnInterruptedChangeReachesBothSitesAndTheirTrails(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, east, west := t.Context(), s.Client("east"), s.Client("west")
		_, err := east.Backup(ctx, nodetest.Text("chart"), client.BackupOptions{Source: "ward"})
		require.NoError(t, err)
		_, err = east.Issue(ctx, []client.Grant{{Name: "leaver", Roles: client.RoleRestore}})
		require.NoError(t, err)
		interrupt := func(action string, change func() error) {
			var failed atomic.Bool
			s.Steer(func(h *nodetest.HeldCall) error {
				command, _ := h.Request.(interface{ GetRequest() *requests.Request })
				err := h.Send()
				if command == nil || len(command.GetRequest().GetEvents()) == 0 || h.Method == "settings.fetch" || failed.Swap(true) {
					return err
				}
				nodetest.Split(s.Site(0), s.Site(1))
				return vault.Errorf(vault.Unknown, "the connection broke")
			})
			require.ErrorIs(t, change(), client.Unknown, action)
			nodetest.Join(s.Site(0), s.Site(1))
			s.Healthy()
			time.Sleep(15 * time.Second)
			require.Equal(t, 1, s.Recorded("west", action), action)
		}

		interrupt("hold", func() error { _, err := east.HoldSources(ctx, "ward", "matter", "court order"); return err })
		holds, err := west.SourceHolds(ctx)
		require.NoError(t, err)
		require.Len(t, holds, 1)

		interrupt("case open", func() error {
			_, err := east.OpenCase(ctx, "DSR", []string{"chart"}, []string{"*"}, time.Time{})
			return err
		})
		require.Len(t, nodetest.Collect(t, west.Cases(ctx)), 1, "the case has stayed at one site")

		interrupt("quota", func() error { return east.SetQuota(ctx, client.Quota{Sources: "ward", Bytes: 1 << 30}) })
		interrupt("credential-revoke", func() error { _, err := east.Revoke(ctx, "leaver"); return err })
		listed, err := west.Credentials(ctx, "leaver")
		require.NoError(t, err)
		require.Equal(t, "revoked", listed[0].State)
	})
}

// A client with a bug uses one request ID for everything, or is too old to have a ticket.
func TestTheTrailHasEachChangeAndNoOtherWhateverItsRequestsID(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, honest := t.Context(), s.Client("")
		s.Save("east", "laptop")
		_, err := honest.HoldSources(ctx, "laptop", "order", "Order of 4 May")
		require.NoError(t, err)

		cfg, err := s.Secrets.Client(vault.Identity{Name: "officer", Roles: vault.RoleCompliance})
		require.NoError(t, err)
		pool := wire.NewPool(wire.PoolConfig{Network: &s.Network, TLS: cfg.ClientTLS(), Identify: pki.Identify})
		defer pool.Close()
		nodes, err := remote.New(pool, cfg.Map, client.NoCache{}, "west")
		require.NoError(t, err)
		route := nodes.Anywhere(0)
		ticket, err := api.GetTicket.Call(ctx, route, &api.TicketRequest{Request: make([]byte, api.RequestIDBytes), Site: new(uint32(0))})
		require.NoError(t, err)
		opening := &api.Case{Reference: "DSR-1", Paths: [][]byte{[]byte("other")}, Sources: []string{"*"}, Nonce: 7, Ticket: ticket}
		_, err = api.OpenCase.Call(ctx, route, opening)
		require.NoError(t, err)

		for _, change := range []*api.SourceHoldChange{{Name: "order", Release: true}, {Name: "second"}} {
			change.Sources, change.Reason = "laptop", "None"
			_, err = api.HoldSources.Call(ctx, route, change)
			require.ErrorIs(t, err, vault.Invalid, "it has no ticket")
			change.Ticket = ticket
			_, err = api.HoldSources.Call(ctx, route, change)
			require.ErrorIs(t, err, vault.Invalid)
		}
		holds, err := honest.SourceHolds(ctx)
		require.NoError(t, err)
		require.Len(t, holds, 1)

		// A case's nonce, which the client also chooses, hides no entry either.
		require.NoError(t, route.Change(ctx, remote.Judge{}, func(to wire.Caller, fresh *api.Ticket) error {
			opening.Reference, opening.Ticket = "DSR-2", fresh
			_, err := api.OpenCase.Call(ctx, to, opening)
			return err
		}))
		for action, count := range map[string]int{"hold": 1, "release": 0, "case open": 2} {
			require.Equal(t, count, s.Recorded("west", action), action)
		}
	})
}
