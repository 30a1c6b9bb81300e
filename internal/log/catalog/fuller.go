package catalog

import (
	"slices"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Each file is judged against the last backup that could have held it. That is mostly the predecessor. But if that one
// could not read the file's folder, it is an earlier backup of the line, which is here called fuller.

// A search passes at most so many of a line's backups, and a comparison takes at most so many fuller ones.
const mostPassed, mostFuller = 4096, 3

// Omits returns the tags of all that the backup is known to leave out.
func (b *Backup) Omits() policy.Omissions { return slices.Concat(b.Filters, b.Gaps) }

// MayHaveGaps reports whether the backup may have failed to read much that an earlier one has.
func (b *Backup) MayHaveGaps() bool { return len(b.Gaps) > 0 || b.Incomplete && !b.Tracked }

// FullerThan returns the latest backups before last that may hold files which it lacks, and which a backup with some
// omissions may have. The newest comes first. pastShrunk says that one which has shrunk may lack files too.
func FullerThan(r rsm.Reader, last *Backup, omits policy.Omissions, pastShrunk bool) []*Backup {
	return fullerAlong(r, func(b *Backup) *Backup { return b.forerunner(r) }, last, omits, pastShrunk)
}

// fullerAlong is FullerThan among the backups that before steps through.
func fullerAlong(r rsm.Reader, before func(*Backup) *Backup, last *Backup, omits policy.Omissions, pastShrunk bool) (fuller []*Backup) {
	// Below level 3 no record says what an incomplete backup lacks.
	holdsAll := func(b *Backup) bool {
		return b.Omits().Within(omits) && (b.Tracked || !b.Incomplete) && (!pastShrunk || b.ShrunkFrom == nil)
	}
	for b, passed := last, 0; !holdsAll(b) && passed < mostPassed; passed++ {
		if !b.Tracked && !b.isRecent(r) {
			break
		}
		if b = before(b); b == nil {
			break
		}
		excused := slices.Concat(omits, b.Omits())
		holdsAsMuch := func(later *Backup) bool { return later.Omits().Within(excused) }
		if holdsAll(b) || len(fuller) < mostFuller-1 && !holdsAsMuch(last) && !slices.ContainsFunc(fuller, holdsAsMuch) {
			fuller = append(fuller, b)
		}
	}
	return fuller
}

// nextAsFull returns the first backup of a scope after next that leaves out no more than b, unless next itself is such a one.
func (b *Backup) nextAsFull(r rsm.Reader, s Scope, next *Backup) *Backup {
	for passed := 0; next != nil && passed < mostPassed; passed, next = passed+1, next.nextIn(r, s) {
		if next.Omits().Within(b.Omits()) {
			if passed == 0 {
				break
			}
			return next
		}
	}
	return nil
}

// Shrinkage returns the baseline from which b has shrunk among the backups that it should hold all of, but for its line's last.
// It may be nil.
func (c Comparison) Shrinkage(r rsm.Reader, b *Backup) *Baseline {
	for _, earlier := range c.Covered {
		if base := baselineAfter(r, earlier, earlier.Kin()); b.hasShrunkFrom(base) {
			return base
		}
	}
	return nil
}
