//go:build unix

package storage_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_S7_ASearchByNameStopsAtALostKey(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		save := func(name string) client.BackupID {
			saved, err := s.Client("").Backup(t.Context(), client.Stream(name, strings.NewReader(name)), client.BackupOptions{Source: "wal"})
			require.NoError(t, err)
			return saved.ID
		}
		older, lost := save("segment-1"), save("segment-2")
		time.Sleep(time.Second)
		for _, m := range s.Machines {
			rig, _ := s.Rigs.Load(m)
			require.NoError(t, rig.(*nodetest.SteeringRig).Keys.Load().Drop([]client.BackupID{lost}))
		}
		s.Halt(s.Machines)
		s.Boot(s.Machines)
		awaitVerdict(s, health.DataLost)
		require.NoError(t, s.ReadAt("", older))
		_, err := s.Client("").Newest(t.Context(), client.NewestOptions{Source: "wal", Stream: "segment-1"})
		knowntest.Expect(t, err == nil, "a lost key holds up no other backup")
	})
}

func TestKnownBug_S15_CellsAreDownCrosswiseAndASurvivorRestarts(t *testing.T) {
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		n := &nodetest.Nightly{Steered: s, Folder: nodetest.Archive{Files: 0, FileBytes: 600 << 10}}
		n.Spread("server")
		id := n.MustBackUp("server").ID
		own, other := int(id.Cell())*config.MinCellNodes, int(1-id.Cell())*config.MinCellNodes
		s.Halt(s.Machines)
		s.Boot(slices.Concat(s.Site(1)[own:][:config.MinCellNodes], s.Site(0)[other:][:config.MinCellNodes]))
		time.Sleep(time.Minute)
		require.Contains(t, status(s).Advice.Works, "Some backups cannot be restored for now.")
		knowntest.Expect(t, s.ReadAt("", id) == nil, "restores go on from whichever site has the data")
	})
}

func TestKnownBug_S16_TwoNodesAreDownAtEachSite(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		const size = 12 << 20
		c := o.Cluster
		o.Save(nodetest.Noise(1, size), client.BackupOptions{Source: "first"})
		down := slices.Concat(c.Site(0)[6:], c.Site(1)[6:])
		c.CutPower(down, 100, rand.New(rand.NewPCG(1, 1)))
		time.Sleep(5 * time.Second)
		o.Save(nodetest.Noise(1, size), client.BackupOptions{Source: "second"})
		c.Start(down)
		time.Sleep(time.Minute)
		_, err := o.GC(o.Ctx)
		require.NoError(o, err)
		status, err := o.Status(o.Ctx)
		require.NoError(o, err)
		knowntest.Expect(o.T, status.Sites[0].DuplicateChunks == 0, "every chunk is kept once")
	})
}
