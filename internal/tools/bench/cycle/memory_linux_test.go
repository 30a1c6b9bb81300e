package cycle

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/disktest"
)

var scarceSlots = flag.Uint64("slots", 1_400_000_000, "how many slots BenchmarkBeyondMemory has")

// BenchmarkBeyondMemory cleans up one cell with 16 MiB of page cache, which counts towards its peak.
// Build it with CGO_ENABLED=0, as the program is, and set GOMEMLIMIT.
func BenchmarkBeyondMemory(b *testing.B) {
	result, err := Run(b.Context(), Options{Slots: *scarceSlots, Cells: 1, Seed: 1, Dir: b.TempDir(), disk: disktest.NewScarce(16 << 20)})
	require.NoError(b, err)
	fmt.Printf("\n  %d packs in %d MiB\n", result.Packs, result.StateBytes>>20)
	for _, timing := range []Timing{result.Cold, result.Warm} {
		fmt.Printf("  a cycle took %.0f s and %d MiB\n", timing.Seconds, timing.Memory>>20)
	}
}
