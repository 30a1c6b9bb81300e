//go:build unix

package operate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/operator/report"
)

func TestOneSitesSlowClocksHideNoDeadlineAndNoBackup(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	save := func(source string, flags ...string) {
		r := c.Pipe([]byte("text"), append([]string{"backup", "--stdin-name", "chart", "--source", source}, flags...)...)
		require.Zero(t, r.Code, r.Stderr)
	}
	save("locked", "--lock", "1s")
	c.OK("case", "open", "DSR", "--path", "chart", "--sources", "locked", "--received", time.Now().Add(-31*24*time.Hour).Format(time.RFC3339))
	c.SkewSites("-48h", "west")
	e2e.Eventually(t, "a backup to be dated by the slow site", func() bool {
		var listed []struct{ Created time.Time }
		save("probe")
		c.JSON(&listed, "list", "--source", "probe")
		return time.Since(listed[len(listed)-1].Created) > 47*time.Hour
	})
	// Each cell reads the clocks again within two seconds.
	time.Sleep(2 * time.Second)
	save("tonight")
	for _, site := range []string{"east", "west"} {
		var made report.Report
		c.JSON(&made, "report", "--site", site)
		require.Empty(t, made.Missed, site)
		require.Equal(t, "overdue", made.Erasures[0].State, site)
		require.Equal(t, 1, made.Locks.Locked, site)
		require.Regexp(t, `(?s)is overdue.* locked `, c.OK("case", "show", "DSR", "--site", site), site)
	}
}
