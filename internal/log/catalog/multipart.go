package catalog

import (
	"bytes"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A multipart upload is an object with no bytes. It ends once, in one of two ways:
//
//	completed  A version that names it is committed. Its own record is removed later, and always before that version's.
//	aborted    Its record is erased or hidden, by a change that both sites judge (R5).
//
// So the log of a completion's home sees both, and refuses whichever comes second. Two completions may have two homes.
// They are versions of one name, and R22's reservation sees to it that the second one's home has the first.

const (
	completionTable table = 'Y'
	partTable       table = 'F'
)

func completionKey(upload []byte) key { return append(completionTable.key(), upload...) }

// fileMultipart and unfileMultipart follow an object's record, so a cell that copies its twin's records has the same rows.
func (m *machine) fileMultipart(b *Backup) {
	if upload := b.Object.GetCompletes(); len(upload) == idSize {
		m.Set(completionKey(upload), b.Id)
	}
	if upload := b.Object.GetPartOf(); len(upload) == idSize {
		m.Set(partTable.key().name(b.Source).id(b.ID()), upload)
	}
}

func (m *machine) unfileMultipart(b *Backup) {
	if upload := b.Object.GetCompletes(); len(upload) == idSize {
		m.Delete(completionKey(upload))
	}
	if len(b.Object.GetPartOf()) == idSize {
		m.Delete(partTable.key().name(b.Source).id(b.ID()))
	}
}

// PartsOf returns what is left of the parts of a source's multipart upload, hidden ones included.
func PartsOf(r rsm.Reader, source string, upload vault.BackupID) (parts []vault.BackupID) {
	for k, of := range rsm.ScanPrefix(r, partTable.key().name(source)) {
		if vault.BackupID(of) == upload {
			parts = append(parts, idAtEnd(k))
		}
	}
	return parts
}

// ChargedTwice returns the bytes that a source's account has both for versions and for their parts, which are about to go.
// completing is an upload whose version is about to be committed with a charge, or nil.
func ChargedTwice(r rsm.Reader, source string, completing []byte, charge *Charge) (twice uint64) {
	parts := map[vault.BackupID][]vault.BackupID{}
	for k, upload := range rsm.ScanPrefix(r, partTable.key().name(source)) {
		parts[vault.BackupID(upload)] = append(parts[vault.BackupID(upload)], idAtEnd(k))
	}
	for upload, ids := range parts {
		var added, whole, ofParts uint64
		if version := r.Get(completionKey(upload[:])); version != nil {
			share := getShare(r, source, liveBackup(r, vault.BackupID(version)).Position())
			added, whole = share.GetAdded().GetBytes(), share.GetWhole().GetBytes()
		} else if bytes.Equal(completing, upload[:]) {
			added, whole = charge.Added, charge.Whole
		}
		if added == 0 {
			continue
		}
		for _, id := range ids {
			if part := liveBackup(r, id); !part.Object.Hidden { // a hidden one stays, since it is held
				ofParts += getShare(r, source, part.Position()).GetAdded().GetBytes()
			}
		}
		twice += min(added, added+ofParts-min(added+ofParts, whole))
	}
	return twice
}

// CheckOpen fails with api.ErrUploadEnded unless a source's multipart upload is open, and as Busy while that is undecided.
func CheckOpen(r rsm.Reader, source string, upload vault.BackupID) error {
	b := liveBackup(r, upload)
	if b.GetSource() != source || !b.GetObject().GetUnfinished() || b.Object.Hidden {
		return api.ErrUploadEnded
	}
	version := r.Get(completionKey(upload[:]))
	if version != nil && AtBothSites(r, vault.BackupID(version)) {
		return api.ErrUploadEnded
	}
	if version != nil || GetIntent(r, upload) != nil {
		return vault.Errorf(vault.Busy, "multipart upload %s is being completed or aborted", upload)
	}
	return nil
}

// checkWithin refuses a part or a completion whose upload has ended.
func (m *machine) checkWithin(a *applicant) error {
	if len(a.commit.Within) != idSize {
		return nil
	}
	return CheckOpen(m, a.upload.Source, vault.BackupID(a.commit.Within))
}

// checkAbort refuses the abort of an upload that has ended.
func checkAbort(r rsm.Reader, b *Backup, in *Intent) *Refusal {
	if !in.Aborts {
		return nil
	}
	err := CheckOpen(r, b.Source, b.ID())
	switch {
	case err == nil:
		return nil
	case vault.KindOf(err) == vault.Busy:
		return Refused(vault.Busy, "%v", err)
	}
	return Refused(vault.NotFound, "%v", err)
}
