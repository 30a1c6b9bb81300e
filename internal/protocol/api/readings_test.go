package api_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestReadingsLieUnderEachFolderOnce(t *testing.T) {
	origin := (&api.Manifest{Paths: [][]byte{[]byte("/a/b"), []byte("/a/c")}}).Origin()
	require.Equal(t, []string{"/x", "/a/x", "/a/b/x", "/a/c/x"}, slices.Collect(origin.Readings("x")))
}

// Earlier releases stored such a path.
func TestTheReadingsOfADeepPathAreNotAllHeldAtOnce(t *testing.T) {
	origin := (&api.Manifest{Paths: [][]byte{bytes.Repeat([]byte("/a"), 32_000)}}).Origin()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range origin.Readings("x") {
		break
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16<<20))
}
