package catalog

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// usableParent reports whether a source's next backup may build on b, which may be nil (R3).
func usableParent(r rsm.Reader, b *Backup) bool {
	return b != nil && !b.Damaged && !b.Unconfirmed && !reachesLoss(r, b)
}

// reachesLoss reports whether a backup has chunks that the site knows to be lost. A check marks it damaged only later.
func reachesLoss(r rsm.Reader, b *Backup) bool {
	return packdir.ListedLosses(r) > 0 && packdir.ReachesLoss(r, b.EncodedRefs(r)...)
}

// ParentFor returns the backup on which a source's next one builds at its home, or the zero ID.
func ParentFor(r rsm.Reader, source string) vault.BackupID {
	if b := Newest(r, source); usableParent(r, b) {
		return b.ID()
	}
	return vault.BackupID{}
}

// PinHolds reports whether a twin's pin of a parent keeps its chunks. While packs are being copied,
// a parent's refs must be claimed like any others (R8).
func PinHolds(r rsm.Reader, parent vault.BackupID) bool {
	return packdir.SiteWhole(r) && usableParent(r, GetBackup(r, parent))
}

// ForgetVoidPins clears the parents for which PinHolds is false. r must have applied the group's opening.
func (g *Group) ForgetVoidPins(r rsm.Reader) {
	for member := range len(g.Parents) / idSize {
		if parent := g.Parent(member); parent != (vault.BackupID{}) && !PinHolds(r, parent) {
			clear(g.Parents[member*idSize:][:idSize])
		}
	}
}
