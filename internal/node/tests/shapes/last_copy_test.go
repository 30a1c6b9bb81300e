//go:build unix

package shapes_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func requireWestStays(s *nodetest.Steered) {
	for _, wholeSite := range []bool{true, false} {
		_, err := s.Client("east").Reshape(s.T.Context(), s.WithNodes(&client.Reshaping{Lost: true, WholeSite: wholeSite}, 1, 0, config.MinCellNodes))
		require.ErrorContains(s.T, err, "could drop the last copies")
	}
}

func TestR8_ASiteIsNotReplacedWhileTheOtherHasOnlyHeardOfABackup(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, west := s.Site(0), s.Site(1)
		rollBack := s.Snapshot(east)
		s.Save("west", "records")
		rollBack()
		s.Halt(west)
		s.Boot(west[:4]) // too few for a leader, and the others are only switched off
		s.BootAndSettle(east)
		require.Len(t, nodetest.Collect(t, s.Client("east").List(t.Context(), "")), 1)
		requireWestStays(s)

		s.Halt(west[:4])
		s.Halt(east)
		s.BootAndSettle(east)
		requireWestStays(s)
	})
}

func TestR8_ASiteIsNotReplacedWhileTheOtherLacksShards(t *testing.T) {
	t.Parallel()
	for name, emptied := range map[string]bool{"on nodes that are down": false, "on emptied disks": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				hit := s.Site(0)[:3]
				for source := "a"; len(source) < 30; source += "a" { // so that some pack has a shard on all three
					s.Save("east", source)
				}
				s.Halt(s.Site(1))
				if s.Halt(hit); emptied {
					s.SwapData(hit, nil)
					s.Boot(hit)
				}
				time.Sleep(nodetest.SettleTime)
				requireWestStays(s)

				s.Reshape(s.WithNodes(&client.Reshaping{Lost: true, WholeSite: true, AcceptLoss: true}, 1, 0, config.MinCellNodes))
				s.RequireAudited("accept-loss", "cell 0 at east")
			})
		})
	}
}

func TestR8_ASiteIsReplacedJustAfterTheOthersNodesHaveComeBack(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		hit := s.Site(0)[:3]
		for source := "a"; len(source) < 30; source += "a" { // so that some key has a shard on all three
			s.Save("east", source)
		}
		s.Halt(s.Site(1))
		s.Halt(hit)
		time.Sleep(nodetest.SettleTime)
		s.Boot(hit)
		admin := s.Client("east")
		s.Await("east's nodes are all up", func() bool {
			status, err := admin.Status(t.Context())
			return err == nil && status.Sites[0].NodesUp == config.MinCellNodes && len(status.Sites[0].NodesCatchingUp) == 0
		})
		s.Reshape(s.WithNodes(&client.Reshaping{Lost: true, WholeSite: true}, 1, 0, config.MinCellNodes))
	})
}
