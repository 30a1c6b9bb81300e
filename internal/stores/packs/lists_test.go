package packs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/kv"
	"github.com/lockvault/lockvault/internal/log/packdir"
)

func TestR3_EveryCellOfTheSiteHearsOfALossAndOfItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		hit, spared := c.store(0, 4, 100), c.store(0, 4, 100)
		requireListed := func(s stored, want bool) {
			t.Helper()
			time.Sleep(100 * time.Millisecond)
			for _, n := range c.nodes {
				n.log.View(func(r kv.Reader) {
					require.Equal(t, want && n.self.Site == 0, packdir.ReachesLoss(r, refset.Of(s.refs[1]).Encode()), n.self.Name)
				})
			}
		}
		for _, mended := range []bool{false, true} {
			mark := &packdir.MarkSpoilt{Pack: hit.refs[1].Pack[:], Slots: refset.Slots(nil).With(hit.refs[1].Slot).Append(nil), Mended: mended}
			_, err := (&packdir.Command{MarkSpoilt: mark}).Propose(t.Context(), &c.nodes[0].log)
			require.NoError(t, err)
			requireListed(hit, !mended)
			requireListed(spared, false)
		}
	})
}
