package catalog

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// SecretOpen reports whether site s must keep a secret's shards (R14). An open upload
// has opened every secret of its ID, and an open group those with its prefix. A replica that lags may not have seen a secret
// open yet, and an old log never will, so "false" alone proves nothing.
func SecretOpen(r rsm.Reader, s vault.Site, id vault.BackupID, secret uint64) bool {
	b := storedKeys(r, id, s)
	if b == nil {
		if storedUpload(r, id) != nil || r.Get(groupKey(r, uint32(secret>>32))) != nil {
			return true
		}
		b = ParkedRecord(r, id)
	}
	b = b.kept()
	return b != nil && (b.Wraps[s].GetSecret() == secret || b.FreshSecret == secret && secret != 0)
}

// KeptKeys is Kept for a caller that needs only the ID, the fresh secret, and site s's secret and its holders.
func KeptKeys(r rsm.Reader, id vault.BackupID, s vault.Site) *Backup {
	if b := storedKeys(r, id, s); b != nil {
		return b.kept()
	}
	return ParkedRecord(r, id)
}

// storedKeys is storedBackup, but of a live record it decodes only what KeptKeys gives. Every node of a cell looks
// several times at each key that is repaired.
func storedKeys(r rsm.Reader, id vault.BackupID, s vault.Site) *Backup {
	const idField, wrapsField, freshField, goneField = 1, 9, 19, 22
	raw := r.Get(keyFor(r, backupTable).id(id))
	if raw == nil {
		return nil
	}
	all := new(struct { // in one allocation
		backup Backup
		wraps  [vault.Sites]*Wrap
		wrap   Wrap
	})
	b := &all.backup
	b.Wraps = all.wraps[:0]
	for number, value := range fieldsOf(raw) {
		switch number {
		case idField:
			b.Id, _ = protowire.ConsumeBytes(value)
		case wrapsField:
			var wrap *Wrap
			if encoded, _ := protowire.ConsumeBytes(value); len(b.Wraps) == int(s) {
				wrap = &all.wrap
				mustDecode(wrap.UnmarshalVTUnsafe(withoutEarlier(encoded)))
			}
			b.Wraps = append(b.Wraps, wrap)
		case freshField:
			b.FreshSecret, _ = protowire.ConsumeVarint(value)
		case goneField:
			return decode[Backup](raw)
		}
	}
	return b
}

// withoutEarlier returns an encoded wrap up to the wraps that it has replaced, which are its last field.
func withoutEarlier(wrap []byte) []byte {
	const earlierField = 920
	length := 0
	for number, value := range fieldsOf(wrap) {
		if number == earlierField {
			break
		}
		length += protowire.SizeTag(number) + len(value)
	}
	return wrap[:length]
}

// CheckHolders fails as Busy if this cell has barred a node of the wraps, which may thus leave with its shard (R14).
func CheckHolders(r rsm.Reader, wraps ...*Wrap) error {
	for _, wrap := range wraps {
		if err := packdir.CheckHolders(r, wrap.GetNodes()...); err != nil {
			return err
		}
	}
	return nil
}

// OfEndedGroups returns a test of whether one of some secrets bears the prefix of a group that has ended.
// A member that was not committed leaves no other trace. It reads every record, unless there are no secrets.
func OfEndedGroups(r rsm.Reader, secrets []uint64) func(secret uint64) bool {
	ended := map[uint32]bool{}
	for _, secret := range secrets {
		ended[uint32(secret>>32)] = false
	}
	if len(ended) > 0 {
		for k, raw := range rsm.ScanPrefix(r, backupTable.key()) {
			prefix := SecretPrefix(idAtEnd(k))
			if _, wanted := ended[prefix]; wanted && decode[Backup](raw).Gone != nil {
				ended[prefix] = true
			}
		}
	}
	return func(secret uint64) bool { return ended[uint32(secret>>32)] }
}

// ToOpenSecret opens a fresh, nonzero secret for b at this site, and closes any other fresh one.
// Like the other revisions, it fails as Busy if b was revised after it was read.
func ToOpenSecret(b *Backup, secret uint64) *Command {
	return revision(b, &Revise_OpenSecret{OpenSecret: secret})
}

// ToSwitchSecret makes the fresh secret the backup's, and closes the old one.
func ToSwitchSecret(id vault.BackupID, wrap *Wrap) *Command {
	return revision(&Backup{Id: id[:]}, &Revise_SwitchSecret{SwitchSecret: wrap})
}

// DamageCommand marks b as damaged at this site, which keeps it from being a parent, or as whole again.
func DamageCommand(b *Backup, damaged bool) []byte {
	return revision(b, &Revise_Damaged{Damaged: damaged}).Encode()
}

func revision(b *Backup, change isRevise_Change) *Command {
	return &Command{Id: b.Id, Op: &Command_Revise{Revise: &Revise{Revision: b.Revision, Change: change}}}
}

func (m *machine) revise(id vault.BackupID, c *Revise) error {
	live := liveBackup(m, id)
	b, before := live, m.itemOf(live)
	if live == nil && m.version > locksOnlyVersion {
		b = Kept(m, id)
	}
	if b == nil {
		return NoSuchBackup(id)
	}
	current := c.GetRevision() == b.Revision
	switch change := c.GetChange().(type) {
	case *Revise_Damaged:
		if b.Damaged == change.Damaged {
			return nil
		}
		b.Damaged = change.Damaged
	case *Revise_KeyLost:
		b.Damaged = true
	case *Revise_OpenSecret:
		if b.FreshSecret == change.OpenSecret {
			return nil
		}
		b.FreshSecret = change.OpenSecret
	case *Revise_SwitchSecret:
		secret := change.SwitchSecret.GetSecret()
		if b.Wraps[m.at.Site].GetSecret() == secret {
			return nil
		}
		if err := CheckHolders(m, change.SwitchSecret); err != nil {
			return err
		}
		// A secret that this log has closed never opens again, so being the fresh one is proof enough.
		current = secret != 0 && secret == b.FreshSecret
		b.Wraps[m.at.Site], b.FreshSecret = change.SwitchSecret, 0
	default:
		return malformed("revise")
	}
	if !current {
		return vault.Errorf(vault.Busy, "backup %s was revised meanwhile", id)
	}
	if c.GetKeyLost() {
		m.Set(lostKeyTable.key().id(id), present)
	} else if c.GetSwitchSecret() != nil && KeyLost(m, id) {
		m.Delete(lostKeyTable.key().id(id))
	}
	b.Revision++
	if live != nil && live.Parking == nil {
		m.replaceBackup(id, func() tallyItem { return before }, b)
	} else {
		m.putKept(id, b)
	}
	m.at.Emit(id[:])
	return nil
}
