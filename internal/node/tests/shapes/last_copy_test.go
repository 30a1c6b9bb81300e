//go:build unix

package shapes_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// withNodes adds that many new nodes of a cell to a change.
func withNodes(s *nodetest.Steered, change *client.Reshaping, at vault.Site, cell uint32, count int) *client.Reshaping {
	for range count {
		id := uint32(s.Secrets.Map.NextNode()) + uint32(len(change.Add))
		name := fmt.Sprint("new-", id)
		change.Add = append(change.Add, &site.Node{Id: id, Name: name, Site: uint32(at), Cell: cell, Address: name + ":1"})
	}
	return change
}

// reshape makes a change, and returns machines for its new nodes, which do not run yet.
func reshape(s *nodetest.Steered, change *client.Reshaping) (added []*nodetest.Machine) {
	var err error
	s.Secrets.Map, err = s.Client("").Reshape(s.T.Context(), change)
	require.NoError(s.T, err)
	for _, n := range change.Add {
		cfg, err := s.Secrets.Node(n.NodeID(), "/data")
		require.NoError(s.T, err)
		cfg.StateDir = nodetest.StateDir
		added = append(added, &nodetest.Machine{Config: cfg, Disk: disktest.New()})
	}
	s.Machines = append(s.Machines, added...)
	return added
}

func requireWestStays(s *nodetest.Steered) {
	for _, wholeSite := range []bool{true, false} {
		_, err := s.Client("east").Reshape(s.T.Context(), withNodes(s, &client.Reshaping{Lost: true, WholeSite: wholeSite}, 1, 0, config.MinCellNodes))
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
					swapData(s, hit, nil)
					s.Boot(hit)
				}
				time.Sleep(nodetest.SettleTime)
				requireWestStays(s)

				reshape(s, withNodes(s, &client.Reshaping{Lost: true, WholeSite: true, AcceptLoss: true}, 1, 0, config.MinCellNodes))
				requireAudited(s, "accept-loss", "cell 0 at east")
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
		reshape(s, withNodes(s, &client.Reshaping{Lost: true, WholeSite: true}, 1, 0, config.MinCellNodes))
	})
}
