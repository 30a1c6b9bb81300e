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
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// These tests are of a job's first backup, which is compared with another job's, and of what each record says of its job.

func (j jobs) paths(folders ...string) client.Input {
	for i, folder := range folders {
		folders[i] = filepath.Join(j.top, folder)
	}
	return client.Paths(folders...)
}

// saveOnly saves some of the folders by their own paths.
func (j jobs) saveOnly(folders ...string) *client.BackupResult {
	j.T.Helper()
	time.Sleep(time.Millisecond) // so that each has a date of its own
	return save(j.TwoSites, "east", j.paths(folders...))
}

// rename gives each file of a folder another name.
func (j jobs) rename(folder, prefix, suffix string) {
	folder = filepath.Join(j.top, folder)
	entries, err := os.ReadDir(folder)
	require.NoError(j.T, err)
	for _, entry := range entries {
		require.NoError(j.T, os.Rename(filepath.Join(folder, entry.Name()), filepath.Join(folder, prefix+entry.Name()+suffix)))
	}
}

// recordOf returns a backup's record as the other site has it.
func recordOf(c nodetest.TwoSites, id client.BackupID) (b *catalog.Backup) {
	c.ViewCurrent(c.At(nodetest.West)[0], func(r rsm.Reader) { b = catalog.GetBackup(r, id) })
	return b
}

func requireCut(c nodetest.TwoSites, marked, good *client.BackupResult) {
	c.T.Helper()
	require.Equal(c.T, recordOf(c, good.ID).Created, recordOf(c, marked.ID).Place.ComparedWith)
	if age, expires := expiringAt(c, nodetest.West, "ward")[good.ID]; expires {
		require.GreaterOrEqual(c.T, age, policy.AlarmWindow)
	}
}

func TestZ5_AnEditOfTheJobHidesNoAttack(t *testing.T) {
	for name, c := range map[string]struct {
		prefix, suffix string
		edited         func(jobs) *client.BackupResult
	}{
		"a further path":     {edited: func(j jobs) *client.BackupResult { return j.saveOnly("a/charts", "a/etc", "www") }},
		"one path less":      {edited: func(j jobs) *client.BackupResult { return j.saveOnly("a/charts") }},
		"the folder above":   {edited: func(j jobs) *client.BackupResult { return j.save("*.tmp") }, suffix: ".id-7.locked"},
		"wholly other names": {edited: func(j jobs) *client.BackupResult { return j.save() }, prefix: "x"},
	} {
		t.Run(name, func(t *testing.T) {
			withJobs(t, func(t *testing.T, j jobs) {
				j.write("a/charts", chartsFrom(0, 100))
				j.write("a/etc", chartsFrom(500, 5))
				j.write("www", chartsFrom(600, 5))
				j.saveOnly("a/charts", "a/etc")
				good := j.saveOnly("a/charts", "a/etc")
				save(j.TwoSites, "east", nodetest.Text("dump"))
				j.write("a/charts", chartsFrom(1000, 100))
				j.rename("a/charts", c.prefix, c.suffix)
				attack := c.edited(j)
				require.Equal(t, c.prefix == "", attack.Unusual)
				require.Equal(t, c.prefix != "", attack.Doubtful)
				requireCut(j.TwoSites, attack, good)
				require.Equal(t, []uint32{recordOf(j.TwoSites, good.ID).Series}, recordOf(j.TwoSites, attack.ID).Place.Overlaps)
			})
		})
	}
}

func TestZ5_NorDoesAnotherJobOfTheSameSize(t *testing.T) {
	for _, attacked := range []bool{false, true} {
		t.Run(fmt.Sprint("attacked ", attacked), func(t *testing.T) {
			withJobs(t, func(t *testing.T, j jobs) {
				for i, folder := range []string{"records", "mail", "common"} {
					j.write(folder, chartsFrom(1000*uint64(i), 50))
				}
				j.save()
				var good *client.BackupResult
				for range 12 {
					good = j.save("mail")
					j.save("records")
				}
				if attacked {
					j.write("records", chartsFrom(9000, 50))
				}
				edited := j.save("mail", "*.tmp")
				require.Equal(t, attacked, edited.Unusual)
				require.False(t, edited.Doubtful)
				if attacked {
					requireCut(j.TwoSites, edited, good)
				}
			})
		})
	}
}

func TestR30_AJobThatWasRetiredByAnEditRaisesNoAlarmAtTheNext(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		for folder := range uint64(10) {
			j.write(fmt.Sprint(folder), chartsFrom(100*folder, 10))
		}
		for range 20 {
			j.save()
		}
		for folder := range uint64(10) {
			j.write(fmt.Sprint(folder), chartsFrom(5000+100*folder, 10))
			require.False(t, j.save("*.tmp").Unusual)
		}
		j.write("import", chartsFrom(9000, 30))
		edited := j.save("*.bak")
		require.False(t, edited.Unusual || edited.Doubtful)
	})
}

func TestZ5_AnAttackThatBackupsSeeInThreeStepsRaisesAnAlarm(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		files := chartsFrom(0, 300)
		for range 30 {
			save(c, "east", client.FromFS(files))
		}
		for i, encrypted := range []int{27, 147, 300} {
			copy(files, chartsFrom(1000, encrypted))
			require.Equal(t, i > 0, save(c, "east", client.FromFS(files)).Unusual)
		}
	})
}

func TestR30_ASecondJobsFirstBackupGetsNoMark(t *testing.T) {
	without := func(j jobs) *client.BackupResult { return j.save("archive") }
	only := func(j jobs) *client.BackupResult { return j.saveOnly("archive") }
	all := func(j jobs) *client.BackupResult { return j.save() }
	work := func(j jobs) *client.BackupResult { return j.saveOnly("work") }
	for name, order := range map[string][]func(jobs) *client.BackupResult{
		"it saves what the first excludes": {without, only},
		"it excludes what the first saves": {only, without},
		"it is a quick one":                {all, without},
		"it saves one folder of the first": {all, work},
		"it saves other paths":             {only, work},
	} {
		t.Run(name, func(t *testing.T) {
			withJobs(t, func(t *testing.T, j jobs) {
				j.write("archive", chartsFrom(0, 130))
				j.write("work", chartsFrom(1000, 60))
				for range 12 {
					order[0](j)
				}
				for range 2 {
					made := order[1](j)
					require.False(t, made.Unusual || made.Doubtful)
					require.Zero(t, made.ShrunkFrom)
				}
			})
		})
	}
}

func TestR17_AnEditedJobThatShouldHoldAsMuchHasShrunk(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("archive", chartsFrom(0, 20))
		j.write("work", chartsFrom(1000, 4))
		whole := j.save("*.tmp")
		j.save("*.tmp", "archive")
		require.NoError(t, os.RemoveAll(filepath.Join(j.top, "archive")))
		for range 2 {
			require.Equal(t, whole.LogicalBytes, j.save().ShrunkFrom)
		}
	})
}

func TestR17_NeitherAnotherJobsStubNorAShrunkBackupDisplacesTheOnlyWholeOne(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		whole := save(c, "east", client.FromFS(serverWithShare{chartsFrom(0, 1)}))
		require.Zero(t, saveIncomplete(c, serverWithShare{}).ShrunkFrom)
		require.Zero(t, save(c, "east", nodetest.Text("stub")).ShrunkFrom)
		require.NotContains(t, expiringAt(c, nodetest.West, "ward"), whole.ID)
		require.NotZero(t, save(c, "east", client.FromFS(chartsFrom(0, 1))).ShrunkFrom)
		require.NotContains(t, expiringAt(c, nodetest.West, "ward"), whole.ID)
	})
}

func TestR30_AnEditedJobIsJudgedAgainWhenTheOtherSitesParkedBackupComesBeforeIt(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.Cut()
		j.write("archive", chartsFrom(0, 100))
		good := j.Park("west", client.Paths(j.top), ofWard)
		allow := j.JoinWithoutCommits()
		j.write("archive", chartsFrom(1000, 100))
		attack, reader := j.save("*.tmp"), j.Client("west")
		require.False(t, attack.Unusual, "east knows of no earlier backup")
		allow()
		j.Await("the attack is marked", func() bool {
			listing, err := reader.Describe(j.Ctx, attack.ID)
			return err == nil && listing.Unusual
		})
		requireCut(j.TwoSites, attack, good)
	})
}

func TestR30_JobsAreComparedApartBeforeTheUpgradeIsFinishedAndAfter(t *testing.T) {
	top := t.TempDir()
	nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.FormatLevel = uint32(vault.GuardLevel) }, func(t *testing.T, s *nodetest.Steered) {
		j := jobs{nodetest.TwoSites{Steered: s, Ctx: t.Context()}, top}
		j.write("archive", chartsFrom(0, 100))
		j.write("work", chartsFrom(1000, 20))
		made := []*client.BackupResult{j.save(), j.save("archive")}
		j.write("archive", chartsFrom(2000, 100))
		made = append(made, j.save("archive"), j.save(), j.save("archive"))
		time.Sleep(time.Minute) // for the leader to judge again, if it would
		for i, b := range made {
			record := recordOf(j.TwoSites, b.ID)
			require.Equal(t, i == 3, record.Churn.GetUnusual())
			require.True(t, record.Place == nil && record.Churn.GetHeld() == nil && record.Churn.GetDonorInterval() == 0, "no field of level 4")
			require.Zero(t, record.Rejudged)
		}

		j.Must(j.Client("").FinishUpgrade(j.Ctx))
		j.Healthy()
		for range 2 {
			next := j.save()
			place := recordOf(j.TwoSites, next.ID).Place
			require.Equal(t, recordOf(j.TwoSites, made[0].ID).Created, place.GetBegan())
			require.Equal(t, recordOf(j.TwoSites, made[3].ID).Created, place.GetPrevious())
			made[3] = next
		}
	})
}
