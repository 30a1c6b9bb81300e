package lsm

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

func intentKey(n int) []byte { return fmt.Appendf(nil, "ci%08d", n) }

func TestScansOfAWholeTableMatchAModelAtAnySize(t *testing.T) {
	store, err := Open(config(vfs.NewMem()))
	require.NoError(t, err)
	const largest = 2 * smallTableBytes / itemBytes
	model, from, to := new(rsm.Mem), []byte("ci"), []byte("cj")
	for round, size := range []int{10, largest, 5, 0, 7} {
		save(t, store, func(w rsm.Writer) {
			for _, writer := range []rsm.Writer{w, model} {
				for n := range largest {
					if n < size {
						writer.Set(intentKey(n), fmt.Append(nil, round))
					} else {
						writer.Delete(intentKey(n))
					}
				}
			}
		})
		version := store.Acquire()
		require.NoError(t, version.Each(from, to, func(_, _ []byte) bool { return false }))
		for range 2 {
			require.Equal(t, pairs(model, from, to), pairs(version, from, to))
		}
		version.Release()
	}
	require.NoError(t, store.Close())
}

// BenchmarkScanOfAnEmptiedTable has 20 flushes that each found 2,000 keys under way, all deleted since.
func BenchmarkScanOfAnEmptiedTable(b *testing.B) {
	const flushes, underWay = 20, 2000
	store, err := Open(config(vfs.NewMem()))
	require.NoError(b, err)
	for flush := 1; flush <= flushes+1; flush++ {
		save(b, store, func(w rsm.Writer) {
			for n := range underWay {
				w.Delete(intentKey((flush-1)*underWay + n))
				if flush <= flushes {
					w.Set(intentKey(flush*underWay+n), []byte("open"))
				}
			}
		})
	}
	version := store.Acquire()
	for b.Loop() {
		require.Empty(b, pairs(version, []byte("ci"), []byte("cj")))
	}
	version.Release()
	require.NoError(b, store.Close())
}
