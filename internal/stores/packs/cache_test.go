package packs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

func TestCacheIsBounded(t *testing.T) {
	var c cache
	chunk := make([]byte, 1<<20)
	for i := range uint64(1000) {
		id := vault.NewPackID(0, 1, i%300)
		c.note(id, refset.Slots{1})
		c.keep(id, map[uint16][]byte{0: chunk})
	}
	require.InDelta(t, cacheBytes>>20, c.packs.Len(), 2)
	require.LessOrEqual(t, c.bytes, int64(cacheBytes))
}
