package realnight

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func bytesOf(t *testing.T, c content) []byte {
	data, err := io.ReadAll(io.NewSectionReader(c, 0, c.size()))
	require.NoError(t, err)
	return data
}

func TestTheWorkloadIsFrozen(t *testing.T) {
	sum, total := sha256.New(), int64(0)
	for _, m := range newMachines(1, 1) {
		for _, f := range m.files {
			total += f.size()
		}
	}
	require.GreaterOrEqual(t, total, int64(16<<30))
	for _, m := range newMachines(1, 0.003) {
		for _, f := range m.next(1, 2).next(1, 3).files {
			fmt.Fprintln(sum, m.name, f.path, f.night)
			sum.Write(bytesOf(t, f.content))
		}
	}
	require.Equal(t, "7fbf3326a48ec3e5", fmt.Sprintf("%x", sum.Sum(nil)[:8]))
}

func TestAnEditChangesOnlyItsBytes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	c := newContent(rng, 50_000)
	want := bytesOf(t, c)
	for range 100 {
		from, with := rng.IntN(len(want)), newContent(rng, 1+rng.Int64N(9000))
		to := min(len(want), from+rng.IntN(9000))
		c, want = c.replace(int64(from), int64(to), with), slices.Replace(want, from, to, bytesOf(t, with)...)
	}
	require.Equal(t, want, bytesOf(t, c))

	_, err := io.Copy(&comparer{want: c}, bytes.NewReader(want))
	require.NoError(t, err)
	want[len(want)-1]++
	_, err = io.Copy(&comparer{want: c}, bytes.NewReader(want))
	require.ErrorIs(t, err, errDiffers)
}
