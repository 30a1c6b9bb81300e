//go:build unix

package node_test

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
)

func TestKnownBug_S7_ASearchByNameStopsAtALostKey(t *testing.T) {
	withSteered(t, 1, func(t *testing.T, s *steered) {
		save := func(name string) client.BackupID {
			saved, err := s.client("").Backup(t.Context(), client.Stream(name, strings.NewReader(name)), client.BackupOptions{Source: "wal"})
			require.NoError(t, err)
			return saved.ID
		}
		older, lost := save("segment-1"), save("segment-2")
		time.Sleep(time.Second)
		for _, m := range s.machines {
			rig, _ := s.rigs.Load(m)
			require.NoError(t, rig.(*steeringRig).keys.Load().Drop([]client.BackupID{lost}))
		}
		s.halt(s.machines)
		s.boot(s.machines)
		s.awaitVerdict(health.DataLost)
		require.NoError(t, s.readAt("", older))
		_, err := s.client("").Newest(t.Context(), client.NewestOptions{Source: "wal", Stream: "segment-1"})
		knowntest.Expect(t, err == nil, "a lost key holds up no other backup")
	})
}

func TestKnownBug_S15_CellsAreDownCrosswiseAndASurvivorRestarts(t *testing.T) {
	withSteered(t, 2, func(t *testing.T, s *steered) {
		n := &nightly{steered: s, folder: archive{0, 600 << 10}}
		n.spread("server")
		id := n.mustBackUp("server").ID
		own, other := int(id.Cell())*config.MinCellNodes, int(1-id.Cell())*config.MinCellNodes
		s.halt(s.machines)
		s.boot(slices.Concat(s.site(1)[own:][:config.MinCellNodes], s.site(0)[other:][:config.MinCellNodes]))
		time.Sleep(time.Minute)
		require.Contains(t, s.status().Advice.Works, "Some backups cannot be restored for now.")
		knowntest.Expect(t, s.readAt("", id) == nil, "restores go on from whichever site has the data")
	})
}

func TestKnownBug_S16_TwoNodesAreDownAtEachSite(t *testing.T) {
	inOffice(t, func(o office) {
		const size = 12 << 20
		c := o.cluster
		o.save(noise(1, size), client.BackupOptions{Source: "first"})
		down := slices.Concat(c.site(0)[6:], c.site(1)[6:])
		c.cutPower(down, 100, rand.New(rand.NewPCG(1, 1)))
		time.Sleep(5 * time.Second)
		o.save(noise(1, size), client.BackupOptions{Source: "second"})
		c.start(down)
		time.Sleep(time.Minute)
		_, err := o.GC(o.ctx)
		require.NoError(o, err)
		status, err := o.Status(o.ctx)
		require.NoError(o, err)
		knowntest.Expect(o.T, status.Sites[0].DuplicateChunks == 0, "every chunk is kept once")
	})
}
