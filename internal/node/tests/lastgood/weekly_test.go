package lastgood_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// threeJobs runs a schedule and returns its last backup: q is the quick job, n the nightly one and F the complete one.
func threeJobs(j jobs, schedule string) (last *client.BackupResult) {
	j.write("archive", chartsFrom(0, 90))
	j.write("cache", chartsFrom(500, 2))
	j.write("work", chartsFrom(1000, 108))
	j.save()
	without := map[rune][]string{'q': {"archive", "cache"}, 'n': {"cache"}}
	for i, job := range schedule {
		if job == 'q' {
			j.write("work", chartsFrom(2000+uint64(i), 1))
		}
		last = j.save(without[job]...)
		require.False(j.T, last.Unusual)
	}
	return last
}

// weeks is a schedule in which the complete job takes the nightly one's place on each seventh day.
func weeks(count int) string { return strings.Repeat("qnqnqnqnqnqnqF", count) }

// attackTheArchive replaces 40% of the files, none of which the quick job saves, and returns the next nightly backup.
func attackTheArchive(j jobs) *client.BackupResult {
	j.save("archive", "cache")
	j.write("archive", chartsFrom(9000, 80))
	return j.save("cache")
}

func TestF336_TheLastGoodBackupIsKeptIfACompleteJobRunsInPlaceOfTheNightlyOne(t *testing.T) {
	for name, schedule := range map[string]string{
		"once":            strings.Repeat("qn", 12) + "qF",
		"for two weeks":   weeks(2) + "qn",
		"for three weeks": weeks(3) + "qn",
	} {
		t.Run(name, func(t *testing.T) {
			withJobs(t, func(t *testing.T, j jobs) {
				good := threeJobs(j, schedule)
				attackTheArchive(j)
				j.save("archive", "cache")
				j.save("cache")
				j.save()
				for _, at := range []vault.Site{nodetest.East, nodetest.West} {
					require.GreaterOrEqual(t, expiringAt(j.TwoSites, at, "ward")[good.ID], policy.AlarmWindow)
				}
			})
		})
	}
}

func TestF336_AWeeklyCompleteJobKeepsNoBackupFromPolicies(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		threeJobs(j, weeks(3))
		ages := expiringAt(j.TwoSites, nodetest.East, "ward")
		require.Len(t, ages, len(weeks(3)))
		for _, age := range ages {
			require.Less(t, age, time.Hour)
		}
	})
}

func TestF336_ACompleteJobHidesNoAttackFromTheNightlyOne(t *testing.T) {
	for name, schedule := range map[string]string{
		"in its place each week":         weeks(3) + "qn",
		"twice with a quick one between": strings.Repeat("qn", 12) + "FqFqn",
		"F332: twice in a row":           strings.Repeat("qn", 12) + "FFn",
	} {
		t.Run(name, func(t *testing.T) {
			withJobs(t, func(t *testing.T, j jobs) {
				good := threeJobs(j, schedule)
				attack := attackTheArchive(j)
				require.True(t, attack.Unusual)
				requireCut(j.TwoSites, attack, good)
			})
		})
	}
}

func TestF336_NorDoesItIfItSeesTheAttackFirst(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		good := threeJobs(j, weeks(2)+"qn")
		j.write("archive", chartsFrom(9000, 80))
		j.save()
		attack := j.save("cache")
		require.True(t, attack.Unusual)
		requireCut(j.TwoSites, attack, good)
	})
}
