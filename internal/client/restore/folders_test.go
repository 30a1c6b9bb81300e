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
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true, Confirm: func() error { return nil }, Changed: func(_ client.Action, path string) {
		if path == "y/unsaved" {
			atTheMerge = liveHeap()
		}
	}})
	require.NoError(t, err)
	require.NotZero(t, atTheMerge)
	require.Less(t, atTheMerge-before, int64(128<<20))
	value := make([]byte, 16)
	size, err := unix.Getxattr(dest+"/y", "user.fork", value)
	require.NoError(t, err)
	require.Equal(t, "saved", string(value[:size]))
}
