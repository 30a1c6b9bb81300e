package sweep

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func configOf(chunkSize uint32) *client.Config {
	return &client.Config{Map: &site.Map{Settings: &site.Settings{ChunkSize: chunkSize}}}
}

func (s *Store) bytesOf(t *testing.T, stream int) []byte {
	all, err := io.ReadAll(&records{store: s, stream: stream})
	require.NoError(t, err)
	return all
}

func TestAStoreHasAsManyDifferentChunksAsItSays(t *testing.T) {
	for _, size := range []int{1 << 10, 64 << 10} {
		config := configOf(uint32(size))
		store, err := NewStore(config, 200, 20)
		require.NoError(t, err)
		cutter, err := chunk.NewCodec(config.DedupSecret).NewCutter(size)
		require.NoError(t, err)
		chunks := map[string]bool{}
		for stream := range store.streams {
			for rest := store.bytesOf(t, stream); len(rest) > 0; {
				cut := cutter.Next(rest)
				require.Positive(t, cut)
				chunks[string(rest[:cut])], rest = true, rest[cut:]
			}
		}
		require.Len(t, chunks, 200)
	}
}

func TestAPieceIsOfTheStreamsThatItShouldBe(t *testing.T) {
	store, err := NewStore(configOf(1<<10), 300, 10)
	require.NoError(t, err)
	for seed := range uint64(20) {
		doomed := seed%2 == 0
		piece, holders := store.piece(rand.New(rand.NewPCG(seed, 0)), doomed), []bool{}
		for stream := range store.streams {
			if bytes.Contains(store.bytesOf(t, stream), piece) {
				holders = append(holders, isDoomed(stream))
			}
		}
		require.Equal(t, []bool{doomed}, holders)
	}
}

func TestARestoreMustHaveEveryByteAndNoMore(t *testing.T) {
	want := []byte("some records")
	check := func(got []byte) error {
		same := &comparer{want: bytes.NewReader(want)}
		for part := range slices.Chunk(got, 5) {
			if _, err := same.Write(part); err != nil {
				return err
			}
		}
		return same.finish()
	}
	require.NoError(t, check(want))
	for _, wrong := range []string{"", "some record", "some records!", "some recorts"} {
		require.ErrorIs(t, check([]byte(wrong)), errDiffers, wrong)
	}
}

func TestAStoreIsWholeTensOfStreams(t *testing.T) {
	for _, shape := range [][2]int{{-100, 10}, {150, 10}, {100, 0}, {30, 3}, {1 << 30, 4}} {
		_, err := NewStore(configOf(1<<10), shape[0], shape[1])
		require.ErrorIs(t, err, vault.Invalid, shape)
	}
}
