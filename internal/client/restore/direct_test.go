//go:build linux

package restore_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// ragged returns a file of stretches, by turns data and holes, in chunks of any size.
func (g *gateways) ragged(path string, stretches ...int) (tree.Entry, []byte) {
	var content []byte
	w, sizes := tree.NewContentWriter(g.store), rand.New(rand.NewPCG(1, 2))
	for i, length := range stretches {
		if i%2 == 1 {
			content = append(content, make([]byte, length)...)
			require.NoError(g.t, w.Add(tree.Extent{Length: int64(length)}))
			continue
		}
		data := random(byte(i), length)
		for content = append(content, data...); len(data) > 0; {
			size := min(len(data), 1+sizes.IntN(100<<10))
			if sizes.IntN(300) == 0 {
				size = min(len(data), 3<<20) // more than a direct write's usual buffer
			}
			require.NoError(g.t, w.Add(tree.Extent{Pointer: g.store.Put(data[:size]), Length: int64(size)}))
			data = data[size:]
		}
	}
	e := tree.Entry{Path: path, Kind: tree.File, Mode: 0o444}
	var err error
	e.Content, e.Size, err = w.Finish()
	require.NoError(g.t, err)
	return stamped(e), content
}

func TestLargeFilesComeBackWithEveryByteAndHole(t *testing.T) {
	const long, hole = 36 << 20, 16 << 20
	for name, stretches := range map[string][]int{
		"whole blocks":        {long},
		"a ragged end":        {long + 1},
		"holes at both ends":  {0, hole, long, hole + 5},
		"holes within blocks": {long + 100, 7, 9, 4000, 5000, hole + 1, 3},
	} {
		// In simulated time no renewal of the lease comes before the last check, however slow the machine.
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := newGateways(t)
				e, want := g.ragged("big", stretches...)
				id, dest := g.save(e), t.TempDir()
				interrupt(t, g, id, dest)
				result, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
				require.NoError(t, err)
				require.GreaterOrEqual(t, result.ReusedBytes, uint64(long))

				dest, err = restoreTo(t, g.client(""), id, client.RestoreOptions{})
				require.NoError(t, err)
				got, err := os.ReadFile(filepath.Join(dest, "big"))
				require.NoError(t, err)
				require.True(t, bytes.Equal(want, got))
				info, err := os.Stat(filepath.Join(dest, "big"))
				require.NoError(t, err)
				require.True(t, e.ModTime.Equal(info.ModTime()))
				require.Less(t, info.Sys().(*syscall.Stat_t).Blocks*512, int64(long+hole/2))
			})
		})
	}
}
