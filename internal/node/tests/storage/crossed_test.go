//go:build unix

package storage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestABackupRestoresFromDifferentCellsThatRestartAtEachSite(t *testing.T) {
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		n := &nodetest.Nightly{Steered: s, Folder: nodetest.Archive{Files: 0, FileBytes: 600 << 10}}
		n.Spread("server")
		id := n.MustBackUp("server").ID
		own, other := int(id.Cell())*config.MinCellNodes, int(1-id.Cell())*config.MinCellNodes
		s.Halt(s.Machines)
		s.Boot(slices.Concat(s.Site(1)[own:][:config.MinCellNodes], s.Site(0)[other:][:config.MinCellNodes]))
		time.Sleep(time.Minute)
		require.Contains(t, status(s).Advice.Works, "Every backup can be restored.")
		require.ErrorIs(t, s.ReadAt("west", id), client.Unavailable, "a restore that is tied to a site read the other")
		require.NoError(t, s.ReadAt("", id))
	})
}

func TestStatusSaysThatDifferentCellsAtEachSiteNeedTheLink(t *testing.T) {
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		n := &nodetest.Nightly{Steered: s, Folder: nodetest.Archive{Files: 0, FileBytes: 600 << 10}}
		n.Spread("server")
		id := n.MustBackUp("server").ID
		east, west := s.Site(0)[:config.MinCellNodes], s.Site(1)[config.MinCellNodes:]
		nodetest.Split(s.Site(0), s.Site(1))
		s.Halt(slices.Concat(s.Site(0)[config.MinCellNodes:], s.Site(1)[:config.MinCellNodes]))
		time.Sleep(time.Minute)
		advice := status(s).Advice
		require.Contains(t, advice.Works, "cannot be restored while the link is down")
		require.Contains(t, advice.Steps, "Mend the link between the sites.")
		require.ErrorIs(t, s.ReadAt("", id), client.Unavailable)

		nodetest.Join(east, west)
		time.Sleep(time.Minute)
		advice = status(s).Advice
		require.Contains(t, advice.Works, "Every backup can be restored.")
		require.NotContains(t, advice.Steps, "Mend the link between the sites.")
		require.NoError(t, s.ReadAt("", id))
	})
}

func TestABackupRestoresWithItsKeyAtOneSiteAndItsChunksAtTheOther(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := s.SaveVictim("first").ID
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.FromSite(0) && h.Method == "keys.fetch" || h.FromSite(1) && h.Method == "shard.get" {
				return vault.Errorf(vault.Unavailable, "its disk does not answer")
			}
			return h.Send()
		})
		s.RestoresVictim("", id)
	})
}
