package repair_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestEachTrimLeavesTheBytesOfTheSlotsThatStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 100, 2000)
		for _, staying := range []int{99, 97, 60, 1} {
			live, bytes := s.Part(0, staying), 0
			c.Reclaim(live.Refs...)
			require.NoError(t, c.Nodes[3].Repair.Compact(t.Context()))
			for i, chunk := range s.Chunks {
				_, dropped := c.Index[0].Dropped.Load(chunk.ID)
				require.Equal(t, i >= staying, dropped)
				if i < staying {
					bytes += len(chunk.Sealed)
				}
			}
			require.EqualValues(t, bytes, c.Nodes[3].Record(s.Refs[0].Pack).Bytes)
			c.MustBeWhole(0, live)
		}
	})
}
