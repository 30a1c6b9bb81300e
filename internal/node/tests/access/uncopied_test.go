//go:build unix

package access_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// A client that hears that its entry was not copied has the other site record the restore again.
func TestOnlyARestoreWhoseOwnEntryWasNotCopiedIsToldSo(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id, gateway := s.Save("east", "web"), s.Machines[0].Config.Self()
		reader, err := s.Secrets.Client(vault.Identity{Name: "reader", Roles: vault.RoleRestore})
		require.NoError(t, err)
		pool := wire.NewPool(wire.PoolConfig{Network: &s.Network, TLS: reader.ClientTLS(), Identify: pki.Identify})
		defer pool.Close()
		var lags atomic.Bool
		keys := make(chan struct{})
		s.Steer(func(h *nodetest.HeldCall) error {
			if strings.HasPrefix(h.Method, "keys.") {
				return h.Until(keys)
			} else if lags.Load() {
				return holdBackTheTrail(h)
			}
			return h.Send()
		})
		open := func() <-chan bool {
			uncopied := make(chan bool, 1)
			go func() {
				reply, err := api.Open.Call(t.Context(), pool.At(gateway.Address, gateway.NodeID()), &api.OpenRequest{Backup: id[:]})
				assert.NoError(t, err)
				uncopied <- reply.GetUncopied()
			}()
			time.Sleep(300 * time.Millisecond)
			return uncopied
		}
		first := open()
		lags.Store(true)
		second := open()
		close(keys)
		require.True(t, <-second)
		require.False(t, <-first)
	})
}

func TestACheckOfOneSiteCountsWhatTheOtherLacks(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.SaveVictim("web").ID
		uncopied := func(ends []client.AuditTrail, err error) (count uint64) {
			require.NoError(t, err)
			for _, end := range ends {
				count += end.Uncopied
			}
			return count
		}
		nodetest.Split(s.Site(0), s.Site(1))
		s.RestoresVictim("west", id)
		ends, err := s.Client("west").VerifyAudit(t.Context(), nil)
		require.NotZero(t, uncopied(ends, err))
		_, err = s.Client("east").VerifyAudit(t.Context(), ends)
		require.ErrorIs(t, err, client.Unavailable)

		nodetest.Join(s.Site(0), s.Site(1))
		s.Healthy()
		time.Sleep(time.Minute)
		require.Zero(t, uncopied(s.Client("east").VerifyAudit(t.Context(), ends)))
		require.Zero(t, uncopied(s.Client("west").VerifyAudit(t.Context(), ends)))
	})
}
