//go:build unix

package backups

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestN62_ASourceThatSavesSeveralThingsIsNotCalledBackWithOne(t *testing.T) {
	t.Parallel()
	c, files := e2e.StartCluster(t), e2e.MakeTree(t, 1, 3, 1000)
	var out string
	recoverBy := func(steps string, flags ...string) e2e.Result {
		plan := filepath.Join(t.TempDir(), "plan.yaml")
		out = t.TempDir()
		e2e.WriteFile(t, plan, fmt.Appendf(nil, "restore:\n"+steps, out, files))
		return c.Run(append([]string{"recover", plan}, flags...)...)
	}
	night := func(rows string) {
		c.Backup(files, "db-1")
		c.OK("backup", "--source", "db-1", "--stdin-name", "rows.sql", "--", "echo", rows)
	}
	const whole = "- {sources: 'db-*', to: %[1]s}\n"
	const each = "- {sources: 'db-*', saved: %[2]s/, to: %[1]s/files}\n- {sources: 'db-*', saved: '*.sql', to: %[1]s/dump}\n"

	night("monday")
	result := recoverBy(whole)
	require.Zero(t, result.Code, "so far, one may have taken over from the other")
	require.Contains(t, result.Stderr, "has also saved other paths")
	night("tuesday")
	require.Equal(t, 2, recoverBy(whole, "--rehearse").Code)
	result = recoverBy(whole)
	require.Equal(t, 2, result.Code)
	require.Contains(t, result.Stderr, "has several jobs")
	require.Empty(t, must(os.ReadDir(out)))

	for _, flags := range [][]string{nil, {"--last-normal"}} {
		result = recoverBy(each+"- {sources: '*', to: %[1]s/rest}\n", flags...)
		require.Zero(t, result.Code, result.Stderr)
		require.Equal(t, e2e.DescribeTree(t, files), e2e.DescribeTree(t, out+"/files"))
		require.Equal(t, "tuesday\n", string(must(os.ReadFile(out+"/dump/rows.sql"))))
		require.NoDirExists(t, out+"/rest")
	}
	require.Equal(t, 4, recoverBy("- {sources: db-1, saved: /other, to: %[1]s}\n").Code)

	require.Equal(t, 2, recoverBy("- {sources: db-1, saved: '*', to: %[1]s}\n").Code)

	before := e2e.DescribeTree(t, files)
	require.Contains(t, c.Fails(1, "restore", "latest", files, "--source", "db-1", "--delete", "--yes"), "has also saved")
	c.Backup(files, "web")
	c.Backup(e2e.MakeTree(t, 2, 1, 1000), "web")
	require.Contains(t, c.Fails(1, "restore", "latest", files, "--source", "web", "--delete"), "has also saved")
	require.Contains(t, recoverBy("- {sources: web, to: %[2]s, delete: true}\n").Stderr, "nothing was changed")
	require.Equal(t, before, e2e.DescribeTree(t, files))
	c.Backup(files, "db-1")
	c.OK("restore", "latest", files, "--source", "db-1", "--delete")

	// N67: a newer backup that is only parked is named.
	c.Dev("kill", "west")
	c.Fails(9, "backup", files, "--source", "db-1", "--park")
	parked := c.List("--parked")[0].ID
	require.Contains(t, recoverBy(each).Stderr, parked)
	require.Contains(t, c.Run("restore", "latest", t.TempDir(), "--source", "db-1").Stderr, parked)
}
