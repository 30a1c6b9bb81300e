//go:build unix

package backups

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestARehearsalCountsOnlyForTheSiteThatItRead(t *testing.T) {
	t.Parallel()
	c, plan := e2e.StartCluster(t), filepath.Join(t.TempDir(), "outage.yaml")
	e2e.WriteFile(t, plan, []byte("restore: [{sources: [records, web], to: '/srv/{source}'}]"))
	c.Backup(e2e.MakeTree(t, 81, 1, 100), "records")
	for _, site := range []string{"east", "west"} {
		require.NotZero(t, c.Run("recover", plan, "--rehearse", "--site", site).Code)
	}
	c.Backup(e2e.MakeTree(t, 82, 1, 100), "web")
	c.OK("recover", plan, "--rehearse")
	passed := c.Status().Rehearsal
	require.True(t, passed.Met)
	require.Regexp(t, "the last rehearsal that read (east|west) failed", c.Status().Warnings)

	c.Dev("kill", passed.Site)
	other := c.Status().Rehearsal
	require.NotEqual(t, passed.Site, other.Site)
	require.False(t, other.Met)
}
