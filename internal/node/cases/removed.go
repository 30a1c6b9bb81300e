package cases

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// From level 4 a redaction logs which entries it removed, by their positions in the tree's order. Those name nothing,
// so they can outlast both the backup and its copy. They tell another history's copy of the same backup what it must lose too.

// maxRuns bounds what a tombstone keeps for good. It has room for every path of a case, with several hard links each.
const maxRuns = 16 * maxPaths

// runs counts a tree's entries in order: so many kept, so many removed, so many kept, and so on.
type runs []uint64

func (r *runs) add(removed bool) {
	for len(*r) == 0 || (len(*r)%2 == 0) != removed {
		*r = append(*r, 0)
	}
	(*r)[len(*r)-1]++
}

// redactionsOf returns the runs of each redaction from a backup to its latest copy. It stops short at one whose runs are not known.
func redactionsOf(r rsm.Reader, id vault.BackupID) (steps []*Erasures_Runs, whole bool) {
	for {
		erasure := catalog.GetTombstone(r, id).GetErasure()
		if len(erasure.GetReplacement()) != len(id) {
			return steps, true
		}
		if len(erasure.Removed) == 0 {
			return steps, false
		}
		steps, id = append(steps, &Erasures_Runs{Counts: erasure.Removed}), vault.BackupID(erasure.Replacement)
	}
}

// runsReader reads one redaction's runs, an entry at a time.
type runsReader struct {
	left runs
	at   int
}

// isUsedUp moves on to the next run that has an entry, and reports whether there is none.
func (r *runsReader) isUsedUp() bool {
	for r.at < len(r.left) && r.left[r.at] == 0 {
		r.at++
	}
	return r.at == len(r.left)
}

// removals says of each entry of a backup, in order, whether any of a chain of redactions removed it.
type removals []*runsReader

var errRunsDiffer = vault.Errorf(vault.Damaged, "the redactions of one backup disagree on how many entries it had")

func removalsOf(steps []*Erasures_Runs) (chain removals) {
	for _, step := range steps {
		chain = append(chain, &runsReader{left: slices.Clone(step.Counts)})
	}
	return chain
}

func (chain removals) next() (removed bool, _ error) {
	for _, step := range chain {
		if step.isUsedUp() {
			return false, errRunsDiffer
		}
		if step.left[step.at]--; step.at%2 == 1 {
			return true, nil
		}
	}
	return false, nil
}

// owing compares two chains of redactions of one backup. Neither is empty.
type owing struct{ own, theirs removals }

// next reports whether theirs has removed the next entry that own has kept.
func (o owing) next() (bool, error) {
	for {
		owed, err := o.theirs.next()
		if err != nil {
			return false, err
		}
		if gone, err := o.own.next(); err != nil || !gone {
			return owed, err
		}
	}
}

// finish fails unless the entries that next was asked about are all that own has kept, and both chains end together.
func (o owing) finish() error {
	for !o.own[0].isUsedUp() {
		_, theirs := o.theirs.next()
		if gone, err := o.own.next(); theirs != nil || err != nil || !gone {
			return errRunsDiffer
		}
	}
	if slices.ContainsFunc(slices.Concat(o.own, o.theirs), func(step *runsReader) bool { return !step.isUsedUp() }) {
		return errRunsDiffer
	}
	return nil
}
