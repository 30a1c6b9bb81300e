package lastgood_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// jobs save one folder, with or without some of the folders in it.
type jobs struct {
	nodetest.TwoSites
	top string
}

func withJobs(t *testing.T, test func(t *testing.T, j jobs)) {
	top := t.TempDir()
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) { test(t, jobs{c, top}) })
}

func (j jobs) write(folder string, files charts) { files.writeTo(j.T, filepath.Join(j.top, folder)) }

func (j jobs) save(without ...string) *client.BackupResult {
	j.T.Helper()
	time.Sleep(time.Millisecond) // so that each has a date of its own
	return saveWithout(j.TwoSites, j.top, client.Filter{Exclude: without})
}

func TestF322_TwoFullBackupsInARowKeepEachJobsHabit(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("archive", chartsFrom(0, 700))
		j.write("work", chartsFrom(1000, 60))
		j.save()
		work := uint64(1000)
		day := func() (unusual bool) {
			j.save("archive")
			work += 100
			j.write("work", chartsFrom(work, 30))
			return j.save().Unusual
		}
		for range 8 {
			require.False(t, day())
		}
		j.save()
		require.False(t, day(), "the quick job's files change as much as before the weekend")
		j.save()
		good := j.save()
		j.write("archive", chartsFrom(9000, 460))
		require.True(t, j.save().Unusual)
		requireLastNormal(j.TwoSites, good.ID)
	})
}

func TestF323_JobsThatLeaveOutDifferentFoldersReplaceNothing(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		for i, folder := range []string{"a", "b", "c"} {
			j.write(folder, chartsFrom(1000*uint64(i), 40))
		}
		for range 12 {
			j.save()
		}
		for _, without := range []string{"a", "b", "a", "b"} {
			require.False(t, j.save(without).Unusual)
		}
		j.write("c", chartsFrom(9000, 40))
		require.True(t, j.save("a").Unusual)
	})
}

func TestKnownBug_F323_AChangedExcludeRaisesAnAlarmIfNoBackupHasWhatItLetsIn(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("a", chartsFrom(0, 40))
		j.write("b", chartsFrom(1000, 40))
		j.save("a")
		knowntest.Expect(t, !j.save("b").Unusual, "no file has been replaced")
	})
}

// attackBeforeAQuickJob returns the last full backup before the attack.
func attackBeforeAQuickJob(j jobs) client.BackupID {
	j.write("work", chartsFrom(0, 60))
	j.write("archive", chartsFrom(1000, 40))
	j.save()
	j.save("archive")
	full := j.save()
	j.save("archive")
	j.write("work", chartsFrom(2000, 60))
	j.write("archive", chartsFrom(3000, 40))
	require.True(j.T, j.save("archive").Unusual)
	return full.ID
}

func TestF324_LastNormalIsAFullBackupWhicheverJobSawTheAttackFirst(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		full := attackBeforeAQuickJob(j)
		j.save()
		j.save("archive")
		requireLastNormal(j.TwoSites, full)
	})
}

func TestKnownBug_F324_LastNormalIsAQuickBackupUntilTheFullJobHasRunAgain(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		full := attackBeforeAQuickJob(j)
		normal, err := j.Client("east").Resolve(j.Ctx, client.LastNormal, "ward")
		require.NoError(t, err)
		knowntest.Expect(t, normal == full, "last-normal has the files that only the full job saves")
	})
}
