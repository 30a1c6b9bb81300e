package packs_test

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestTheLargestPutBecomesOnePack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 2)
		stored := c.Store(0, 128, api.MaxBatchBytes/128)
		require.Len(t, refset.Of(stored.Refs...), 1)
		c.MustRead(packstest.West, stored)
	})
}

func TestSlowDisksGetSmallerPacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		c.Nodes[0].BePatient()
		require.Len(t, refset.Of(c.Store(0, 128, api.MaxBatchBytes/128).Refs...), 2)
	})
}

func TestChunksFromManyCellsStayRightUntilTheyAreReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 2)
		var all packstest.Stored
		for range 6 {
			one := c.Store(0, 16, 64<<10)
			all.Chunks, all.Refs = append(all.Chunks, one.Chunks...), append(all.Refs, one.Refs...)
		}
		read := func(memory *packs.ReadMemory, from int) [][]byte {
			sealed, err := c.Nodes[0].ReadInto(t.Context(), memory, all.Refs[from:], packs.Backup, nil)
			require.NoError(t, err)
			return sealed
		}
		held := read(new(packs.ReadMemory), 0)
		for from := range 5 {
			other := new(packs.ReadMemory)
			read(other, 1+from)
			other.Release()
		}
		for i, chunk := range all.Chunks {
			require.True(t, bytes.Equal(chunk.Sealed, held[i]))
		}
	})
}
