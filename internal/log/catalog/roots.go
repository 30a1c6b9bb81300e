package catalog

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

const (
	// young is the generation of the backups that have no lock, and were made below level 4.
	young = 0
	// datedBit is set in the generations of the other backups without a lock. They mostly expire in the order
	// of their dates, so that few generations lose members at any one time.
	datedBit = 1 << 31
	// generationSpan is how far apart the locks of one generation may end, or else its backups' dates may lie.
	generationSpan = 91 * 24 * time.Hour
)

// Generation is a group of backups that are likely to go at about the same time.
type Generation struct {
	ID uint32
	// LastLoss changes whenever the generation loses a member, or gains one at an earlier index.
	LastLoss uint64
}

// Locked reports whether its members have locks, which may have ended.
func (g Generation) Locked() bool { return g.ID != young && g.ID&datedBit == 0 }

// generation returns the one in which the backup belongs.
func (b *Backup) generation() uint32 {
	spans := func(date int64) uint32 { return uint32(max(date, 0) / generationSpan.Milliseconds()) }
	switch {
	case b.Lock != nil:
		return 1 + spans(b.Lock.Until)
	case b.FiledByDate:
		return datedBit | spans(b.Created)
	}
	return young
}

// EncodedRefs returns the parts of the backup's refset.
func (b *Backup) EncodedRefs(r rsm.Reader) [][]byte { return b.AsBase(r).Parts }

// fileRoot takes a refset's parts, or a link that takeDifference has just made.
func (m *machine) fileRoot(b *Backup, refs [][]byte) { m.fileRootAt(b, m.at.Index, refs) }

func (m *machine) fileRootAt(b *Backup, index uint64, refs [][]byte) {
	b.Generation, b.RootIndex = b.generation(), index
	place, l := b.rootPlace(m), linkOf(refs)
	if l != nil && l.fits(b.Generation) {
		b.RootParts = uint32(l.difference().Parts())
		m.Set(linkKey(m, l.base(), place), present)
	} else {
		refs = wholeRefs(m, refs)
		b.RootParts = uint32(len(refs))
	}
	m.writeRoot(place, refs)
}

// unfileRoot returns the refset's parts.
func (m *machine) unfileRoot(b *Backup) [][]byte {
	place := b.rootPlace(m)
	filed := place.read(m, b.RootParts)
	parts := wholeRefs(m, filed)
	m.dissolveLinks(place, parts)
	if l := linkOf(filed); l != nil {
		m.Delete(linkKey(m, l.base(), place))
	}
	m.deleteRoot(place, filed)
	m.noteLoss(b.Generation)
	return parts
}

func (m *machine) noteLoss(generation uint32) {
	m.Set(lossTable.key().u32(generation), number(m.at.Index))
}

// Generations returns the generations that have members.
func Generations(r rsm.Reader) (all []Generation) {
	end := rsm.PrefixEnd(rootTable.key())
	for from := []byte(rootTable.key()); ; {
		var found key
		for k := range r.Scan(from, end) {
			found = slices.Clone(k[:prefixSize+4])
			break
		}
		if found == nil {
			return all
		}
		id := binary.BigEndian.Uint32(found[prefixSize:])
		all = append(all, Generation{ID: id, LastLoss: numberIn(r.Get(lossTable.key().u32(id)))})
		from = rsm.PrefixEnd(found)
	}
}

// Roots yields the encoded refsets that joined a generation after a log index,
// each with its own index, in that order. Each is valid only until the next.
// Of a link it yields only what that adds to an earlier member of the generation.
func Roots(r rsm.Reader, generation uint32, after uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		end := rsm.PrefixEnd(rootTable.key().u32(generation))
		var pieced rootPlace // the last link in several pieces
		for k, refs := range r.Scan(rootTable.key().u32(generation).u64(after+1), end) {
			place := rootPlace(k[prefixSize:][:placeSize])
			if slices.Equal(place, pieced) {
				continue
			}
			if linkLength(refs) > len(refs) {
				pieced, refs = slices.Clone(place), place.readLink(r, refs)
			}
			if l := linkIn(refs); l != nil {
				refs = l.difference().Added()
			}
			if !yield(numberIn(k[prefixSize+4:]), refs) {
				return
			}
		}
	}
}

// FiledBetween yields the backups whose refs the log filed after one index and up to another, each with a place from which
// a later call can go on. Nil is the start. A backup is filed again if its lock moves it to another generation.
func FiledBetween(r rsm.Reader, after, upTo uint64, place []byte) iter.Seq2[[]byte, vault.BackupID] {
	return func(yield func([]byte, vault.BackupID) bool) {
		for _, generation := range Generations(r) {
			from, end := rootTable.key().u32(generation.ID).u64(after+1), rootTable.key().u32(generation.ID).u64(upTo+1)
			if resumed := append(rootTable.key(), place...); slices.Compare(resumed, from) > 0 {
				from = resumed
			}
			if slices.Compare(from, end) >= 0 {
				continue
			}
			last := place
			for k := range r.Scan(from, end) {
				if at := k[prefixSize:][:placeSize]; !slices.Equal(at, last) {
					last = slices.Clone(at)
					if !yield(last, idAtEnd(last)) {
						return
					}
				}
			}
		}
	}
}

// LastFiledSince returns the last backup that the log has filed, of some and those after them that both sites have.
// It passes over any that has been changed, since that may have filed its refs anew.
func LastFiledSince(r rsm.Reader, ids []vault.BackupID) vault.BackupID {
	last, after := ids[0], uint64(0)
	consider := func(id vault.BackupID) {
		if b := GetBackup(r, id); b.GetRootIndex() > after && b.History == nil && AtBothSites(r, id) {
			last, after = id, b.RootIndex
		}
	}
	for _, id := range ids {
		consider(id)
	}
	if after == 0 {
		return last
	}
	for _, generation := range Generations(r) {
		end := rsm.PrefixEnd(rootTable.key().u32(generation.ID))
		for k := range r.Scan(rootTable.key().u32(generation.ID).u64(after+1), end) {
			consider(vault.BackupID(k[prefixSize+4+8:]))
		}
	}
	return last
}

// UploadRoots yields the encoded refsets that open uploads pin outside the
// generations: their checkpoints, and parents that have been removed (R9).
func UploadRoots(r rsm.Reader) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, refs := range rsm.ScanPrefix(r, checkpointTable.key()) {
			if !yield(refs) {
				return
			}
		}
		// A parked backup's refs are all in its last checkpoint, and it may wait for an officer for any length of time.
		pinned := pinnedParents(r, func(u *Upload) bool { return !u.Expected })
		for k, refs := range rsm.ScanPrefix(r, retiredTable.key()) {
			if pinned[vault.BackupID(k[prefixSize:])] && !yield(refs) {
				return
			}
		}
	}
}

// pinnedParents returns the parents of the open uploads that count.
func pinnedParents(r rsm.Reader, counts func(*Upload) bool) map[vault.BackupID]bool {
	pinned := map[vault.BackupID]bool{}
	for u := range Uploads(r) {
		if len(u.Parent) > 0 && counts(u) {
			pinned[vault.BackupID(u.Parent)] = true
		}
		for parent := range idsIn(u.Group.GetParents()) {
			pinned[parent] = true
		}
	}
	return pinned
}

// Pins are the encoded refsets that an upload keeps from cleanup.
type Pins struct {
	Parent      Base
	Checkpoints [][]byte
}

// Pinned returns what an open upload pins, or nil if it is not open.
func Pinned(r rsm.Reader, id vault.BackupID) *Pins {
	u := GetUpload(r, id)
	if u == nil {
		return nil
	}
	pins := new(Pins)
	if len(u.Parent) > 0 {
		pins.Parent = baseOf(r, vault.BackupID(u.Parent))
	}
	if u.Checkpoints > 0 {
		pins.Checkpoints = values(r, checkpointTable.key().id(id))
	}
	return pins
}

// Union decodes and joins the parts of a refset.
func Union(parts [][]byte) (refset.Set, error) {
	all := refset.Set{}
	for _, part := range parts {
		if err := all.MergeEncoded(part); err != nil {
			return nil, vault.Errorf(vault.Damaged, "read a stored refset: %v", err.Error())
		}
	}
	return all, nil
}

// Epoch returns the epoch that new uploads and checkpoints take.
func Epoch(r rsm.Reader) vault.Cycle { return vault.Cycle(readMeta(r).epoch) }

// UploadsBefore returns the open uploads that hold an epoch before this one. Cleanup waits for them (R9).
func UploadsBefore(r rsm.Reader, epoch vault.Cycle) (ids []vault.BackupID) {
	for u := range Uploads(r) {
		if vault.Cycle(u.Epoch) < epoch && !u.Expected {
			ids = append(ids, u.ID())
		}
	}
	return ids
}
