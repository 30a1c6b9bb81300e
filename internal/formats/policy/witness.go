package policy

import (
	"slices"
)

// A backup stays unless it has a witness: a later backup that is known to lack nothing which it has (R17).
// The rules of periods, alarms and sizes say which backups are no longer wanted. This file says which of those can be spared.
//
// The records prove that within one line, where each backup was compared with the one before it. Say that a weekly job
// follows a nightly one which excludes more. No record says whether it has the nightly job's disks, so it is only a
// candidate, and the two trees must be compared before the nightly backup expires.

// mostCandidates bounds the comparisons that one expiry may cost.
const mostCandidates = 4

// Link says how a backup's record ties it to the one before it in its line.
type Link uint8

const (
	// Unlinked is for a record that is no part of a chain, such as an imported one.
	Unlinked Link = iota
	// Broken means that it should have been compared with the one before it, and has not been.
	Broken
	// Compared means that its marks tell what it lacks of the one before it.
	Compared
)

// Witnesses are later backups that let one expire. They are places among the source's backups.
type Witnesses struct {
	Places []int
	// Proven is unset if they are only candidates, which have yet to be compared with it.
	Proven bool
}

// Evidence finds the witnesses among one source's backups.
type Evidence struct {
	backups []Backup
	chains  []chain
}

// chain numbers the unbroken stretches of comparisons that a backup is in. Zero is none.
type chain struct {
	ofLine int
	// isShared is set if another job has run in the line since. That one may have accepted a loss for itself, or missed a file
	// in the meantime, and the backup which did so may have expired. Its newest stays, so this does not lapse.
	isShared bool
	// showsBreak is set in the backup at which a line's chain broke. Without it the chain would look whole.
	showsBreak bool
}

// EvidenceOf takes a source's backups in the order of their commits.
func EvidenceOf(backups []Backup) Evidence {
	e := Evidence{backups: withFlawsBySize(withSeriesApart(backups)), chains: make([]chain, len(backups))}
	lastOf := map[string]int{}
	for i, b := range e.backups {
		if b.Link == Unlinked {
			continue
		}
		line := b.lineName()
		last, follows := lastOf[line]
		lastOf[line] = i
		if e.chains[i].ofLine = e.chains[last].ofLine; !follows || b.Link == Broken {
			e.chains[i] = chain{ofLine: i + 1, showsBreak: follows}
		}
	}
	e.markShared()
	return e
}

// markShared finds the backups that another job's follow in their line.
func (e Evidence) markShared() {
	if !hasSeveralJobs(e.backups) {
		return
	}
	nextOf := map[string]int{}
	for i, b := range slices.Backward(e.backups) {
		if b.Link == Unlinked {
			continue
		}
		line := b.lineName()
		if next, known := nextOf[line]; known {
			e.chains[i].isShared = e.chains[next].isShared || e.backups[next].Job != b.Job
		}
		nextOf[line] = i
	}
}

// For returns the witnesses of the backup at a place. It has none if no later backup could replace it.
func (e Evidence) For(place int) Witnesses {
	if e.chains[place].showsBreak {
		return Witnesses{}
	}
	var proven Witnesses
	copies := lastCopies{of: e.backups[place]}
	mayBeProven := e.chains[place].ofLine != 0 || e.backups[place].Emptied
	for later := len(e.backups) - 1; later > place && mayBeProven; later-- {
		if !e.proves(later, place) || !e.mayReplace(later, place) {
			continue
		}
		if copies.reduceBy(e.backups[later]) {
			proven.Places = append(proven.Places, later)
		}
		if proven.Proven = len(copies.tags) == 0; proven.Proven {
			return proven
		}
	}
	return Witnesses{Places: e.candidates(place)}
}

// candidates returns the newest backup that may replace one, which is the likeliest to stay, and then the nearest,
// which are the likeliest to have the same files.
func (e Evidence) candidates(place int) (places []int) {
	newest := len(e.backups) - 1
	for newest > place && !e.mayReplace(newest, place) {
		newest--
	}
	if newest == place {
		return nil
	}
	places = []int{newest}
	for later := place + 1; later < newest && len(places) < mostCandidates; later++ {
		if e.mayReplace(later, place) {
			places = append(places, later)
		}
	}
	return places
}

// mayReplace reports whether the records allow a backup to be a witness for an earlier one.
func (e Evidence) mayReplace(laterPlace, place int) bool {
	later, b := &e.backups[laterPlace], &e.backups[place]
	switch {
	case b.Series != 0 && later.strand() != b.strand():
		return false
	case !later.Imported.IsZero() && b.Imported.IsZero():
		return false
	}
	return later.Continues(*b) && later.Supersedes(*b) && later.surelyFollows(*b)
}

// proves reports whether the records show all that a later backup lacks of an earlier one.
func (e Evidence) proves(laterPlace, place int) bool {
	later, ours, theirs := &e.backups[laterPlace], e.chains[place], e.chains[laterPlace]
	switch {
	case e.backups[place].Emptied:
		return true
	case ours.ofLine == 0 || ours.isShared || later.Redacted: // a copy has its original's marks
		return false
	case later.Stream && later.Job != "": // only the manifests tell whether one command has made both
		return false
	}
	return ours.ofLine == theirs.ofLine
}

// requireWitnesses expires only those backups that have a witness, or a candidate for one.
func requireWitnesses(backups []Backup, fates []Fate) {
	if !slices.ContainsFunc(fates, func(f Fate) bool { return f.Expire }) {
		return
	}
	evidence := EvidenceOf(backups)
	for i := range fates {
		if fates[i].Expire && len(evidence.For(i).Places) == 0 {
			fates[i].Expire, fates[i].Unwitnessed = false, true
		}
	}
}
