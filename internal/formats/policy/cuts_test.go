package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// ward is a source whose backups a policy thins after each night.
type ward struct {
	t      *testing.T
	rules  *Rules
	stored []Backup
	locked map[time.Time]bool
}

func (w *ward) save(b Backup) { w.stored = append(w.stored, b) }

func (w *ward) thin(now time.Time) {
	for i := range w.stored {
		w.stored[i].Counted = now.Sub(w.stored[i].Created)
	}
	var left []Backup
	for i, fate := range fatesOf(w.t, w.stored, w.rules) {
		b := w.stored[i]
		if len(fate.Locks) > 0 {
			w.locked[b.Created] = true
		}
		if !fate.Expire || b.Counted < fate.Age || w.locked[b.Created] {
			left = append(left, b)
		}
	}
	w.stored = left
}

func (w *ward) has(date time.Time) bool {
	return slices.ContainsFunc(w.stored, func(b Backup) bool { return b.Created.Equal(date) })
}

const dumpJob, quickJob, fullJob = 0, 1, 2

func ranAt(night, job int) time.Time {
	return march.AddDate(0, 0, night).Add(time.Duration(job) * time.Hour)
}

// nights runs a dump, a quick job and a full one each night. Only the full one's backup gets marks, on the night of the attack.
func nights(t *testing.T, r *Rules, count, attack int, marks Backup, check func(w *ward, night int)) *ward {
	w := &ward{t: t, rules: r, locked: map[time.Time]bool{}}
	for night := range count {
		w.save(Backup{Created: ranAt(night, dumpJob), Series: 1})
		w.save(Backup{Created: ranAt(night, quickJob), Series: 2, Filters: Omissions{7}, Omits: Omissions{7}})
		full := Backup{Created: ranAt(night, fullJob), Series: 2, Cut: ranAt(night-1, fullJob)}
		if night == attack {
			full.Unusual, full.Suspect, full.Doubtful = marks.Unusual, marks.Suspect, marks.Doubtful
		}
		if marks.Unusual && night >= attack && night <= attack+30 {
			full.Alarmed = ranAt(attack, fullJob)
		}
		w.save(full)
		w.thin(ranAt(night, fullJob))
		check(w, night)
	}
	return w
}

var alarmAndDoubt = []Backup{{Unusual: true}, {Suspect: true, Doubtful: true}}

func TestR30_AnAlarmKeepsTheLastGoodBackupsOfEveryJobForThirtyDays(t *testing.T) {
	const attack = 5
	r := rules("UTC")
	r.Within = int64(2 * day)
	good := []time.Time{
		ranAt(attack-1, dumpJob), ranAt(attack-1, quickJob), ranAt(attack-1, fullJob), ranAt(attack, dumpJob), ranAt(attack, quickJob),
	}
	for _, marks := range append(alarmAndDoubt, Backup{Suspect: true}) {
		nights(t, r, 45, attack, marks, func(w *ward, night int) {
			for i := 0; i < len(good) && night >= attack; i++ {
				require.Equal(t, night < attack+30, w.has(good[i]), "backup %d after night %d", i, night)
			}
		})
	}
}

func TestZ4_TheLastGoodBackupsShareThePlaceAndTheLockOfAMonthThatMayBeBad(t *testing.T) {
	const april, july, august = 31, 122, 153
	// An alarm of the first of April stands on the first of May too. Three months are kept.
	for attack, until := range map[int]int{april - 20: july, april: august} {
		for _, marks := range alarmAndDoubt {
			w := nights(t, locking(rules("UTC", 3), Monthly), april+1, attack, marks, func(*ward, int) {})
			require.True(t, w.locked[ranAt(attack-1, fullJob)])
			require.True(t, w.locked[ranAt(attack-1, dumpJob)])
			require.LessOrEqual(t, len(w.locked), 2*3+3, "each job has one for each month, and one for the alarm")

			nights(t, rules("UTC", 3, 0, 3), 160, attack, marks, func(w *ward, night int) {
				if night >= attack {
					require.Equal(t, night < until, w.has(ranAt(attack-1, fullJob)), "night %d", night)
					require.Equal(t, night < until, w.has(ranAt(attack-1, dumpJob)), "night %d", night)
				}
			})
		}
	}
}

func TestZ4_ASuspicionThatMayBeClearedLocksNothing(t *testing.T) {
	const april = 31
	w := nights(t, locking(rules("UTC", 3), Monthly), 40, april, Backup{Suspect: true}, func(*ward, int) {})
	require.False(t, w.locked[ranAt(april-1, fullJob)])
}

func TestZ4_TheCutSharesTheLockAlthoughTheUnusualBackupIsErased(t *testing.T) {
	const attack = 20
	w := nights(t, locking(rules("UTC", 3), Monthly), 40, attack, Backup{Unusual: true}, func(w *ward, night int) {
		if night == attack+1 {
			w.stored = slices.DeleteFunc(w.stored, func(b Backup) bool { return b.Unusual })
		}
	})
	require.True(t, w.locked[ranAt(attack-1, fullJob)])
	require.True(t, w.locked[ranAt(attack-1, dumpJob)])
}

func TestR30_ACutThatIsErasedGivesWayToTheBackupBeforeItInItsLine(t *testing.T) {
	weekly := func(night int) Backup { return Backup{Created: ranAt(night, dumpJob), Series: 1} }
	second := Backup{Created: ranAt(4, fullJob), Series: 2, Unusual: true, Cut: ranAt(2, fullJob)}
	// The first unusual backup has been erased. The weekly job saved encrypted files just before it.
	backups := []Backup{weekly(0), {Created: ranAt(1, fullJob), Series: 2}, weekly(2), second}
	require.GreaterOrEqual(t, fatesOf(t, backups, rules("UTC"))[0].Age, AlarmWindow)
}
