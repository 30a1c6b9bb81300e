package catalog

import (
	"bytes"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/kv"
)

// A redaction commits a replacement beside its original, and then erases the original.

// Replacement returns the copy of a backup that has the tag, or nil.
func Replacement(r kv.Reader, id vault.BackupID, tag []byte) *Backup {
	by := liveBackup(r, id).GetReplacedBy()
	if len(by) != idSize {
		return nil
	}
	if b := GetBackup(r, vault.BackupID(by)); bytes.Equal(b.GetReplaces().GetTag(), tag) {
		return b
	}
	return nil
}

// Original returns the backup that b replaces, while that still exists.
func (b *Backup) Original(r kv.Reader) *Backup { return b.GetReplaces().original(r) }

func (x *Replaces) original(r kv.Reader) *Backup {
	if len(x.GetOriginal()) != idSize {
		return nil
	}
	return GetBackup(r, vault.BackupID(x.Original))
}

// usable returns the original, if it can be replaced now.
func (x *Replaces) usable(r kv.Reader) (*Backup, error) {
	switch original := x.original(r); {
	case original == nil:
		return nil, vault.Errorf(vault.NotFound, "no such backup: it went while it was being redacted")
	case original.Damaged:
		return nil, vault.Errorf(vault.Damaged, "backup %s is damaged, so it can only be erased whole", original.ID())
	case original.Unconfirmed || Replacement(r, original.ID(), x.Tag) != nil:
		return nil, vault.Errorf(vault.Busy, "another change to backup %s is under way", original.ID())
	default:
		return original, nil
	}
}

// inherit gives a replacement its original's date, place in listings and retention.
func (b *Backup) inherit(r kv.Reader, replaces *Replaces) error {
	original, err := replaces.usable(r)
	if err == nil {
		b.Replaces, b.Created, b.Order, b.Keep, b.Incomplete = replaces, original.Created, original.Order, original.Keep, original.Incomplete
	}
	return err
}

// succeed carries this site's countdowns over to a replacement, and links it from its original.
func (m *machine) succeed(b *Backup) {
	original := b.Original(m)
	if original == nil {
		return
	}
	b.Keep, b.Made = original.Keep, original.Made
	original.ReplacedBy, original.Unconfirmed = b.Id, false
	m.putBackup(original.ID(), original)
}

// checkReplaced keeps a redaction from erasing the only copy.
func checkReplaced(r kv.Reader, b *Backup, in *Intent) *Refusal {
	if !in.Redacts {
		return nil
	}
	if len(in.Replacement) == idSize {
		if by := GetBackup(r, vault.BackupID(in.Replacement)); by != nil && !by.Unconfirmed && bytes.Equal(by.Replaces.GetOriginal(), b.Id) {
			return nil
		}
	}
	return Refused(vault.Failed, "backup %s was not redacted: its replacement is gone", b.ID())
}
