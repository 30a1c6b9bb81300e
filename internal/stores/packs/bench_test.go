package packs

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// These use real disks and syncs, but neither Raft nor sockets.
func benchCluster(b *testing.B) *cluster {
	b.Helper()
	return newCluster(b, 1, func(n *testNode) { n.disk, n.dir = vfs.Default, b.TempDir() })
}

func (c *cluster) fill(packs, count, size int) (refs []vault.Ref) {
	for i := range packs {
		refs = append(refs, c.store(i%cellNodes, count, size).refs...)
	}
	return refs
}

func BenchmarkAppend(b *testing.B) {
	for name, shape := range map[string]struct{ count, size, perCore int }{"small": {8, 1 << 10, 32}, "large": {128, 32 << 10, 1}} {
		b.Run(name, func(b *testing.B) {
			c, chunks := benchCluster(b), randomChunks(shape.count, shape.size)
			var turn atomic.Int32
			b.SetBytes(int64(shape.count * shape.size))
			b.SetParallelism(shape.perCore)
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				for via := int(turn.Add(1)) % len(c.nodes); pb.Next(); {
					_, err := c.tryStore(via, chunks)
					assert.NoError(b, err)
				}
			})
			b.StopTimer()
		})
	}
}

func BenchmarkRead(b *testing.B) {
	for name, shape := range map[string]struct {
		packs, count, size, refs int
		scattered                bool
		priority                 Priority // a backup's reads skip the cache
	}{
		"large":       {32, 128, 32 << 10, 128, false, Backup},
		"fresh":       {256, 64, 1 << 10, 256, false, Backup},
		"aged":        {256, 64, 1 << 10, 256, true, Backup},
		"aged-cached": {256, 64, 1 << 10, 256, true, Restore},
		"root":        {256, 64, 1 << 10, 1, true, Backup},
	} {
		b.Run(name, func(b *testing.B) {
			c := benchCluster(b)
			refs := c.fill(shape.packs, shape.count, shape.size)
			if shape.scattered {
				rand.Shuffle(len(refs), func(i, j int) { refs[i], refs[j] = refs[j], refs[i] })
			}
			batches := slices.Collect(slices.Chunk(refs, shape.refs))
			b.SetBytes(int64(shape.refs * shape.size))
			b.SetParallelism(4)
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					_, err := c.nodes[rand.N(cellNodes)].Read(b.Context(), batches[rand.N(len(batches))], shape.priority)
					assert.NoError(b, err)
				}
			})
			b.StopTimer()
		})
	}
}

// BenchmarkCompact takes a tenth out of every pack of 256 MiB, at one site.
func BenchmarkCompact(b *testing.B) {
	b.SetBytes(256 << 20)
	for range b.N {
		b.StopTimer()
		c := benchCluster(b)
		c.reclaim(slices.DeleteFunc(c.fill(64, 128, 32<<10), func(ref vault.Ref) bool { return ref.Slot%10 == 0 })...)
		b.StartTimer()
		require.NoError(b, c.nodes[0].Compact(b.Context()))
	}
}
