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
	// Young is the generation of the backups that could go soon.
	Young = 0
	// generationSpan is how far apart the locks of one older generation may end.
	generationSpan = 91 * 24 * time.Hour
)

// Generation is a group of backups whose locks end at about the same time.
type Generation struct {
	ID uint32
	// LastLoss changes whenever the generation loses a member.
	LastLoss uint64
}

func generationOf(lock *Period) uint32 {
	if lock == nil {
		return Young
	}
	return uint32(1 + max(lock.Until, 0)/generationSpan.Milliseconds())
}

func (b *Backup) rootKey(r rsm.Reader, part uint32) key {
	return keyFor(r, rootTable).u32(b.Generation).u64(b.RootIndex).id(b.ID()).u32(part)
}

// EncodedRefs returns the parts of the backup's refset.
func (b *Backup) EncodedRefs(r rsm.Reader) [][]byte {
	parts := make([][]byte, b.RootParts)
	for i := range parts {
		parts[i] = r.Get(b.rootKey(r, uint32(i)))
	}
	return parts
}

func (m *machine) fileRoot(b *Backup, parts [][]byte) {
	b.Generation, b.RootIndex, b.RootParts = generationOf(b.Lock), m.at.Index, uint32(len(parts))
	for i, part := range parts {
		m.Set(b.rootKey(m, uint32(i)), part)
	}
}

func (m *machine) unfileRoot(b *Backup) [][]byte {
	parts := b.EncodedRefs(m)
	for i := range b.RootParts {
		m.Delete(b.rootKey(m, i))
	}
	m.Set(lossTable.key().u32(b.Generation), number(m.at.Index))
	return parts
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
func Roots(r rsm.Reader, generation uint32, after uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		end := rsm.PrefixEnd(rootTable.key().u32(generation))
		for k, refs := range r.Scan(rootTable.key().u32(generation).u64(after+1), end) {
			if !yield(numberIn(k[prefixSize+4:]), refs) {
				return
			}
		}
	}
}

// FiledBetween yields the backups whose refs the log filed after one index and up to another, each with a place from which
// a later call can go on. Nil is the start. A backup is filed again if its lock moves it to another generation.
func FiledBetween(r rsm.Reader, after, upTo uint64, place []byte) iter.Seq2[[]byte, vault.BackupID] {
	const placeSize = 4 + 8 + idSize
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
type Pins struct{ Parent, Checkpoints [][]byte }

// Pinned returns what an open upload pins, or nil if it is not open.
func Pinned(r rsm.Reader, id vault.BackupID) *Pins {
	u := GetUpload(r, id)
	if u == nil {
		return nil
	}
	pins := new(Pins)
	if len(u.Parent) > 0 {
		if b := liveBackup(r, vault.BackupID(u.Parent)); b != nil {
			pins.Parent = b.EncodedRefs(r)
		} else if b := ParkedRecord(r, vault.BackupID(u.Parent)); b != nil {
			pins.Parent = b.EncodedRefs(r)
		} else {
			pins.Parent = values(r, retiredTable.key().id(vault.BackupID(u.Parent)))
		}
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
