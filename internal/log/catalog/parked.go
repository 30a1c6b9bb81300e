package catalog

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A backup is parked when its site keeps it alone, because the other is away (R24). It is no backup yet: its record is
// in a table of its own, which no listing, policy, total or comparison of the sites reads. Only its refs are among the
// roots, and its key among those that are kept and repaired.
//
//	upload --GoAlone--> upload, alone --Park--> parked --Unpark--> commit intent --Settle--> backup
//	                                               '------ERASE, decided by the twin-------> tombstone
//
// For example, east parks X while west is down. West returns. East's leader has west log Expect, which opens an upload
// that pins X's refs. West copies the packs that it lacks and gets the key, and both sites say that they can read
// all of X (R19). East logs Unpark, and from there on X is a commit like any other (R5).
//
// The record counts for nothing once its ID is a backup or a tombstone, however that came about. DropParked deletes it.

const (
	parkedTable         table = 'J'
	parkedOrderTable    table = 'j'
	parkedBySourceTable table = 'B'
	aloneTable          table = 'M'
)

// FirstParkedRevision is a new parked record's. Its commit closes any fresh secret and counts from zero again, so the two
// counts must never meet: a repeat of the command that opened that secret would open it anew, without its shards (R14).
const FirstParkedRevision = 1 << 32

// aloneEvent says that the cell has taken something that the leader must hand over to the twin.
var aloneEvent = []byte{'p'}

// TookAlone reports whether an event may mean that.
func TookAlone(event []byte) bool { return len(event) == 0 || bytes.Equal(event, aloneEvent) }

// ParkedRecord returns one as it is stored, even if its ID has ended, or nil.
func ParkedRecord(r rsm.Reader, id vault.BackupID) *Backup {
	return decode[Backup](r.Get(keyFor(r, parkedTable).id(id)))
}

// GetParked returns a backup that this site has parked, and has not begun to commit, or nil.
func GetParked(r rsm.Reader, id vault.BackupID) *Backup {
	b := ParkedRecord(r, id)
	if b == nil || Ended(r, id) {
		return nil
	}
	return b
}

// Unparking reports whether a parked backup's commit is logged and undecided.
func Unparking(r rsm.Reader, id vault.BackupID) bool {
	return GetIntent(r, id).GetAction() == Action_COMMIT && ParkedRecord(r, id) != nil
}

// ShownParked is GetParked for clients, to whom a backup is parked until this site can list it as committed (R6).
func ShownParked(r rsm.Reader, id vault.BackupID) *Backup {
	if !Unparking(r, id) {
		return GetParked(r, id)
	}
	b := liveBackup(r, id)
	b.Parking, b.Keep, b.Lock, b.Unparked = new(Parking), nil, nil, 0
	return b
}

// GetReadable returns a backup or a parked one, or nil.
func GetReadable(r rsm.Reader, id vault.BackupID) *Backup {
	if b := GetBackup(r, id); b != nil {
		return b
	}
	return GetParked(r, id)
}

// GetAloneTotals never returns nil.
func GetAloneTotals(r rsm.Reader) *AloneTotals {
	return cmp.Or(decode[AloneTotals](r.Get(aloneTable.key())), new(AloneTotals))
}

// Pending reports whether the cell has anything that its twin may lack.
func (t *AloneTotals) Pending() bool { return t.Parked+t.Holds > 0 }

// ParkedIDs yields the IDs that have a parked record, oldest first, from after a position. Some may have ended.
func ParkedIDs(r rsm.Reader, after []byte) iter.Seq[vault.BackupID] {
	from := append(slices.Concat([]byte(parkedOrderTable.key()), after), 0)
	return func(yield func(vault.BackupID) bool) {
		for k := range r.Scan(from, rsm.PrefixEnd(parkedOrderTable.key())) {
			if !yield(idAtEnd(k)) {
				return
			}
		}
	}
}

// OldestParked returns the date of the oldest parked record, or 0.
func OldestParked(r rsm.Reader) int64 {
	for k := range rsm.ScanPrefix(r, parkedOrderTable.key()) {
		return int64(numberIn(k[prefixSize:]) / 1000)
	}
	return 0
}

// Parked yields what GetParked gives, oldest first.
func Parked(r rsm.Reader) iter.Seq[*Backup] {
	return func(yield func(*Backup) bool) {
		for id := range ParkedIDs(r, nil) {
			if b := GetParked(r, id); b != nil && !yield(b) {
				return
			}
		}
	}
}

// Readable yields Backups, and then Parked.
func Readable(r rsm.Reader) iter.Seq[*Backup] {
	return func(yield func(*Backup) bool) {
		for b := range Backups(r) {
			if !yield(b) {
				return
			}
		}
		Parked(r)(yield)
	}
}

// bySourceKey sorts a source's newest first. Its value is what the backup is charged (8), and its name's hash.
func (b *Backup) bySourceKey() key {
	return parkedBySourceTable.key().name(b.Source).u64(^b.Order).id(b.ID())
}

func parkedRows(r rsm.Reader, source string) iter.Seq2[[]byte, []byte] {
	return rsm.ScanPrefix(r, parkedBySourceTable.key().name(source))
}

// ParkedOf is ParkedIDs for one source.
func ParkedOf(r rsm.Reader, source string, after []byte) (ids []vault.BackupID) {
	for k := range parkedRows(r, source) {
		if order := ^numberIn(k[len(k)-positionSize:]); order <= numberIn(after) {
			break
		}
		ids = append(ids, idAtEnd(k))
	}
	slices.Reverse(ids)
	return ids
}

// ParkedMaybeNamed is MaybeNamed for parked backups. ShownParked gives each of them.
func ParkedMaybeNamed(r rsm.Reader, source string, hash NameHash) (ids []vault.BackupID) {
	for k, row := range parkedRows(r, source) {
		if stored := row[8:]; len(stored) > 0 && bytes.HasPrefix(hash[:], stored) {
			ids = append(ids, idAtEnd(k))
		}
	}
	slices.Reverse(ids)
	return slices.DeleteFunc(ids, func(id vault.BackupID) bool { return ShownParked(r, id) == nil })
}

// whileParked returns what a backup with this charge, which may be nil, adds to ParkedBytes.
func (c *Charge) whileParked() uint64 {
	if c == nil {
		return 0
	}
	return c.RecordBytes() + c.Added
}

// ParkedBytes returns what a source's parked backups count against its quota.
func ParkedBytes(r rsm.Reader, source string) (total uint64) {
	charged := map[vault.BackupID]uint64{}
	for k, row := range parkedRows(r, source) {
		charged[idAtEnd(k)] = numberIn(row)
	}
	for id, size := range charged {
		if !Ended(r, id) {
			total += size
		}
	}
	return total
}

// NewestReadable returns a source's newest backup in this cell, parked or not, or nil.
func NewestReadable(r rsm.Reader, source string) *Backup {
	var last vault.BackupID
	for k := range parkedRows(r, source) {
		last = idAtEnd(k)
		break
	}
	newest := Newest(r, source)
	if parked := GetParked(r, last); parked.GetOrder() > newest.GetOrder() {
		return parked
	}
	return newest
}

func (m *machine) goAlone(id vault.BackupID) ([]byte, error) {
	u := GetUpload(m, id)
	if u == nil {
		return nil, NoSuchUpload(id)
	}
	if !u.MayPark {
		return nil, malformed("go-alone")
	}
	u.Alone = true
	return m.putUpload(u), nil
}

// park turns an upload that has gone on alone into a parked backup. It is judged as a commit is.
func (m *machine) park(id vault.BackupID, c *Commit) error {
	u := GetUpload(m, id)
	switch {
	case u == nil:
		return NoSuchUpload(id) // the driver looks at what has become of it
	case !u.Alone || u.Group != nil:
		return malformed("park")
	case !TicketValid(m, c.GetTicket()):
		return errLateCommit(id)
	}
	if err := m.fileParked(u, c); err != nil {
		return err
	}
	m.closeUpload(id, u)
	return nil
}

// parkGroup is commitGroup for a group that was opened alone. The twin never hears of the group itself.
func (m *machine) parkGroup(u *Upload, c *CommitGroup) []byte {
	var refused Refusals
	for _, member := range c.GetMembers() {
		m.used = 0
		id, err := m.memberID(u.Group, member)
		if err == nil {
			b := member.Commit.Backup
			asked := &Upload{Id: id[:], Source: b.Source, Keep: b.Parking.GetKeep(), Lock: b.Parking.GetLock(), Began: u.Began}
			err = m.fileParked(asked, member.Commit)
		}
		if err != nil {
			refused.Members = append(refused.Members, member.Place)
			refused.Refusals = append(refused.Refusals, Refused(vault.KindOf(err), "%v", err))
		}
	}
	parked := len(c.GetMembers()) - len(refused.Members)
	m.endGroup(u.ID(), u, parked*idSize == len(u.Group.Members))
	m.at.Emit(workEvent) // cleanup may be waiting for the group's end
	return encode(&refused)
}

// fileParked judges a backup and stores its parked record.
func (m *machine) fileParked(u *Upload, c *Commit) error {
	id, b := u.ID(), c.GetBackup()
	if b.GetParking() == nil {
		return malformed("park")
	}
	parts, err := m.admit(byParking, u, c)
	if err != nil {
		return err
	}
	b.Id, b.Sequence, b.Made, b.Keep, b.Lock = id[:], FirstSequence, m.meta.now(), nil, nil
	p := b.Parking
	p.Keep, p.Lock, p.Began, p.Follows = u.Keep, u.Lock, u.Began, NewestReadable(m, u.Source).GetId()
	m.noteOrders(b)
	m.fileRoot(b, parts)
	m.putParked(b)
	m.Set(b.positionAfter(parkedOrderTable.key()), present)
	m.Set(b.bySourceKey(), append(number(b.Charge.whileParked()), b.NameHash...))
	m.changeTotals(func(t *AloneTotals) {
		t.Parked++
		t.stamp(b.Created)
	})
	m.at.Emit(id[:])
	m.at.Emit(aloneEvent)
	return nil
}

func (m *machine) putParked(b *Backup) { m.Set(parkedTable.key().id(b.ID()), encode(b)) }

func (m *machine) changeTotals(change func(*AloneTotals)) {
	totals := GetAloneTotals(m)
	change(totals)
	m.Set(aloneTable.key(), encode(totals))
}

// stamp goes by the date too, so that disks of a history which was given up do not reach the marks of a later one.
func (t *AloneTotals) stamp(date int64) { t.Stamp = max(t.Stamp+1, uint64(max(date, 0))*1000) }

// ToAwaitOfficer returns the command that keeps a parked backup from being committed, unless an officer has admitted it.
func ToAwaitOfficer(id vault.BackupID, why *Event) *Command {
	return &Command{Id: id[:], Op: &Command_AwaitOfficer{AwaitOfficer: why}}
}

func (m *machine) awaitOfficer(id vault.BackupID, why *Event) {
	if b := GetParked(m, id); b != nil && why != nil && b.Parking.Clearance == Clearance_UNCHALLENGED {
		b.Parking.Clearance = Clearance_AWAITS_OFFICER
		m.putParked(b)
		m.changeTotals(func(t *AloneTotals) { t.AwaitingOfficer++ })
		m.record(why)
	}
}

// AwaitsOfficer reports whether the backup is parked, and will stay so until an officer admits or erases it.
func (b *Backup) AwaitsOfficer() bool {
	return b.GetParking().GetClearance() == Clearance_AWAITS_OFFICER
}

// ToDropParked returns the command that deletes a parked record, unless ShownParked still gives it. aborted may be nil.
func ToDropParked(id vault.BackupID, aborted *Event) *Command {
	return &Command{Id: id[:], Op: &Command_DropParked{DropParked: &DropParked{Aborted: aborted}}}
}

func (m *machine) dropParked(id vault.BackupID, aborted *Event) {
	if aborted != nil && GetParked(m, id) != nil && GetIntent(m, id) == nil {
		m.bury(id, nil)
		m.record(aborted)
	}
	b := ParkedRecord(m, id)
	if b == nil || ShownParked(m, id) != nil {
		return
	}
	refs := m.unfileRoot(b)
	if liveBackup(m, id) == nil { // an upload may still have it as its parent
		m.retire(id, refs)
	}
	m.Delete(parkedTable.key().id(id))
	m.Delete(b.positionAfter(parkedOrderTable.key()))
	m.Delete(b.bySourceKey())
	m.changeTotals(func(t *AloneTotals) {
		t.Parked--
		if b.AwaitsOfficer() {
			t.AwaitingOfficer--
		}
	})
}
