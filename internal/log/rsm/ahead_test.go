package rsm

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

type countingReader struct {
	Reader
	lookups int
}

func (r *countingReader) Get(key []byte) []byte {
	r.lookups++
	return r.Reader.Get(key)
}

func TestReadingAheadGivesTheSameValuesAndSparesNeighboursTheirLookups(t *testing.T) {
	keyOf := func(i int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(i)) }
	var state Mem
	for i := 0; i < 40_000; i += 2 {
		state.Set(keyOf(i), keyOf(i+1))
	}
	for _, oneIn := range []int{1, 3, 100} {
		rng, counted := rand.New(rand.NewPCG(1, 1)), &countingReader{Reader: &state}
		var keys [][]byte
		for i := range 40_100 {
			if rng.IntN(oneIn) == 0 {
				keys = append(keys, keyOf(i))
			}
		}
		ahead, absent := ReadAhead(counted, keys), 0
		for _, key := range keys {
			require.Equal(t, state.Get(key), ahead.Get(key))
			if state.Get(key) == nil {
				absent++
			}
		}
		require.Equal(t, oneIn <= sparsestAhead, counted.lookups == absent, "one key in %d", oneIn)
	}
}
