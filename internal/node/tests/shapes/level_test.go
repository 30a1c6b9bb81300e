package shapes_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// runRelease starts machines again, with a program that knows the levels up to one.
func runRelease(c *nodetest.Cluster, level vault.Level, machines ...*nodetest.Machine) {
	for _, m := range machines {
		m.Process.Stop()
		require.NoError(c.T, <-m.Process.Ended)
		m.KnownLevel = level
	}
	c.Start(machines)
}

func healthyStatus(c *nodetest.Cluster, admin *client.Client) *client.Status {
	require.NoError(c.T, admin.WaitHealthy(c.T.Context(), nodetest.Patience))
	status, err := admin.Status(c.T.Context())
	require.NoError(c.T, err)
	return status
}

func TestF384_AnUpgradeThatNoNodeHasBegunIsNotFinished(t *testing.T) {
	old := vault.KnownLevel - 1
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.FormatLevel = uint32(old) }, func(t *testing.T, s *nodetest.Steered) {
		s.Halt(s.Machines)
		for _, m := range s.Machines {
			m.KnownLevel = old
		}
		s.BootAndSettle(s.Machines)
		s.Healthy()
		_, err := s.Client("").FinishUpgrade(t.Context())
		require.ErrorIs(t, err, client.Failed)
		require.ErrorContains(t, err, "is not known to 16 nodes")
	})
}

func TestTheLevelRisesOnlyOnceEveryNodeKnowsItAndThenForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		defer c.Close()
		ctx, admin, last := t.Context(), c.Client(""), c.Machines[len(c.Machines)-1]
		old, next := vault.KnownLevel, vault.KnownLevel+1
		require.Empty(t, healthyStatus(c, admin).Upgrade)

		runRelease(c, next, c.Machines[:len(c.Machines)-1]...)
		require.Contains(t, healthyStatus(c, admin).Upgrade, "The next host may stop.")
		_, err := admin.FinishUpgrade(ctx)
		require.ErrorContains(t, err, "upgrade west-7 first")

		last.Process.Stop()
		require.NoError(t, <-last.Process.Ended)
		_, err = admin.FinishUpgrade(ctx)
		require.ErrorIs(t, err, vault.Unavailable)
		status, err := admin.Status(ctx)
		require.NoError(t, err)
		require.Contains(t, status.Upgrade, "Stop no other host")
		require.EqualValues(t, old, status.FormatLevel)

		last.KnownLevel = next
		c.Start([]*nodetest.Machine{last})
		require.Contains(t, healthyStatus(c, admin).Upgrade, "lockvault upgrade finish")
		for range 2 {
			level, err := admin.FinishUpgrade(ctx)
			require.NoError(t, err)
			require.EqualValues(t, next, level)
		}
		status = healthyStatus(c, admin)
		require.EqualValues(t, next, status.FormatLevel)
		require.Empty(t, status.Upgrade)

		// The old release refuses the folder, and on an empty one it refuses what the others send.
		runRelease(c, old, last)
		require.ErrorContains(t, <-last.Process.Ended, "install the release that the other nodes run")
		last.Disk = disktest.New()
		c.Start([]*nodetest.Machine{last})
		require.ErrorContains(t, <-last.Process.Ended, "install the release that the other nodes run")
		last.KnownLevel = next
		c.Start([]*nodetest.Machine{last})
		healthyStatus(c, admin)
	})
}

func TestARequestThatANodeCouldReadOnlyInPartIsRefusedWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		defer c.Close()
		healthyStatus(c, c.Client(""))
		user, err := c.Secrets.Client(vault.Identity{Name: "admin", Roles: vault.RoleAdmin})
		require.NoError(t, err)
		pool, self := wire.NewPool(wire.PoolConfig{Network: &c.Network, TLS: user.ClientTLS(), Identify: pki.Identify}), c.Machines[0].Config.Self()
		defer pool.Close()
		node := pool.At(self.Address, self.NodeID())

		ticket, err := api.GetTicket.Call(context.Background(), node, &api.TicketRequest{Request: make([]byte, api.RequestIDBytes), Site: new(uint32(0))})
		require.NoError(t, err)
		ticket.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1))
		_, err = api.FinishUpgrade.Call(t.Context(), node, &api.FinishUpgradeRequest{Ticket: ticket})
		require.ErrorIs(t, err, vault.Unavailable)
		require.ErrorContains(t, err, "upgrade the nodes before the clients")

		ticket.ProtoReflect().SetUnknown(nil)
		_, err = api.FinishUpgrade.Call(t.Context(), node, &api.FinishUpgradeRequest{Ticket: ticket})
		require.NoError(t, err)
	})
}

func TestR8_AReplacedSiteThatMissedAnUpgradeStillRetires(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west, id := slices.Clone(s.Site(0)), slices.Clone(s.Site(1)), s.Save("east", "records")
		s.Halt(s.Machines)
		upgraded := func(machines []*nodetest.Machine) []*nodetest.Machine {
			for _, m := range machines {
				m.KnownLevel = vault.KnownLevel + 1
			}
			return machines
		}
		s.StartAndSettle(upgraded(west))
		s.Start(upgraded(s.Reshape(s.WithNodes(&client.Reshaping{Lost: true, WholeSite: true}, 0, 0, len(east)))))
		s.Healthy()
		admin := s.Client("")
		_, err := admin.FinishUpgrade(t.Context())
		require.NoError(t, err)
		_, err = admin.Erase(t.Context(), id)
		require.NoError(t, err)

		s.Start(east)
		for _, m := range east {
			assert.NoError(t, <-m.Process.Ended)
			file, err := m.Disk.Open("/data/keys/slots")
			require.NoError(t, err)
			slots, err := io.ReadAll(file)
			require.NoError(t, errors.Join(err, file.Close()))
			assert.False(t, bytes.Contains(slots, id[:]), "it keeps a shard of the erased key")
		}
	})
}
