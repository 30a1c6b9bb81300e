package packs_test

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func BenchmarkAppend(b *testing.B) {
	for name, shape := range map[string]struct{ count, size, perCore int }{"small": {8, 1 << 10, 32}, "large": {128, 32 << 10, 1}} {
		b.Run(name, func(b *testing.B) {
			c, chunks := packstest.OnDisk(b), packstest.RandomChunks(shape.count, shape.size)
			var turn atomic.Int32
			b.SetBytes(int64(shape.count * shape.size))
			b.SetParallelism(shape.perCore)
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				for via := int(turn.Add(1)) % len(c.Nodes); pb.Next(); {
					_, err := c.TryStore(via, chunks)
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
		priority                 packs.Priority // a backup's reads skip the cache
	}{
		"large":       {32, 128, 32 << 10, 128, false, packs.Backup},
		"fresh":       {256, 64, 1 << 10, 256, false, packs.Backup},
		"aged":        {256, 64, 1 << 10, 256, true, packs.Backup},
		"aged-cached": {256, 64, 1 << 10, 256, true, packs.Restore},
		"root":        {256, 64, 1 << 10, 1, true, packs.Backup},
	} {
		b.Run(name, func(b *testing.B) {
			c := packstest.OnDisk(b)
			refs := c.Fill(shape.packs, shape.count, shape.size)
			if shape.scattered {
				rand.Shuffle(len(refs), func(i, j int) { refs[i], refs[j] = refs[j], refs[i] })
			}
			batches := slices.Collect(slices.Chunk(refs, shape.refs))
			b.SetBytes(int64(shape.refs * shape.size))
			b.SetParallelism(4)
			b.ResetTimer()
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					_, err := c.Nodes[rand.N(packstest.CellNodes)].Read(b.Context(), batches[rand.N(len(batches))], shape.priority)
					assert.NoError(b, err)
				}
			})
			b.StopTimer()
		})
	}
}

// BenchmarkPollOfAnOldStore answers R19's question for a group whose backups use a few chunks of each of many packs.
func BenchmarkPollOfAnOldStore(b *testing.B) {
	const packCount, slots, used = 300, 1800, 5
	c, wanted := packstest.OnDisk(b), refset.Set{}
	for refs := range slices.Chunk(c.Fill(packCount, slots, 8), slots) {
		wanted.Merge(refset.Of(refs[rand.N(slots-used):][:used]...))
	}
	b.ReportAllocs()
	for b.Loop() {
		assert.Empty(b, c.Nodes[0].Unreadable(b.Context(), wanted))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(wanted)), "ns/pack")
}
