package catalog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestTheHeadIsFoundAmongAnyNumberOfBackups(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, headScanKeys - 1, headScanKeys, headScanKeys + 1, 20 * headScanKeys} {
		for _, orders := range []uint64{1, 3, 1 << 50} {
			m := &machine{Writer: new(rsm.Mem), meta: meta{order: 1 << 51}}
			m.Set(sourceTable.key().name("b").u64(1), present)
			var newest string
			for range count {
				position := key(nil).u64(1 + random.Uint64N(orders)).id(vault.NewBackupID(0, 0, 1, random.Uint64()))
				m.Set(append(sourceTable.key().name("a"), position...), present)
				newest = max(newest, string(position))
			}
			m.findHead("a")
			require.Equal(t, newest, string(headOf(m, "a")), "%d backups in %d orders", count, orders)
		}
	}
}
