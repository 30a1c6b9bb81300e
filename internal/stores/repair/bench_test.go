package repair_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// BenchmarkCompact takes a tenth out of every pack of 256 MiB, at one site.
func BenchmarkCompact(b *testing.B) {
	b.SetBytes(256 << 20)
	for range b.N {
		b.StopTimer()
		c := packstest.OnDisk(b)
		c.Reclaim(slices.DeleteFunc(c.Fill(64, 128, 32<<10), func(ref vault.Ref) bool { return ref.Slot%10 == 0 })...)
		b.StartTimer()
		require.NoError(b, c.Nodes[0].Repair.Compact(b.Context()))
	}
}
