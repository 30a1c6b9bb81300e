package olddisks_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// East's marks show that it lacks a backup. Only those of west, which is down when the word is given, show the erasure too.
func TestR18_ALateCopyOfAcceptOldCoversNoLossThatHasShownSince(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, east, erased := t.Context(), s.Site(0), s.Save("east", "records")
		old := &nodetest.ErasedSince{Cluster: s.Cluster, Images: s.TakeImages()}
		s.Healthy()
		s.Save("east", "records")
		marked := s.CopyDisks(east)
		_, err := s.Client("").Erase(ctx, erased)
		require.NoError(t, err)
		s.Halt(s.Site(1))
		s.PutBack(east, marked)
		old.PutBack(s.Machines)
		s.BootAndSettle(east)

		admin, done := nodetest.Office{T: t, Cluster: s.Cluster, Ctx: ctx}.ByHand(vault.Identity{Name: "admin", Roles: vault.RoleAdmin})
		defer done()
		look, err := api.AcceptOld.Call(ctx, admin.Route, &api.AcceptOldRequest{Reason: "tape", Look: true})
		require.NoError(t, err)
		word := &api.AcceptOldRequest{Reason: "tape", Marks: look.Marks}
		taken, err := api.AcceptOld.Call(ctx, admin.Route, word)
		require.NoError(t, err)
		require.EqualValues(t, 1, taken.Forgotten)

		s.BootAndSettle(s.Site(1))
		_, err = api.AcceptOld.Call(ctx, admin.Route, word)
		require.ErrorIs(t, err, vault.Stale)
		require.ErrorIs(t, s.ReadAt("", erased), client.Unavailable)
		_, err = s.Client("").AcceptOld(ctx, "east", "that too")
		require.NoError(t, err)
		s.Healthy()
	})
}

func TestR16_AcceptOldReachesACellThatTheClientsConfigLacks(t *testing.T) {
	t.Parallel()
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		ctx, first := t.Context(), "a"
		for c.Secrets.Map.CellFor(first) != 0 {
			first += "a"
		}
		c.SetPolicy(1000*time.Hour, 0) // the config's map is not the latest
		rollBack := c.Snapshot(c.Site(0))
		c.Save("east", first)
		c.Save("east", c.Source)
		time.Sleep(nodetest.SettleTime)
		rollBack()
		c.Halt(c.Site(1))
		c.BootAndSettle(c.Site(0))

		m := c.Secrets.Map.CloneVT()
		m.Cells, m.Nodes = m.Cells[:1], slices.DeleteFunc(m.Nodes, func(n *site.Node) bool { return n.Cell > 0 })
		c.Secrets.Map = m
		forgotten, err := c.Client("").AcceptOld(ctx, "east", "west is destroyed")
		require.NoError(t, err)
		require.EqualValues(t, 2, forgotten)
	})
}
