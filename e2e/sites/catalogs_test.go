//go:build unix

package sites

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestR17_ASourceStaysWithItsBackupsWhenACatalogCellIsAdded(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	var drawn []string // to the second cell, once there is one
	for i, grown := 0, (&site.Map{Cells: []*site.Cell{{}, {}}}); len(drawn) < 2; i++ {
		if source := fmt.Sprint("laptop-", i); grown.CellFor(source) == 1 {
			drawn = append(drawn, source)
		}
	}
	folder := e2e.MakeTree(t, 5, 4, 20_000)
	cellOfNext := func(source string) vault.CellID {
		id, err := vault.ParseBackupID(c.Backup(folder, source).ID)
		require.NoError(t, err)
		return id.Cell()
	}
	old, fresh := drawn[0], drawn[1]
	c.OK("quota", "set", "laptop-*", "1GiB")
	require.Zero(t, cellOfNext(old))

	c.OK("hold", "--source", "laptop-*", "--name", "inquest", "--reason", "the coroner")

	reshape(c, "cell", "add")
	require.EqualValues(t, 1, cellOfNext(fresh))
	e2e.Eventually(t, "the new cell to have the hold", func() bool { return strings.Contains(c.OK("list", "--source", fresh), "inquest") })
	require.Contains(t, c.OK("audit", "list", "--source", fresh), "the coroner")
	require.NotContains(t, c.OK("audit", "list", "--source", "server"), "the coroner")
	c.Fails(3, "erase", "latest", "--source", fresh, "--yes")
	require.Contains(t, c.Fails(1, "backup", t.TempDir(), "--source", old), "--allow-empty")
	require.Zero(t, cellOfNext(old))
	require.EqualValues(t, 1, cellOfNext(fresh))
	var usage struct{ Backups int }
	c.JSON(&usage, "quota", "show", old)
	require.Equal(t, 2, usage.Backups)
	var saved struct{ Shrunk bool }
	require.NoError(t, errors.Join(os.RemoveAll(folder), os.Mkdir(folder, 0o755)))
	c.JSON(&saved, "backup", folder, "--source", old, "--allow-empty")
	require.True(t, saved.Shrunk)
}
