package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// chained returns so many backups of one line, each of which was compared with the one before it.
func chained(count int, edit func(i int, b *Backup)) []Backup {
	return edited(count, func(i int, b *Backup) {
		b.Series, b.Link, b.Bytes = 1, Compared, 1000
		edit(i, b)
	})
}

func TestR17_OnlyAChainOfComparisonsProvesAWitness(t *testing.T) {
	for name, c := range map[string]struct {
		edit func(last *Backup)
		want Witnesses
	}{
		"the same line":    {func(*Backup) {}, Witnesses{[]int{1}, true}},
		"another line":     {func(b *Backup) { b.Filters, b.Omits = nil, nil }, Witnesses{[]int{1}, false}},
		"no comparison":    {func(b *Backup) { b.Link = Broken }, Witnesses{[]int{1}, false}},
		"a redacted copy":  {func(b *Backup) { b.Redacted = true }, Witnesses{[]int{1}, false}},
		"an emptied copy":  {func(b *Backup) { b.Redacted, b.Emptied = true, true }, Witnesses{}},
		"another job":      {func(b *Backup) { b.Job = "wiki" }, Witnesses{}},
		"an imported one":  {func(b *Backup) { b.Imported, b.Link = march, Unlinked }, Witnesses{}},
		"its own keep":     {func(b *Backup) { b.OwnRetention = true }, Witnesses{}},
		"damaged":          {func(b *Backup) { b.Unsound = true }, Witnesses{}},
		"further excludes": {func(b *Backup) { b.Omits = Omissions{7, 8} }, Witnesses{}},
	} {
		backups := chained(2, func(_ int, b *Backup) { b.Filters, b.Omits = Omissions{7}, Omissions{7} })
		c.edit(&backups[1])
		require.Equal(t, c.want, EvidenceOf(backups).For(0), name)
		require.Equal(t, c.want.Places != nil, fatesOf(t, backups, rules("UTC"))[0].Expire, name)
	}
}

func TestR17_ABackupThatShowsABreakInItsChainStaysAsLongAsTheOneBefore(t *testing.T) {
	backups := chained(4, func(int, *Backup) {})
	backups[1].Link = Broken
	require.Equal(t, []int{1, 3}, kept(t, backups, rules("UTC")))
	require.False(t, EvidenceOf(backups).For(0).Proven)
	require.Equal(t, []int{2}, kept(t, backups[1:], rules("UTC")))
}

func TestEX2_ALossThatOnlyAnotherLineHasSeenKeepsTheBackupBeforeIt(t *testing.T) {
	backups := chained(4, func(int, *Backup) {})
	backups[1].Filters, backups[1].Omits, backups[1].Bytes = Omissions{7}, Omissions{7}, 9000
	for i, fate := range fatesOf(t, backups, rules("UTC")) {
		require.Equal(t, i == 1, fate.Age == ShrinkWindow, i)
		require.Equal(t, i == 1 || i == 2, fate.Age > day, "backup %d, of which the third shows the loss", i)
	}
}

func TestEX3_JobsThatTakeTurnsOnOnePathEachHaveTheirPeriodsAndLocks(t *testing.T) {
	backups := chained(8, func(i int, b *Backup) {
		b.Created, b.Job = march.AddDate(0, 0, i/2).Add(time.Duration(i)*time.Minute), []string{"orders", "wiki"}[i%2]
	})
	require.Equal(t, []int{4, 5, 6, 7}, kept(t, backups, rules("UTC", 2)))
	require.Equal(t, []int{0, 1}, locked(t, backups, locking(rules("UTC"), Monthly)))
}

func TestEX3_AJobThatIsRenamedLeavesOneBackupBehind(t *testing.T) {
	backups := chained(8, func(i int, b *Backup) { b.Created, b.Job = march.AddDate(0, 0, i), []string{"old", "new"}[i/4] })
	require.Equal(t, []int{3, 6, 7}, kept(t, backups, rules("UTC", 2)))
	require.Equal(t, []int{0}, locked(t, backups, locking(rules("UTC"), Monthly)))
}

func TestEX3_ADumpThatIsCutOffIsWeighedAgainstItsOwnJobs(t *testing.T) {
	for name, c := range map[string]struct {
		whole, cut uint64
		marked     bool
	}{"the larger job": {1900, 900, false}, "the smaller job, which is always marked": {400, 10, true}} {
		backups := chained(4, func(_ int, b *Backup) { b.Job, b.Bytes, b.Shrunk = "wiki", c.cut, c.marked })
		backups[0].Bytes = c.whole // the other job's backup after it has expired
		backups[2].Job, backups[2].Bytes, backups[2].Shrunk = "orders", 1000, false
		require.Contains(t, kept(t, backups, rules("UTC")), 0, name)
	}
}

func TestEX4_ADatedBackupIsWeighedAgainstTheOneBeforeIt(t *testing.T) {
	backups := chained(3, func(_ int, b *Backup) { b.Imported, b.Link, b.Unweighed = march.AddDate(1, 0, 0), Unlinked, true })
	require.Equal(t, []int{2}, kept(t, backups, rules("UTC")))
	backups[2].Bytes = 1
	require.Equal(t, []int{1, 2}, kept(t, backups, rules("UTC")))
}

func TestEX5_ARedactedCopyThatHasLostMostTakesNoPeriod(t *testing.T) {
	backups := chained(6, func(i int, b *Backup) { b.Created = march.AddDate(0, 0, i) })
	for _, i := range []int{0, 3, 4} {
		backups[i].Redacted, backups[i].Emptied, backups[i].Bytes = true, true, 0
	}
	require.Subset(t, kept(t, backups, rules("UTC", 3)), []int{1, 2, 5})
	require.Equal(t, []int{1}, locked(t, backups, locking(rules("UTC"), Monthly)))

	backups[3].Emptied, backups[3].Bytes = false, 10
	require.Equal(t, []int{2, 3}, kept(t, backups[:4], rules("UTC")))
}

func TestEX6_AParkedBackupReplacesOnlyThoseThatItSurelyFollows(t *testing.T) {
	for name, doubt := range map[string]func(parked *Backup){
		"":                     func(*Backup) {},
		"within its leeway":    func(b *Backup) { b.Leeway = 2 * time.Hour },
		"dated before":         func(b *Backup) { b.Created = march.Add(-time.Second) },
		"its client disagrees": func(b *Backup) { b.Asked = march.Add(-time.Second) },
	} {
		backups := chained(2, func(_ int, b *Backup) { b.Asked = b.Created })
		backups[1].Unparked, backups[1].Leeway = march.Add(3*time.Hour), time.Minute
		doubt(&backups[1])
		require.Equal(t, name != "", slices.Contains(kept(t, backups, rules("UTC")), 0), name)
	}
}

func TestTP3_NoChainProvesAWitnessOnceAnotherJobHasRunInItsLine(t *testing.T) {
	backups := chained(5, func(_ int, b *Backup) { b.Job = "legal" })
	backups[2].Job = "quick" // its earlier backup, between the first two, has expired
	require.False(t, EvidenceOf(backups[:3]).For(0).Proven)
	require.False(t, EvidenceOf(backups).For(1).Proven)
	require.True(t, EvidenceOf(backups).For(3).Proven)
}

func TestTP8_ASmallerJobKeepsItsLastWholeDumpAndNotOnlyItsFirst(t *testing.T) {
	sizes := []uint64{400, 1000, 400, 1000, 30, 400, 1000, 30, 20}
	jobs := []string{"wiki", "orders", "wiki", "orders", "crm", "wiki", "orders", "crm", "wiki"}
	backups := chained(len(sizes), func(i int, b *Backup) { b.Job, b.Bytes, b.Shrunk = jobs[i], sizes[i], i > 0 && sizes[i] < 500 })
	require.Equal(t, ShrinkWindow, fatesOf(t, backups, rules("UTC"))[5].Age)
	require.Contains(t, kept(t, backups, rules("UTC")), 5)
}

func TestLC1_AJobThatStaysShrunkSparesNoMoreOfTheOthers(t *testing.T) {
	for name, apart := range map[string]func(*Backup){
		"by name": func(b *Backup) { b.Job = "wiki" }, "by path": func(b *Backup) { b.Series = 2 },
	} {
		backups := chained(12, func(i int, b *Backup) {
			if i%2 == 1 {
				apart(b)
			} else if i > 0 {
				b.Bytes, b.Shrunk = 10, true
			}
		})
		for i, fate := range fatesOf(t, backups, rules("UTC")) {
			require.Equal(t, i > 2 && i < 10, fate.Expire && fate.Age < day, "%s: backup %d", name, i)
		}
	}
}

func TestLC2_OwnBackupsAreWeighedAgainstAForeignOneThatCameLater(t *testing.T) {
	for _, isDated := range []bool{true, false} {
		backups := chained(2, func(int, *Backup) {})
		backups[0].Imported, backups[0].Link, backups[0].Unweighed = march.Add(day), Unlinked, isDated
		require.Equal(t, []int{1}, kept(t, backups, rules("UTC")))
		backups[1].Bytes = 20
		require.Equal(t, []int{0, 1}, kept(t, backups, rules("UTC")))
	}
}

func TestLC1_ASecondShrinkingSparesTheBackupBeforeIt(t *testing.T) {
	sizes := []uint64{1000, 400, 400, 400, 10}
	backups := chained(2*len(sizes), func(i int, b *Backup) {
		if b.Bytes = 1000; i%2 == 1 {
			b.Job = "wiki"
		} else {
			b.Bytes, b.Shrunk = sizes[i/2], i > 0
		}
	})
	fates := fatesOf(t, backups, rules("UTC"))
	require.Less(t, fates[4].Age, day)
	require.GreaterOrEqual(t, fates[6].Age, ShrinkWindow)
}

func TestEX2_ALossThatOnlyAJobOfAnotherNameHasSeenKeepsTheBackupBeforeIt(t *testing.T) {
	backups := chained(4, func(i int, b *Backup) {
		b.Job, b.Bytes = "full", []uint64{3000, 12000, 2000, 11000}[i]
		if i%2 == 1 {
			b.Job, b.Filters, b.Omits = "nightly", Omissions{7}, Omissions{7}
		}
	})
	fates := fatesOf(t, backups, rules("UTC"))
	require.Equal(t, ShrinkWindow, fates[1].Age)
	require.Less(t, fates[0].Age, day)
}

func TestEX6_NoDateOrdersWhatBothSitesHaveParkedInOneCut(t *testing.T) {
	backups := chained(4, func(_ int, b *Backup) { b.Asked = b.Created })
	shrunk, whole := &backups[1], &backups[2] // the clocks were fast as the whole one was made, before the other
	shrunk.Site, shrunk.Bytes, shrunk.Shrunk = 1, 100, true
	for _, b := range []*Backup{shrunk, whole} {
		b.Unparked, b.Leeway = whole.Created.Add(time.Minute), time.Minute
	}
	require.Equal(t, ShrinkWindow, fatesOf(t, backups, rules("UTC"))[2].Age)
}
