package catalog

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// The name index leads from a source and a stream's name to the backups that may have that name.
//
// A name is only in its backup's sealed manifest. The log gets the first bytes of a keyed hash, and no more of
// them than set it apart: old log files keep them past an erasure. A record has two bytes, unless another has just
// those, then three, and then four. So a lookup finds the name's own backups and about two others at most, in a
// source of any size, and the caller opens their manifests to tell which is which.
//
// The rows that share their first two bytes are a bucket.

// NameHash is the keyed hash of a source and a name. It must never be logged whole: see Shortest.
type NameHash [4]byte

const bucketBytes = 2

const (
	nameTable            table = 'O'
	unindexedTable       table = 'I'
	nameReservationTable table = 'R'
)

// namesVersion is the first whose commands keep the name index.
const namesVersion = 5

func bucketKey(source string, hash []byte) key {
	return append(nameTable.key().name(source), hash[:bucketBytes]...)
}

// Shortest returns as much of the hash as a new backup's record is to have.
func (h NameHash) Shortest(r rsm.Reader, source string) []byte {
	var taken [len(h) + 1]bool
	for _, other := range rsm.ScanPrefix(r, bucketKey(source, h[:])) {
		if bytes.HasPrefix(h[:], other) {
			taken[len(other)] = true
		}
	}
	length := bucketBytes
	for length < len(h) && taken[length] {
		length++
	}
	return h[:length]
}

// Fits reports whether an indexed backup may have the name.
func (h NameHash) Fits(b *Backup) bool {
	return len(b.NameHash) > 0 && bytes.HasPrefix(h[:], b.NameHash)
}

// MaybeNamed returns the IDs of a source's backups that the index cannot rule out, oldest first: those whose hashes
// fit, those of releases that kept no index, and those whose removals are in doubt. GetShown gives each of them.
func MaybeNamed(r rsm.Reader, source string, hash NameHash) []vault.BackupID {
	found := leaving(r, source)
	for k, stored := range rsm.ScanPrefix(r, bucketKey(source, hash[:])) {
		if bytes.HasPrefix(hash[:], stored) {
			found = append(found, slices.Clone(k[len(k)-positionSize:]))
		}
	}
	last := lastUnindexed(r)
	for position := range positions(r, source, nil) {
		if numberIn(position) > last {
			break
		}
		found = append(found, slices.Clone(position))
	}
	slices.SortFunc(found, slices.Compare)
	var ids []vault.BackupID
	for _, position := range slices.CompactFunc(found, bytes.Equal) {
		ids = append(ids, idAtEnd(position))
	}
	return ids
}

// lastUnindexed returns an order after which every backup of the cell is indexed.
func lastUnindexed(r rsm.Reader) uint64 {
	if raw := r.Get(keyFor(r, unindexedTable)); raw != nil {
		return numberIn(raw)
	}
	return math.MaxUint64
}

// indexName comes before the cell's highest order is raised to the backup's.
func (m *machine) indexName(b *Backup) {
	if m.version < namesVersion {
		return
	}
	stored := lastUnindexed(m)
	last := min(stored, m.meta.order)
	if !b.Indexed {
		last = max(last, b.Order)
	}
	if last != stored {
		m.Set(m.key(unindexedTable), number(last))
	}
	if len(b.NameHash) >= bucketBytes {
		m.Set(b.positionAfter(bucketKey(b.Source, b.NameHash)), b.NameHash)
	}
}

func (m *machine) unindexName(b *Backup) {
	if len(b.NameHash) >= bucketBytes {
		m.Delete(b.positionAfter(bucketKey(b.Source, b.NameHash)))
	}
}

// A backup that must be the only one of its name commits in three steps. Say that the first site has segment 7 to save:
//
//  1. It reserves the name's bucket at the second site, which from then on refuses such commits of its own to that
//     bucket, until the upload ends. It waits until it has all that the second site had logged there before.
//  2. Its gateway opens the manifests that MaybeNamed gives, and finds none of segment 7.
//  3. Its log takes the commit only if the bucket is still as the gateway saw it.
//
// The second site needs only steps 2 and 3, since a commit of the first is either reserved there or in its bucket.
//
// A put of an object under a condition takes the same steps. But its rivals may have no condition, and those reserve nothing.
// So it takes step 1 at either site, and every put of an object waits for reservations.

// ReservesNames reports whether a site takes the first step.
func ReservesNames(s vault.Site) bool { return s == 0 }

// ToReserveName returns the command with which an open upload or group reserves a name's bucket at its twin.
// Its result is the IDs, end to end, of the twin's commits to that bucket that this site may not have yet.
func ToReserveName(upload vault.BackupID, source string, hash NameHash) *Command {
	return &Command{Id: upload[:], Op: &Command_ReserveName{ReserveName: hash.In(source)}}
}

// In returns the name's bucket.
func (h NameHash) In(source string) *Bucket { return &Bucket{Source: source, Hash: h[:bucketBytes]} }

func (b *Bucket) reservationKey() key {
	return append(nameReservationTable.key().name(b.Source), b.Hash...)
}

func (m *machine) reserveName(id vault.BackupID, bucket *Bucket) (undecided []byte, _ error) {
	if len(bucket.GetHash()) != bucketBytes {
		return nil, malformed("reservation")
	}
	u := GetUpload(m, id)
	if u == nil {
		return nil, NoSuchUpload(id)
	}
	if m.Get(bucket.reservationKey().id(id)) == nil {
		m.Set(bucket.reservationKey().id(id), present)
		u.Reserved = append(u.Reserved, bucket)
		m.putUpload(u)
	}
	var members []vault.BackupID
	for k := range rsm.ScanPrefix(m, bucketKey(bucket.Source, bucket.Hash)) {
		members = append(members, idAtEnd(k))
	}
	for _, member := range members {
		if GetIntent(m, member).GetAction() == Action_COMMIT {
			undecided = append(undecided, member[:]...)
		}
	}
	return undecided, nil
}

// releaseNames ends an upload's reservations. u may be nil.
func (m *machine) releaseNames(u *Upload) {
	for _, bucket := range u.GetReserved() {
		m.Delete(bucket.reservationKey().id(u.ID()))
	}
}

// AllEnded reports whether each of some IDs, end to end, has become a backup or a tombstone.
func AllEnded(r rsm.Reader, ids []byte) bool {
	for id := range idsIn(ids) {
		if !Ended(r, id) {
			return false
		}
	}
	return true
}

// OnceIn returns the condition of a commit whose gateway has found the name free in this state.
// round is the upload's, from before it reserved the name.
func OnceIn(r rsm.Reader, source string, hash NameHash, round uint32) *Once {
	return &Once{Members: membersOf(r, source, hash[:]), Round: round}
}

// OnceWithParked is OnceIn, with the further condition that this site parks nothing in the bucket meanwhile. It needs level 3.
func OnceWithParked(r rsm.Reader, source string, hash NameHash, round uint32) *Once {
	o := OnceIn(r, source, hash, round)
	o.Parked = parkedMembersOf(r, source, hash[:])
	return o
}

// parkedMembersOf returns a digest of the IDs of the parked records in a bucket.
func parkedMembersOf(r rsm.Reader, source string, hash []byte) []byte {
	digest := sha256.New()
	for k, row := range parkedRows(r, source) {
		if bytes.HasPrefix(row[8:], hash[:bucketBytes]) {
			digest.Write(k[len(k)-idSize:])
		}
	}
	return digest.Sum(nil)
}

// membersOf returns a digest of the positions in a bucket.
func membersOf(r rsm.Reader, source string, hash []byte) []byte {
	digest := sha256.New()
	for k := range rsm.ScanPrefix(r, bucketKey(source, hash)) {
		digest.Write(k[len(k)-positionSize:])
	}
	return digest.Sum(nil)
}

// Reserved reports whether an upload of the other site has reserved the name's bucket.
func (h NameHash) Reserved(r rsm.Reader, source string) bool { return isReserved(r, source, h[:]) }

// HasUnindexed reports whether the cell had backups before it kept the name index.
func HasUnindexed(r rsm.Reader) bool { return min(lastUnindexed(r), readMeta(r).order) > 0 }

// isReserved reports whether an upload of the other site has reserved a name's bucket.
func isReserved(r rsm.Reader, source string, hash []byte) bool {
	for range rsm.ScanPrefix(r, (&Bucket{Source: source, Hash: hash[:bucketBytes]}).reservationKey()) {
		return true
	}
	return false
}

// checkName refuses a commit as Busy if it must wait for a rival, or its gateway must look at the name again.
func (m *machine) checkName(a *applicant) error {
	u, c := a.upload, a.commit
	o, hash := c.Once, c.Backup.NameHash
	if o == nil && c.Backup.Object == nil {
		return nil
	}
	if len(hash) < bucketBytes {
		return malformed("commit")
	}
	goesFirst := o != nil && ReservesNames(m.at.Site) // its own reservation holds the rival back
	// A site that is away cannot end its reservations, and a parked backup is judged again at its commit.
	if !goesFirst && a.way != byParking && isReserved(m, u.Source, hash) {
		return vault.Errorf(vault.Busy, "the other site may be saving the same name of source %q", u.Source)
	}
	// In a new round the twin may have lost the reservation, or this cell may have copied older backups from it (R16).
	if o != nil && (o.Round != u.Round || !bytes.Equal(o.Members, membersOf(m, u.Source, hash))) {
		return vault.Errorf(vault.Busy, "the same name of source %q may have been saved meanwhile", u.Source)
	}
	if len(o.GetParked()) > 0 && !bytes.Equal(o.Parked, parkedMembersOf(m, u.Source, hash)) {
		return vault.Errorf(vault.Busy, "the same name of source %q may have been parked meanwhile", u.Source)
	}
	return nil
}
