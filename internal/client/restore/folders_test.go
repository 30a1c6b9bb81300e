//go:build linux

package restore_test

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // pools take two
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAttributesOfFoldersThatWaitForAMergeAreBounded(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	require.NoError(t, os.MkdirAll(dest+"/y/unsaved", 0o755))
	if err := unix.Setxattr(dest+"/y", "user.fork", []byte("old"), 0); err != nil {
		t.Skip("no extended attributes here:", err)
	}
	fork := []tree.Xattr{{Name: "user.fork", Value: strings.Repeat("r", 64<<10-len("user.fork"))}}
	var entries []tree.Entry
	for i := range 3000 {
		entries = append(entries, folder(fmt.Sprintf("%04d", i), 0o755))
		entries[i].Xattrs = fork
	}
	last := folder("y", 0o750)
	last.Xattrs = []tree.Xattr{{Name: "user.fork", Value: "saved"}}
	id := g.save(append(entries, last, g.file("z", []byte("z")))...)

	before, atTheMerge := liveHeap(), int64(0)
	result, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true, Confirm: func() error { return nil }, Changed: func(_ client.Action, path string) {
		if path == "y/unsaved" {
			atTheMerge = liveHeap()
		}
	}})
	require.Equal(t, result.Attributes.Count > 0, err != nil, "only a volume that refuses them fails it: %v", err)
	require.NotZero(t, atTheMerge)
	require.Less(t, atTheMerge-before, int64(128<<20))
	value := make([]byte, 16)
	size, err := unix.Getxattr(dest+"/y", "user.fork", value)
	require.NoError(t, err)
	require.Equal(t, "saved", string(value[:size]))
}

func TestAttributesOfFoldersThatWaitForTheirFilesAreBounded(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // each worker holds a batch
	fork := make([]tree.Xattr, 15)
	for i := range fork {
		fork[i] = tree.Xattr{Name: fmt.Sprintf("user.%02d", i), Value: strings.Repeat("r", 64<<10)}
	}
	for _, nested := range []bool{false, true} {
		g, path := newGateways(t), "d"
		var entries []tree.Entry
		for i := range 300 {
			if path += "/d"; !nested {
				path = fmt.Sprint("d/", i)
			}
			laden := folder(path, 0o755)
			laden.Xattrs = fork
			entries = append(entries, laden, g.file(path+"/a", []byte("a")))
		}
		id := g.save(append(entries, folder("d", 0o755))...)
		before, most := liveHeap(), int64(0)
		result, err := g.client("").Restore(t.Context(), id, t.TempDir(), client.RestoreOptions{Progress: func(done, _ uint64) {
			if most == 0 || done > 290 {
				most = max(most, liveHeap())
			}
		}})
		require.Equal(t, result.Attributes.Count > 0, err != nil, "only a volume that refuses them fails it: %v", err)
		require.Less(t, most-before, int64(200<<20), "nested: %v", nested)
	}
}
