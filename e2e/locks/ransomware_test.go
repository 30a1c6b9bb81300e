//go:build unix

package locks

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestR30_RansomwareDayAsTheManualPrintsIt(t *testing.T) {
	t.Parallel()
	c, work := e2e.StartCluster(t), t.TempDir()
	c.OK("credential", "issue", "files-1", "--out", filepath.Join(work, "files-1.json"))
	want, normal := map[string]map[string]string{}, map[string]string{}
	// The first is a small backup, the second a large one, and the third is not hit.
	for source, fileBytes := range map[string]int{"files-1": 100, "files-2": 60_000, "files-3": 200} {
		folder := t.TempDir()
		night := func(number, files int) string {
			for i := range files {
				e2e.WriteFile(t, filepath.Join(folder, fmt.Sprint("letter-", i)), e2e.RandomBytes(uint64(1000*number+i), fileBytes))
			}
			return c.Backup(folder, source).ID
		}
		night(1, 40)
		normal[source], want[source] = night(2, 2), e2e.DescribeTree(t, folder)
		if source == "files-3" {
			continue
		}
		night(3, 40)
		night(4, 1)
		type counted struct {
			Unusual      bool `json:"unusual"`
			NewBytes     int  `json:"new_bytes"`
			ChangedFiles int  `json:"changed_files"`
		}
		var listed []counted
		c.JSON(&listed, "list", "--source", source)
		require.Equal(t, []counted{{}, {false, 2 * fileBytes, 2}, {true, 40 * fileBytes, 40}, {false, fileBytes, 1}}, listed)
	}
	follow := func(having string) string {
		return c.Shell("cd " + work + "\n" + e2e.Recipe(t, "ransomware.md", having, "/srv", work))
	}
	seen := follow("lockvault report")
	require.Regexp(t, `files-1 .* 40 of 40 files +`+normal["files-1"], seen)
	require.Regexp(t, `files-2 .* 40 of 40 files +`+normal["files-2"], seen)
	require.NotContains(t, seen, "files-3")
	require.Contains(t, seen, "letter-39")
	follow("lockvault hold")
	c.Fails(3, "erase", normal["files-3"], "--yes")
	follow("lockvault restore")
	require.Equal(t, want["files-1"], e2e.DescribeTree(t, filepath.Join(work, "check")))
	follow("lockvault recover")
	for source, tree := range want {
		require.Equal(t, tree, e2e.DescribeTree(t, filepath.Join(work, "recovered", source)))
	}
	follow("lockvault release")

	c.OK("erase", c.List("--source", "files-2")[2].ID, "--yes") // the unusual one, whose successor is as bad
	require.Contains(t, c.Run("ls", "last-normal", "--source", "files-2").Stderr, normal["files-2"])
	require.Regexp(t, `files-2 .* `+normal["files-2"], c.OK("report"))

	newest := c.List("--source", "files-1")[3].ID
	require.Contains(t, c.Run("ls", "last-normal", "--source", "files-1", "--alarms-since", "2099-01-01").Stderr, newest)
}
