package lastgood_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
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

func TestF322_TwoFullBackupsInARowKeepEachJobsUsualChange(t *testing.T) { attackAfterAWeekend(t) }

func TestF322_SoTheyDoIfTheFullJobGainsAnExclude(t *testing.T) { attackAfterAWeekend(t, "*.tmp") }

func attackAfterAWeekend(t *testing.T, without ...string) {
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
		j.save(without...)
		good := j.save(without...)
		j.write("archive", chartsFrom(9000, 460))
		require.True(t, j.save(without...).Unusual)
		requireLastNormal(j.TwoSites, good.ID)
	})
}

func TestF322_AMissedQuickBackupRaisesNoAlarm(t *testing.T) {
	for _, without := range []string{"archive", "nothing"} {
		t.Run(without, func(t *testing.T) {
			withJobs(t, func(t *testing.T, j jobs) {
				j.write("archive", chartsFrom(0, 160))
				j.write("work", chartsFrom(1000, 40))
				j.save()
				for day := range uint64(21) {
					j.write("work", chartsFrom(2000+100*day, 30))
					if day < 20 {
						require.False(t, j.save(without).Unusual)
					}
					require.False(t, j.save().Unusual, "day %d", day)
				}
			})
		})
	}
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

func TestF323_AChangedExcludeRaisesOnlyADoubtIfNoBackupHasWhatItLetsIn(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("a", chartsFrom(0, 40))
		j.write("b", chartsFrom(1000, 40))
		j.save("a")
		changed := j.save("b")
		require.False(t, changed.Unusual, "no file has been replaced")
		require.True(t, changed.Doubtful, "but an attack that renames files looks the same")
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

func TestF324_LastNormalAsksWhichJobBeforeTheFullOneHasRunAgain(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		full := attackBeforeAQuickJob(j)
		_, err := j.Client("east").Resolve(j.Ctx, client.LastNormal, "ward")
		require.ErrorIs(t, err, client.Invalid)
		requireLastNormal(j.TwoSites, full)
	})
}

func TestF323_FilesThatAreAddedBeforeAQuickBackupRaiseNoAlarm(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("archive", chartsFrom(0, 60))
		j.write("work", chartsFrom(1000, 60))
		for range 10 {
			j.save("archive")
			j.save()
		}
		j.write("import", chartsFrom(2000, 40))
		quick := j.save("archive")
		require.False(t, quick.Unusual || quick.Doubtful)
	})
}

func TestF213_AnAttackThatAlsoDeletesDoesNotHideWhatAQuickBackupLeftOut(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("archive", chartsFrom(0, 40))
		j.write("work", chartsFrom(1000, 200))
		full := j.save()
		j.write("new", chartsFrom(2000, 30))
		require.False(t, j.save("archive").Unusual)
		j.write("archive", chartsFrom(3000, 40))
		j.write("work", chartsFrom(4000, 200))
		require.NoError(t, os.RemoveAll(filepath.Join(j.top, "new")))
		require.True(t, j.save("archive").Unusual)
		j.save()
		requireLastNormal(j.TwoSites, full.ID)
	})
}

// weekOfTwoJobs returns the last full backup of a source whose quick job replaces a third of its few files.
func weekOfTwoJobs(j jobs) (full *client.BackupResult) {
	j.write("archive", chartsFrom(0, 300))
	j.write("old", chartsFrom(500, 60))
	j.write("work", chartsFrom(1000, 30))
	j.save()
	for day := range uint64(8) {
		j.save("archive", "old")
		j.write("work", chartsFrom(2000+100*day, 10))
		full = j.save()
		require.False(j.T, full.Unusual)
	}
	return full
}

func TestF322_AFullJobThatStartsToExcludeMuchKeepsItsUsualChange(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		weekOfTwoJobs(j)
		j.save("old")
		j.write("archive", chartsFrom(9000, 200))
		require.True(t, j.save("old").Unusual, "replacing 60% of a quiet source raises an alarm")
	})
}

func TestF330_TheLastGoodBackupIsKeptAfterAFullJobStartsToExcludeMuch(t *testing.T) {
	// These are the backups between the last with no exclude and the one that sees the attack: n for the full job, q for the quick one.
	for _, between := range []string{"", "n", "nn", "nqn"} {
		t.Run("after "+between, func(t *testing.T) {
			withJobs(t, func(t *testing.T, j jobs) {
				good := weekOfTwoJobs(j)
				for _, job := range between {
					if job == 'n' {
						good = j.save("old")
					} else {
						j.save("archive", "old")
					}
				}
				j.write("archive", chartsFrom(9000, 160))
				require.True(t, j.save("old").Unusual)
				j.save()
				j.save()
				for _, at := range []vault.Site{nodetest.East, nodetest.West} {
					require.GreaterOrEqual(t, expiringAt(j.TwoSites, at, "ward")[good.ID], policy.AlarmWindow)
				}
			})
		})
	}
}

func TestF330_ABusyQuickJobKeepsNoBackupFromPolicies(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("archive", chartsFrom(0, 70))
		j.write("work", chartsFrom(1000, 100))
		j.save()
		for day := range uint64(20) {
			for hour := range uint64(2) {
				j.write("work", chartsFrom(2000+1000*day+100*hour, 50))
				require.False(t, j.save("archive").Unusual)
			}
			require.False(t, j.save().Unusual)
		}
		ages := expiringAt(j.TwoSites, nodetest.East, "ward")
		require.Len(t, ages, 60)
		for _, age := range ages {
			require.Less(t, age, time.Hour)
		}
	})
}

func TestF330_NorDoesOneThatSavesFilesWhichAreGoneByTheNight(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("archive", chartsFrom(0, 200))
		j.write("work", chartsFrom(1000, 60))
		for day := range uint64(16) {
			require.NoError(t, os.RemoveAll(filepath.Join(j.top, "spool")))
			j.save()
			for hour := range uint64(2) {
				j.write("spool", chartsFrom(2000+1000*day+100*hour, 30))
				quick := j.save("archive")
				require.False(t, quick.Unusual || quick.Doubtful, "day %d", day)
			}
		}
		for _, age := range expiringAt(j.TwoSites, nodetest.East, "ward") {
			require.Less(t, age, time.Hour)
		}
	})
}

func TestF331_ADayWithoutAFrequentQuickJobRaisesNoAlarm(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("archive", chartsFrom(0, 160))
		for day := range uint64(22) {
			for hour := range uint64(8) {
				j.write(fmt.Sprint("work", hour), chartsFrom(1000+100*day+10*hour, 5))
				if day > 0 && day < 21 {
					require.False(t, j.save("archive").Unusual)
				}
			}
			require.False(t, j.save().Unusual, "day %d", day)
		}
	})
}

func TestF331_AThirdJobHidesNoAttack(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("archive", chartsFrom(0, 300))
		j.write("cache", chartsFrom(500, 5))
		j.write("work", chartsFrom(1000, 20))
		j.save()
		for day := range uint64(8) {
			j.save("archive", "cache")
			j.write("work", chartsFrom(2000+100*day, 8))
			j.save("cache")
			require.False(t, j.save().Unusual)
		}
		good := j.save()
		j.write("archive", chartsFrom(9000, 180))
		require.True(t, j.save().Unusual)
		requireLastNormal(j.TwoSites, good.ID)
	})
}

func TestF331_ThreeJobsOnASteadySourceRaiseNoAlarm(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("data", chartsFrom(0, 180))
		j.write("cache", chartsFrom(500, 4))
		j.write("work", chartsFrom(1000, 16))
		j.save()
		for day := range uint64(22) {
			j.write("data", chartsFrom(2000+100*day, 30))
			for _, without := range [][]string{{"cache"}, {"cache", "data"}, nil} {
				require.False(t, j.save(without...).Unusual, "day %d", day)
			}
		}
	})
}

func TestF332_ANightlyJobKeepsItsUsualChangePastARareFullerOne(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("archive", chartsFrom(0, 180))
		j.write("cache", chartsFrom(500, 2))
		j.write("work", chartsFrom(1000, 18))
		j.save()
		for range 12 {
			j.save("archive", "cache")
			j.save("cache")
		}
		j.save()
		good := j.save("cache")
		j.save("archive", "cache")
		j.write("archive", chartsFrom(9000, 80))
		require.True(t, j.save("cache").Unusual)
		requireLastNormal(j.TwoSites, good.ID)
	})
}
