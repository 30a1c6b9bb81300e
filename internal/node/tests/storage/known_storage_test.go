//go:build unix

package storage_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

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
