package repair_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestR3_EveryCellOfTheSiteHearsOfALossAndOfItsEnd(t *testing.T) {
	t.Run("with a catalog", func(t *testing.T) { testLossAndItsEnd(t, false) })
	t.Run("without", func(t *testing.T) { testLossAndItsEnd(t, true) })
}

func testLossAndItsEnd(t *testing.T, onlyPacks bool) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 2)
		hit, spared := c.Store(0, 4, 100), c.Store(0, 4, 100)
		synctest.Wait()
		*c.Net.Map.Cells[1] = site.Cell{Joining: onlyPacks, HoldsPacks: onlyPacks}
		requireListed := func(s packstest.Stored, want bool) {
			t.Helper()
			time.Sleep(100 * time.Millisecond)
			for _, n := range c.Nodes {
				n.Log.View(func(r rsm.Reader) {
					require.Equal(t, want && n.Peer.Self().Site == 0, packdir.ReachesLoss(r, refset.Of(s.Refs[1]).Encode()), n.Peer.Self().Name)
				})
			}
		}
		for _, mended := range []bool{false, true} {
			mark := &packdir.MarkSpoilt{Pack: hit.Refs[1].Pack[:], Slots: refset.Slots(nil).With(hit.Refs[1].Slot).Append(nil), Mended: mended}
			_, err := (&packdir.Command{MarkSpoilt: mark}).Propose(t.Context(), &c.Nodes[0].Log)
			require.NoError(t, err)
			requireListed(hit, !mended)
			requireListed(spared, false)
		}
	})
}

func TestAListOfManyPartsIsAnnouncedToItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 2)
		for _, n := range c.Nodes {
			n.Delay.Store(int64(100 * time.Millisecond))
		}
		parts := slices.Repeat(packdir.List_DUPLICATE.Listings(nil, 0, 1), 100)
		require.NoError(t, c.Nodes[0].Repair.Announce(t.Context(), parts))
	})
}
