//go:build unix

package node_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// addCell returns the machines of a second cell, which do not run yet.
func (s *steered) addCell() (east, west []*machine) {
	added := s.reshape(s.withNodes(s.withNodes(new(client.Reshaping), 0, 1, config.MinCellNodes), 1, 1, config.MinCellNodes))
	return added[:config.MinCellNodes], added[config.MinCellNodes:]
}

func TestR8_ASiteThatIsLostWhileACellIsAddedCanBeReplaced(t *testing.T) {
	t.Parallel()
	withSteered(t, 1, func(t *testing.T, s *steered) {
		id, east := s.save("east", "records"), s.site(0)
		_, west := s.addCell()
		s.bootAndSettle(west)
		s.halt(east)
		time.Sleep(settleTime)
		change := s.withNodes(&client.Reshaping{Lost: true, WholeSite: true}, 0, 0, config.MinCellNodes)
		s.boot(s.reshape(s.withNodes(change, 0, 1, config.MinCellNodes)))
		s.healthy()
		require.NoError(t, s.readAt("east", id))
	})
}

// The first cell restarts meanwhile, and so runs no job that waits for word from every cell.
func TestNodesOfANewCellThatNeverRanCanBeReplaced(t *testing.T) {
	t.Parallel()
	withSteered(t, 1, func(t *testing.T, s *steered) {
		first := slices.Clone(s.machines)
		east, west := s.addCell()
		s.halt(first)
		s.bootAndSettle(slices.Concat(first, east[1:], west[1:]))
		for _, dead := range []*machine{east[0], west[0]} {
			s.boot(s.reshape(s.withNodes(&client.Reshaping{Drain: []uint32{uint32(dead.config.ID)}}, dead.config.Self().SiteID(), 1, 1)))
		}
		s.healthy()
		_, err := s.client("").GC(t.Context())
		require.NoError(t, err)
	})
}

func TestACellThatWaitsForAHostFailsNoCommandAndPutsNoDataAtRisk(t *testing.T) {
	t.Parallel()
	withSteered(t, 1, func(t *testing.T, s *steered) {
		east, west := s.addCell()
		s.bootAndSettle(slices.Concat(east[1:], west))
		for range 30 { // each client starts at a cell of its own choice
			_, err := s.client("").Shape(t.Context())
			require.NoError(t, err)
		}
		status, err := s.client("").Status(t.Context())
		require.NoError(t, err)
		require.False(t, status.Healthy)
		require.True(t, status.Writable)
		require.False(t, status.Advice.AtRisk, status.Advice.Risk)
	})
}

func TestAConfigLearnsOfNodesThatReplaceItsOwn(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/client.json"
	withSteered(t, 1, func(t *testing.T, s *steered) {
		cfg, err := s.secrets.Client(vault.Identity{Name: "tester", Roles: vault.AnyUser, Source: vault.AnySource})
		require.NoError(t, err)
		require.NoError(t, cfg.Save(path))
		withoutCache := func() *client.Client {
			cfg, err := config.LoadClient(path)
			require.NoError(t, err)
			made, err := client.New(cfg, client.Options{Cache: client.NoCache{}, Network: &s.network})
			require.NoError(t, err)
			s.clients = append(s.clients, made)
			return made
		}
		id, east, west := s.save("east", "records"), s.site(0), s.site(1)
		s.halt(east)
		time.Sleep(settleTime)
		s.boot(s.reshape(s.withNodes(&client.Reshaping{Lost: true, WholeSite: true}, 0, 0, config.MinCellNodes)))
		s.healthy()
		user := withoutCache()
		_, err = user.Shape(t.Context())
		require.NoError(t, err)
		_, err = user.RenewIfDue(t.Context(), path)
		require.NoError(t, err)

		s.halt(west)
		require.NoError(t, withoutCache().WriteTar(t.Context(), io.Discard, id, client.ReadOptions{}, nil))
	})
}
