package index

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func numberedChunk(n int) (id vault.ChunkID) {
	binary.BigEndian.PutUint64(id[len(id)-8:], uint64(n))
	return id
}

func TestAGenerationAnswersAsAMapDoesUntilItIsFull(t *testing.T) {
	g, model, random := newGeneration(0), map[vault.ChunkID]known{}, rand.New(rand.NewPCG(1, 2))
	draw := func() vault.ChunkID { return numberedChunk(random.IntN(2 * (g.size() + 1))) }
	for step := 0; g.size() < generationChunks; step++ {
		id, k := draw(), known{winningSlots: uint16(step)}
		g.put(id, k)
		model[id] = k
		if step%4 == 0 {
			id = draw()
			g.drop(id)
			delete(model, id)
		}
	}
	for n := range 2 * generationChunks {
		want, wanted := model[numberedChunk(n)]
		if got, found := g.get(numberedChunk(n)); got != want || found != wanted {
			require.Failf(t, "it differs", "chunk %d: %v %v, not %v %v", n, got, found, want, wanted)
		}
	}
}

// Each of a group's chunks is looked up, offered and recorded.
func BenchmarkAHubsMemory(b *testing.B) {
	const chunks = 4096
	o, next := newOffers(), 0
	ids, pairs := make([]byte, 0, chunks*idBytes), make([]byte, 0, chunks*pairBytes)
	for b.Loop() {
		ids, pairs = ids[:0], pairs[:0]
		for slot := range uint16(chunks) {
			id := numberedChunk(next + int(slot))
			ids = append(ids, id[:]...)
			pairs = vault.Ref{Pack: vault.NewPackID(0, 1, 1), Slot: slot}.Append(append(pairs, id[:]...))
		}
		next += chunks
		got, _ := o.lookUp(ids)
		for i := range chunks {
			got.set(i, sure, vault.Ref{}, 0)
		}
		o.note(ids, got)
		o.unknown(opAdd, pairs)
		o.record(recordsOf(opAdd, pairs, o.offer(opAdd, pairs)))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(next), "ns/chunk")
}
