//go:build unix

package storage

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestAFullClusterSaysSoAndStillRedacts(t *testing.T) {
	t.Parallel()
	c, folder := e2e.StartCluster(t, "--capacity", "2MiB"), t.TempDir()
	for i := range 1500 { // a tree of several nodes
		e2e.WriteFile(t, fmt.Sprintf("%s/record-%d", folder, i), []byte("x"))
	}
	id := c.Backup(folder, "ward").ID
	for _, size := range []int{1 << 20, 64 << 10, 4 << 10, 100} {
		for code, filler := 0, make([]byte, size); code != 5; {
			rand.Read(filler)
			code = c.Pipe(filler, "backup", "--source", fmt.Sprint("filler-", size), "--stdin-name", "f").Code
			require.Contains(t, []int{0, 5}, code)
		}
	}
	status := c.Status()
	require.False(t, status.Healthy || status.Writable)
	require.Contains(t, c.OK("status"), "full cell")

	c.OK("redact", id, "--path", "record-700", "--yes")
	left := c.OK("ls", "latest", "--source", "ward")
	require.Contains(t, left, "record-701")
	require.NotContains(t, left, "record-700")
	c.Dev("down")
	c.Dev("up") // so that there is a way to make room
}
