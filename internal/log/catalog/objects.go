package catalog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"hash/crc32"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// An object is a backup that is one version of a key in a bucket (R25). The catalog does not know its name, only a short
// hash of that (see names.go), so it cannot tell which objects are versions of one key. Package objects does that.
// The catalog gives it three things: a mark that hides an object for good, tags that can change, and a guard.

// objectEventSize is that of an event which says that an object has come, changed or gone: 'o', its ID and its SourceTag.
const objectEventSize = 1 + idSize + 4

// SourceTag returns what an event says of a source. Different sources may share one.
func SourceTag(source string) uint32 { return crc32.ChecksumIEEE([]byte(source)) }

// ObjectIn returns the object that an event is about, if it is about one.
func ObjectIn(event []byte) (id vault.BackupID, sourceTag uint32, ok bool) {
	if len(event) != objectEventSize {
		return id, 0, false
	}
	return vault.BackupID(event[1:]), uint32(numberIn(event[objectEventSize-8:])), true
}

func (m *machine) announceObject(b *Backup) {
	if b.Object != nil {
		m.at.Emit(append(key(m.borrow(objectEventSize)[:0]), 'o').id(b.ID()).u32(SourceTag(b.Source)))
	}
}

// isBucket reports whether a source's oldest and newest backups are objects. Plain backups may have such a source's name too.
func isBucket(r rsm.Reader, source string) bool {
	if !api.IsBucket(source) || Newest(r, source).GetObject() == nil {
		return false
	}
	return (&Backup{Source: source}).next(r).GetObject() != nil
}

// compareTags orders two states of an object's tags. Histories that have parted may have used one revision twice.
func compareTags(a, b *ObjectState) int {
	return cmp.Or(cmp.Compare(a.GetTagsRevision(), b.GetTagsRevision()), bytes.Compare(a.GetSealedTags(), b.GetSealedTags()))
}

// amendedBeyond reports whether the state has an amendment that another lacks. Either may be nil.
func (o *ObjectState) amendedBeyond(other *ObjectState) bool {
	return o.GetHidden() && !other.GetHidden() || compareTags(o, other) > 0
}

// amend carries out an AMEND intent. The backup must not be scheduled.
func (m *machine) amend(b *Backup, in *Intent) {
	if in.Amendment.Hidden && !b.Object.Hidden {
		// So it expires as soon as no lock or hold is left.
		b.Object.Hidden, b.Keep = true, m.extended(b.Keep, &Period{Until: in.Date})
	}
	if len(in.Amendment.SealedTags) > 0 {
		b.Object.SealedTags = in.Amendment.SealedTags
		b.Object.TagsRevision++
	}
}

// adoptAmendments gives a backup those of the other site's record.
func (b *Backup) adoptAmendments(theirs *Backup) {
	if b.Object == nil {
		return
	}
	b.Object.Hidden, b.OpenEnded = b.Object.Hidden || theirs.Object.GetHidden(), false
	if compareTags(theirs.Object, b.Object) > 0 {
		b.Object.SealedTags, b.Object.TagsRevision = theirs.Object.SealedTags, theirs.Object.TagsRevision
	}
}

// firstHolds returns the holds that a new backup is committed with. Only an object or an import can have any.
func (b *Backup) firstHolds() []*api.Hold {
	if b.Object == nil && b.Imported == 0 {
		return nil
	}
	return b.Holds
}

func (m *machine) auditFirstHolds(b *Backup) {
	for _, hold := range b.firstHolds() {
		placing := &Intent{Action: Action_HOLD, Sequence: FirstSequence, By: hold.PlacedBy, Date: hold.Placed, Hold: hold, EventAtTwin: true}
		m.auditDone(b.ID(), changeEvent(b, placing, nil))
	}
}

// isSoAlready reports whether the intent asks for an object's or an archive's hold to be as it is. Both sites then log it, and nothing changes.
func (in *Intent) isSoAlready(b *Backup) bool {
	if !in.OrAlready {
		return false
	}
	held := slices.ContainsFunc(b.Holds, in.namesHold)
	return in.Action == Action_HOLD && held || in.Action == Action_RELEASE && !held
}

// GuardBytes is the length of a guard.
const GuardBytes = sha256.Size

// GuardOf returns what an erasure carries if it must not pass a version of the name that this state lacks.
func GuardOf(r rsm.Reader, source string, hash NameHash) []byte { return membersOf(r, source, hash[:]) }

// checkGuard refuses such an erasure. Both sites judge it, so it meets any rival commit at one of them:
// as a row at the rival's home, or as its reservation at the other.
func checkGuard(r rsm.Reader, b *Backup, in *Intent) *Refusal {
	if len(in.Guard) == 0 || len(b.NameHash) < bucketBytes {
		return nil
	}
	if isReserved(r, b.Source, b.NameHash) || !bytes.Equal(in.Guard, membersOf(r, b.Source, b.NameHash)) {
		return Refused(vault.Busy, "the name of backup %s may have been saved again meanwhile", b.ID())
	}
	return nil
}

// RemovalsInDoubt returns the IDs, end to end, of a source's backups that this twin has removed, while the home may not have.
func RemovalsInDoubt(r rsm.Reader, source string) (ids []byte) {
	for _, position := range leaving(r, source) {
		ids = append(ids, position[positionSize-idSize:]...)
	}
	return ids
}

// OlderLookalikes returns the backups before b that the name index cannot tell from it, newest first, and up to a
// number of them for each hash.
func OlderLookalikes(r rsm.Reader, b *Backup, perHash int) (ids []vault.BackupID) {
	if len(b.NameHash) < bucketBytes {
		return nil
	}
	type row struct {
		id   vault.BackupID
		hash string
	}
	var rows []row
	for k, hash := range r.Scan(bucketKey(b.Source, b.NameHash), b.positionAfter(bucketKey(b.Source, b.NameHash))) {
		if bytes.HasPrefix(hash, b.NameHash) || bytes.HasPrefix(b.NameHash, hash) {
			rows = append(rows, row{idAtEnd(k), string(hash)})
		}
	}
	taken := map[string]int{}
	for _, one := range slices.Backward(rows) {
		if taken[one.hash] < perHash {
			taken[one.hash]++
			ids = append(ids, one.id)
		}
	}
	return ids
}

// HadOtherName reports whether the row of an object's removal says that its name was not that of a backup.
func (b *Backup) HadOtherName(than vault.BackupID) bool {
	return slices.Contains(slices.Collect(idsIn(b.Object.GetOtherNames())), than)
}

// UnfinishedIn returns this home's objects of a bucket of names whose removals are decided, and not yet complete.
func UnfinishedIn(r rsm.Reader, bucket *Bucket) (ids []vault.BackupID) {
	for k, raw := range rsm.ScanPrefix(r, intentTable.key()) {
		if !bytes.Contains(raw, []byte(bucket.Source)) { // which saves decoding the commits
			continue
		}
		if in := decode[Intent](raw); in.Source == bucket.Source && bytes.HasPrefix(in.NameHash, bucket.Hash) {
			ids = append(ids, idAtEnd(k))
		}
	}
	return ids
}
