//go:build unix

package shapes_test

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// addCell returns the machines of a second cell, which do not run yet.
func addCell(s *nodetest.Steered) (east, west []*nodetest.Machine) {
	added := s.Reshape(s.WithNodes(s.WithNodes(new(client.Reshaping), 0, 1, config.MinCellNodes), 1, 1, config.MinCellNodes))
	return added[:config.MinCellNodes], added[config.MinCellNodes:]
}

func TestR8_ASiteThatIsLostWhileACellIsAddedCanBeReplaced(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id, east := s.Save("east", "records"), s.Site(0)
		_, west := addCell(s)
		s.BootAndSettle(west)
		s.Halt(east)
		time.Sleep(nodetest.SettleTime)
		change := s.WithNodes(&client.Reshaping{Lost: true, WholeSite: true}, 0, 0, config.MinCellNodes)
		s.Boot(s.Reshape(s.WithNodes(change, 0, 1, config.MinCellNodes)))
		s.Healthy()
		require.NoError(t, s.ReadAt("east", id))
	})
}

// The first cell restarts meanwhile, and so runs no job that waits for word from every cell.
func TestNodesOfANewCellThatNeverRanCanBeReplaced(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		first := slices.Clone(s.Machines)
		east, west := addCell(s)
		s.Halt(first)
		s.BootAndSettle(slices.Concat(first, east[1:], west[1:]))
		for _, dead := range []*nodetest.Machine{east[0], west[0]} {
			s.Boot(s.Reshape(s.WithNodes(&client.Reshaping{Drain: []uint32{uint32(dead.Config.ID)}}, dead.Config.Self().SiteID(), 1, 1)))
		}
		s.Healthy()
		_, err := s.Client("").GC(t.Context())
		require.NoError(t, err)
	})
}

func TestACellThatWaitsForAHostFailsNoCommandAndPutsNoDataAtRisk(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west := addCell(s)
		s.BootAndSettle(slices.Concat(east[1:], west))
		for range 30 { // each client starts at a cell of its own choice
			_, err := s.Client("").Shape(t.Context())
			require.NoError(t, err)
		}
		status, err := s.Client("").Status(t.Context())
		require.NoError(t, err)
		require.False(t, status.Healthy)
		require.True(t, status.Writable)
		require.False(t, status.Advice.AtRisk, status.Advice.Risk)
	})
}

func TestAConfigLearnsOfNodesThatReplaceItsOwn(t *testing.T) {
	configLearnsAfter(t, func(user *client.Client) error { _, err := user.Shape(context.Background()); return err })
}

func TestAConfigLearnsOfThemThoughNoReplyNamesTheMap(t *testing.T) {
	configLearnsAfter(t, func(user *client.Client) error { _, err := user.QuickStatus(context.Background()); return err })
}

func configLearnsAfter(t *testing.T, work func(*client.Client) error) {
	t.Parallel()
	path := t.TempDir() + "/client.json"
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		cfg, err := s.Secrets.Client(vault.Identity{Name: "tester", Roles: vault.AnyUser, Source: vault.AnySource})
		require.NoError(t, err)
		require.NoError(t, cfg.Save(path))
		withoutCache := func() *client.Client {
			cfg, err := config.LoadClient(path)
			require.NoError(t, err)
			made, err := client.New(cfg, client.Options{Cache: client.NoCache{}, Network: &s.Network})
			require.NoError(t, err)
			s.Clients = append(s.Clients, made)
			return made
		}
		id, east, west := s.Save("east", "records"), s.Site(0), s.Site(1)
		s.Halt(east)
		time.Sleep(nodetest.SettleTime)
		s.Boot(s.Reshape(s.WithNodes(&client.Reshaping{Lost: true, WholeSite: true}, 0, 0, config.MinCellNodes)))
		s.Healthy()
		user := withoutCache()
		require.NoError(t, work(user))
		_, err = user.RenewIfDue(t.Context(), path)
		require.NoError(t, err)

		s.Halt(west)
		require.NoError(t, withoutCache().WriteTar(t.Context(), io.Discard, id, client.ReadOptions{}, nil))
	})
}

func TestACellThatWaitsForAHostHoldsUpNoAuditCaseOrPreview(t *testing.T) {
	for name, running := range map[string]func(east, west []*nodetest.Machine) []*nodetest.Machine{
		"none runs":      func(_, _ []*nodetest.Machine) []*nodetest.Machine { return nil },
		"one is missing": func(east, west []*nodetest.Machine) []*nodetest.Machine { return slices.Concat(east[1:], west) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, id := t.Context(), s.Save("east", "records")
				s.BootAndSettle(running(addCell(s)))
				admin := s.Client("")
				opened, err := admin.OpenCase(ctx, "DSR", []string{"data"}, []string{"*"}, time.Time{})
				require.NoError(t, err)
				found := nodetest.Collect(t, admin.SearchCase(ctx, opened))
				require.Len(t, found, 1)
				require.Equal(t, id, found[0].Backup.ID)
				events := nodetest.Collect(t, admin.Audit(ctx))
				require.True(t, slices.ContainsFunc(events, func(e *client.AuditEvent) bool { return e.Action == "case open" }))
				ends, err := admin.VerifyAudit(ctx, nil)
				require.NoError(t, err)
				require.Len(t, ends, vault.Sites)
				set, err := admin.Policies(ctx)
				require.NoError(t, err)
				nodetest.Collect(t, admin.PreviewPolicies(ctx, set))
				_, err = admin.Erase(ctx, id)
				require.NoError(t, err)
				require.NoError(t, admin.CloseCase(ctx, opened))

				_, err = admin.VerifyAudit(ctx, []client.AuditTrail{{Site: "west", Cell: 1, Entries: 1}})
				require.ErrorIs(t, err, client.Unavailable, "a trail that was seen before is not passed over")
			})
		})
	}
}

func TestAConfigLearnsOfACell0WhoseOldHostsAreSilent(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/client.json"
	nodetest.WithSteeredMap(t, 2, func(m *site.Map) { m.Settings.CatalogCells = 2 }, func(t *testing.T, s *nodetest.Steered) {
		cfg, err := s.Secrets.Client(vault.Identity{Name: "tester", Roles: vault.AnyUser, Source: vault.AnySource})
		require.NoError(t, err)
		require.NoError(t, cfg.Save(path))
		for _, m := range s.Machines[:config.MinCellNodes] {
			defer m.Process.Mute()()
		}
		time.Sleep(nodetest.SettleTime)
		s.Boot(s.Reshape(s.WithNodes(&client.Reshaping{Lost: true}, 0, 0, config.MinCellNodes)))
		s.Healthy()
		user, err := client.New(cfg, client.Options{Site: "east", Cache: client.NoCache{}, Network: &s.Network})
		require.NoError(t, err)
		defer user.Close()
		_, err = user.QuickStatus(t.Context())
		require.NoError(t, err)
		_, err = user.RenewIfDue(t.Context(), path)
		require.NoError(t, err)
		kept, err := config.LoadClient(path)
		require.NoError(t, err)
		require.Nil(t, kept.Map.Node(s.Machines[0].Config.ID))
	})
}
