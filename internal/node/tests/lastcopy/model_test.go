//go:build linux

package lastcopy_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/client"
)

// recipe is what a user gives a backup command.
type recipe struct {
	name     string // as in --job
	saves    string // the paths, the stream's name, or that it is a FromFS tree
	excludes []string
}

func (r recipe) String() string {
	return fmt.Sprintf("%s job=%q exclude=%v", r.saves, r.name, r.excludes)
}

// covers reports whether a run of r saves all that a run of other does, under the same name.
func (r recipe) covers(other recipe) bool {
	return r.name == other.name && r.saves == other.saves && isSubset(r.excludes, other.excludes)
}

func (r recipe) equals(other recipe) bool { return r.covers(other) && other.covers(r) }

func isSubset(some, all []string) bool {
	return !slices.ContainsFunc(some, func(s string) bool { return !slices.Contains(all, s) })
}

type fate int

const (
	listed  fate = iota
	pending      // parked, or in an archive that has yet to be imported
	removed      // by the user: erased, redacted, or at the end of its own --keep
	expired      // by the policy
)

// backup is what the user knows of one backup.
type backup struct {
	recipe
	id     client.BackupID
	number int       // in the order in which they were really made; a redacted copy has its original's
	date   time.Time // as listed
	by     *job
	fate   fate

	files  map[string]int // their sizes
	places []string       // the disks and named folders that it has files from
	unread []string       // the files that could not be opened

	admitted bool
	neverMet []*backup // those that had gone before the cluster got it

	foreign    bool // dated or imported
	accepts    bool // given --allow-empty
	ownKeep    bool
	redacted   bool
	shrunk     bool // listed so
	incomplete bool // listed so
	suspected  bool // listed as unusual or doubtful
	duringLull bool
	// couldGo says that nothing spoke against its expiry when the source was last listed.
	couldGo bool
}

func (b *backup) String() string { return fmt.Sprint("#", b.number) }

func (b *backup) size() (bytes int) {
	for _, size := range b.files {
		bytes += size
	}
	return bytes
}

func (b *backup) isEmptied() bool { return b.redacted && len(b.files) == 0 }

func (b *backup) day() time.Time { return b.date.UTC().Truncate(day) }

func (b *backup) isFarSmallerThan(other *backup) bool { return 2*b.size() < other.size() }

// ledger is every backup that a source has ever had, and its policy.
type ledger struct {
	backups []*backup
	days    int // as in --daily
}

// successors returns the later backups that saved all that b's job saves, oldest first, whatever became of them.
// The cluster's own backups go by the true order, which no clock changes. Of a foreign one only the date is known.
func (l *ledger) successors(b *backup) (later []*backup) {
	order := func(x, y *backup) int {
		if b.foreign {
			return x.date.Compare(y.date)
		}
		return cmp.Compare(x.number, y.number)
	}
	for _, other := range l.backups {
		mayFollow := other.fate != pending && !other.isEmptied() && (b.foreign || !other.foreign)
		if mayFollow && order(b, other) < 0 && other.covers(b.recipe) {
			later = append(later, other)
		}
	}
	slices.SortStableFunc(later, order)
	return later
}

// lacks returns something of b that heir has lost, unless b's job has since accepted that loss.
func (l *ledger) lacks(heir, b *backup) string {
	for _, file := range heir.unread {
		if _, had := b.files[file]; had {
			return file
		}
	}
	for _, place := range b.places {
		accepted := slices.ContainsFunc(l.backups, func(other *backup) bool {
			// The manual calls runs of the same paths and exclusions one job, whatever their names.
			sameJob := other.by == b.by || other.saves == b.saves && slices.Equal(other.excludes, b.excludes)
			since := other.number > b.number || b.foreign && other.date.After(b.date)
			return other.accepts && sameJob && since && !slices.Contains(other.places, place)
		})
		if !accepted && !slices.Contains(heir.places, place) {
			return place
		}
	}
	return ""
}

// isReplaced reports whether a listed backup has taken b's place, directly or through some that have gone.
func (l *ledger) isReplaced(b *backup, tried map[*backup]bool) bool {
	if tried[b] {
		return false
	}
	tried[b] = true
	return slices.ContainsFunc(l.successors(b), func(heir *backup) bool {
		return l.lacks(heir, b) == "" && (heir.fate == listed && !heir.ownKeep || l.isReplaced(heir, tried))
	})
}

// shrinkageAfter returns the backup that makes b the last full-sized one.
func (l *ledger) shrinkageAfter(b *backup) *backup {
	later := slices.DeleteFunc(l.successors(b), func(next *backup) bool {
		return slices.Contains(b.neverMet, next)
	})
	for i, next := range later {
		goesByItself := next.fate == removed || next.ownKeep
		switch {
		case !next.isFarSmallerThan(b):
			if !goesByItself {
				return nil
			}
		case i == 0 || !goesByItself:
			return next
		}
	}
	return nil
}

// admit records that the cluster has just got b. It cannot be weighed against those that have gone already.
func (l *ledger) admit(b *backup) {
	b.admitted = true
	for _, other := range l.backups {
		if other.fate == removed || other.fate == expired {
			b.neverMet = append(b.neverMet, other)
		}
	}
}

// isLastOfItsDay reports whether b is whole, the policy keeps its day, and no other backup of that day would do.
func (l *ledger) isLastOfItsDay(b *backup) bool {
	if b.shrunk || b.incomplete || b.redacted {
		return false
	}
	laterDays := map[time.Time]bool{}
	for _, other := range l.backups {
		if other.fate == pending || other.saves != b.saves {
			continue
		}
		if other.day().After(b.day()) {
			laterDays[other.day()] = true
		}
		wouldDo := other.covers(b.recipe) && !other.isEmptied() && (b.foreign || !other.foreign)
		wouldDo = wouldDo && (!other.isFarSmallerThan(b) || !l.isCutOff(other))
		if other != b && other.fate == listed && other.day().Equal(b.day()) && wouldDo {
			return false
		}
	}
	return len(laterDays) < l.days
}

// isCutOff reports whether b is far smaller than an earlier backup of its job, which it should be weighed against.
func (l *ledger) isCutOff(b *backup) bool {
	return slices.ContainsFunc(l.backups, func(whole *backup) bool {
		earlier := whole.date.Before(b.date) && (b.foreign || whole.number < b.number)
		comparable := whole.equals(b.recipe) && whole.foreign == b.foreign && !whole.ownKeep
		return earlier && comparable && whole.fate == listed && l.shrinkageAfter(whole) == b
	})
}

// objection says why the policy may not expire b, or is empty.
func (l *ledger) objection(b *backup) string {
	if b.isEmptied() {
		return ""
	}
	if !l.isReplaced(b, map[*backup]bool{}) {
		for _, heir := range slices.Backward(l.successors(b)) {
			if heir.fate == listed && !heir.ownKeep {
				return fmt.Sprintf("it was the last copy of %s, which %v lacks", l.lacks(heir, b), heir)
			}
		}
		return "it was its job's newest"
	}
	if shrunk := l.shrinkageAfter(b); shrunk != nil && b.date.After(longAgo) {
		return fmt.Sprintf("it was the last full-sized one before %v", shrunk)
	}
	if l.isLastOfItsDay(b) {
		return "it was its job's last of a day that the policy keeps"
	}
	return ""
}

// spares is how many backups a job may keep beyond its days: the newest, and one in case that raises an alarm.
const spares = 2

// excess says how a source keeps too many backups, or is empty.
//
// A job may keep its days, its spares, and what the model itself demands. Each mishap may cost it one more.
// A lull has no mishaps, so of its backups a job keeps only days and spares, even if a disk or a file is still lost.
func (l *ledger) excess(mishaps int) string {
	unneeded, ofLull := map[string][]*backup{}, map[string][]*backup{}
	for _, b := range l.backups {
		if b.fate != listed || b.ownKeep {
			continue
		}
		job := b.recipe.String()
		if b.duringLull {
			ofLull[job] = append(ofLull[job], b)
		}
		if b.couldGo {
			unneeded[job] = append(unneeded[job], b)
		}
	}
	var faults []string
	for job, kept := range ofLull {
		if len(kept) > l.days+spares {
			faults = append(faults, fmt.Sprintf("%s keeps %v, all made since anything last happened", job, kept))
		}
	}
	for job, kept := range unneeded {
		if len(kept) > l.days+spares+mishaps {
			faults = append(faults, fmt.Sprintf("%s keeps %v needlessly, after %d mishaps", job, kept, mishaps))
		}
	}
	slices.Sort(faults)
	return strings.Join(faults, "; ")
}
