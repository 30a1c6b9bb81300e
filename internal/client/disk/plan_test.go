package disk

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// model is a disk that reports each byte by itself, and a Saver whose chunks are their own keys.
type model struct {
	Reader
	data   []byte
	dirty  []bool
	saved  []tree.Extent
	missed bool
}

func bytesOf(x tree.Extent) []byte {
	if x.IsHole() {
		return make([]byte, x.Length)
	}
	return x.Key[:x.Length]
}

func (m *model) Size() int64                { return int64(len(m.data)) }
func (m *model) Hole(length int64)          { m.Keep(tree.Extent{Length: length}) }
func (m *model) Zeros(_, length int64)      { m.Hole(length) }
func (m *model) ProvesZeros() bool          { return false }
func (m *model) Keep(x tree.Extent)         { m.saved = append(m.saved, x) }
func (m *model) CanKeep(x tree.Extent) bool { return x.Key[0] != 1 }

func (m *model) Extents(offset int64) ([]Extent, error) {
	return []Extent{{Length: 1, Zero: m.data[offset] == 0 && offset%100 < 90, Clean: !m.dirty[offset]}}, nil
}

func (m *model) Read(offset, length int64) {
	for rest := m.data[offset:][:length]; len(rest) > 0; {
		var x tree.Extent
		x.Size = uint32(copy(x.Key[:], rest))
		x.Length, rest = int64(x.Size), rest[x.Size:]
		m.Keep(x)
	}
}

func (m *model) Check(offset int64, old tree.Extent) {
	m.missed = m.missed || !bytes.HasPrefix(m.data[offset:], bytesOf(old))
}

func TestR28_APlanEqualsTheDiskAndFindsAHiddenWriteInThirtyNights(t *testing.T) {
	const size = 200 << 10
	random, m := rand.New(rand.NewPCG(38, 3)), &model{data: make([]byte, size), dirty: make([]bool, size)}
	require.NoError(t, PlanWhole(m, m))
	var round source.Round
	staleNights, found := 0, 0
	for night := range 400 {
		for range 20 {
			start, value := random.IntN(size), byte(random.IntN(3))
			for i := start; i < min(start+1+night, size); i++ {
				m.data[i], m.dirty[i] = value, true
			}
		}
		if night%40 == 0 {
			m.data[random.IntN(size)] = 9
		}
		parent := m.saved
		m.saved, round = nil, source.NextRound(round.End(), 0)
		require.NoError(t, Plan(m, func(yield func(tree.Extent, error) bool) {
			for _, x := range parent {
				yield(x, nil)
			}
		}, round, m))
		if m.missed {
			m.saved, m.missed, found = nil, false, found+1
			require.NoError(t, PlanWhole(m, m))
		}
		clear(m.dirty)
		var restored []byte
		for _, x := range m.saved {
			restored = append(restored, bytesOf(x)...)
		}
		if !bytes.Equal(m.data, restored) {
			require.Less(t, night%40, 29)
			staleNights++
		}
	}
	require.Positive(t, staleNights)
	require.InDelta(t, 8, found, 2, "some of the ten are overwritten first")
}
