package repair_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// Each of the two nodes sees only its own disk, and has to hear from the other which packs have no parity left.
func TestPacksThatTwoSwappedDisksBothHeldAreRepairedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		both := 0
		for range 60 {
			if holders := c.Holders(0, c.Store(0, 2, 100)); slices.Contains(holders, 3) && slices.Contains(holders, 4) {
				both++
			}
		}
		for _, n := range c.Nodes {
			n.Delay.Store(int64(100 * time.Millisecond))
		}
		c.Wipe(3, 4)
		synctest.Wait()
		gone := c.Nodes[3].Repair.Urgencies()
		require.Equal(t, slices.Repeat([]int{2}, both), gone[:both])
		require.Equal(t, slices.Repeat([]int{1}, len(gone)-both), gone[both:])
	})
}
