// Package vault holds the names that every layer shares: sites, nodes, backups,
// packs, chunks, roles and error kinds. It does no I/O and imports nothing else
// from this module.
package vault

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"
)

// Site is one of the two sites. It indexes arrays of length Sites.
type Site uint8

// Sites is how many sites a cluster has.
const Sites = 2

// Other returns the opposite site.
func (s Site) Other() Site { return s ^ 1 }

// CellID names a cell and its twin.
type CellID uint16

// NodeID names a node. It is unique across both sites, never 0 and never reused.
type NodeID uint32

// Cycle numbers a site's cleanup cycles. An upload's epoch is a Cycle too.
type Cycle uint64

// Cycles holds one Cycle for each site. The two sites count apart.
type Cycles [Sites]Cycle

// AtLeast reports whether c has reached floor at both sites.
func (c Cycles) AtLeast(floor Cycles) bool { return c[0] >= floor[0] && c[1] >= floor[1] }

// Min returns the earlier cycle for each site.
func (c Cycles) Min(o Cycles) Cycles { return Cycles{min(c[0], o[0]), min(c[1], o[1])} }

// BackupID names an upload and the backup that it becomes.
//
// Its bytes are the cell (2), the creation time in milliseconds with the home
// site in the lowest bit (6), and 8 random bytes. The time only keeps new
// records together on disk; nothing may read it as a date.
type BackupID [16]byte

// NewBackupID makes an ID from a time in Unix milliseconds and 64 random bits.
func NewBackupID(cell CellID, home Site, unixMilli int64, random uint64) BackupID {
	return newID(cell, uint64(unixMilli)<<1|uint64(home), random)
}

// Cell returns the cell whose catalog holds the backup.
func (id BackupID) Cell() CellID { return CellID(binary.BigEndian.Uint16(id[:])) }

// AskedAt returns the time that the ID was made with, in Unix milliseconds. That is the client's, if it gave one.
func (id BackupID) AskedAt() int64 { return int64(binary.BigEndian.Uint64(id[:]) & (1<<48 - 1) >> 1) }

// Home returns the site that orders the backup's changes.
func (id BackupID) Home() Site { return Site(id[7] & 1) }

// StampBytes is how many of an ID's first bytes hold its cell, its time and its home.
const StampBytes = 8

// originBits are those of an ID's random bytes that it keeps in every cluster.
const originBits = 1<<48 - 1

// Again returns an ID for a backup that is imported with this one as its origin. Each try has its own, and all print alike at first.
func (id BackupID) Again(cell CellID, home Site, try uint16) BackupID {
	return NewBackupID(cell, home, id.AskedAt(), uint64(try)<<48|binary.BigEndian.Uint64(id[StampBytes:])&originBits)
}

// SameOrigin reports whether either ID may have come from the other, or both from a third, by Again.
func (id BackupID) SameOrigin(other BackupID) bool { return id.Again(0, 0, 0) == other.Again(0, 0, 0) }

// String prints the bytes in reverse, so that a short prefix is unique.
func (id BackupID) String() string {
	slices.Reverse(id[:])
	return hex.EncodeToString(id[:])
}

// ParseBackupID reads what String wrote.
func ParseBackupID(text string) (BackupID, error) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(BackupID{}) {
		return BackupID{}, Errorf(NotFound, "no such backup: %q is not a backup ID", text)
	}
	slices.Reverse(raw)
	return BackupID(raw), nil
}

// MarshalText implements encoding.TextMarshaler.
func (id BackupID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *BackupID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseBackupID(string(text))
	return err
}

// PackID names a pack at both sites. Its bytes are the cell (2), the creation
// time in milliseconds (6, for locality only) and 8 random bytes.
type PackID [16]byte

// NewPackID makes an ID from a time in Unix milliseconds and 64 random bits.
func NewPackID(cell CellID, unixMilli int64, random uint64) PackID {
	id := PackID(newID(cell, uint64(unixMilli), random))
	if id.IsLone() { // by chance
		id[8] = 0
	}
	return id
}

// loneMark takes the place of the first of a lone pack's random bytes.
const loneMark = "\xff\xff\xfe"

// Lone returns the ID marked as that of a pack which is written at one site only, for a backup that is to be parked.
func (id PackID) Lone() PackID {
	copy(id[8:], loneMark)
	return id
}

// IsLone reports whether the ID has that mark. The other site may have copied the pack since.
func (id PackID) IsLone() bool { return id == id.Lone() }

// urgentMark takes the place of the first of an urgent pack's random bytes.
const urgentMark = "\xff\xff\xff"

// Urgent returns the ID marked as that of a pack which may use the headroom of full disks.
func (id PackID) Urgent() PackID {
	copy(id[8:], urgentMark)
	return id
}

// IsUrgent reports whether the ID has that mark. One in 16 million has it by chance, which does no harm.
func (id PackID) IsUrgent() bool { return id == id.Urgent() }

// Cell returns the cell that stores the pack.
func (id PackID) Cell() CellID { return CellID(binary.BigEndian.Uint16(id[:])) }

// Made returns when the pack was begun, by a clock that may be wrong. It is only a hint.
func (id PackID) Made() time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(id[:]) & (1<<48 - 1)))
}

// Compare orders packs by cell, then by age.
func (id PackID) Compare(o PackID) int { return bytes.Compare(id[:], o[:]) }

func (id PackID) String() string { return hex.EncodeToString(id[:]) }

func newID(cell CellID, stamp, random uint64) (id [16]byte) {
	binary.BigEndian.PutUint64(id[:], uint64(cell)<<48|stamp&(1<<48-1))
	binary.BigEndian.PutUint64(id[8:], random)
	return id
}

// ID16 converts a message's field to a BackupID or a PackID.
func ID16[T ~[16]byte](raw []byte) (T, error) {
	if len(raw) != 16 {
		return T{}, Errorf(Invalid, "an ID has 16 bytes, not %d", len(raw))
	}
	return T(raw), nil
}

// MaxSlots is the most chunks that a pack holds.
const MaxSlots = 4096

// Ref is a chunk's address. It is the same at both sites and never changes.
// The zero Ref means "none".
type Ref struct {
	Pack PackID
	Slot uint16
}

// RefSize is the length of an encoded Ref.
const RefSize = 18

// IsZero reports whether r names no chunk.
func (r Ref) IsZero() bool { return r == Ref{} }

// Compare orders refs by pack, then by slot.
func (r Ref) Compare(o Ref) int { return cmp.Or(r.Pack.Compare(o.Pack), cmp.Compare(r.Slot, o.Slot)) }

// Append adds r's RefSize bytes to dst.
func (r Ref) Append(dst []byte) []byte {
	return binary.BigEndian.AppendUint16(append(dst, r.Pack[:]...), r.Slot)
}

// AppendRefs adds the refs to dst, one after another.
func AppendRefs(dst []byte, refs []Ref) []byte {
	dst = slices.Grow(dst, len(refs)*RefSize)
	for _, r := range refs {
		dst = r.Append(dst)
	}
	return dst
}

// ParseRef reads one encoded Ref.
func ParseRef(raw []byte) (Ref, error) {
	if len(raw) != RefSize {
		return Ref{}, Errorf(Invalid, "a ref has %d bytes, not %d", RefSize, len(raw))
	}
	r := Ref{Pack: PackID(raw), Slot: binary.BigEndian.Uint16(raw[len(PackID{}):])}
	if r.Slot >= MaxSlots {
		return Ref{}, Errorf(Invalid, "slot %d is past the limit of %d", r.Slot, MaxSlots)
	}
	return r, nil
}

// ParseRefs reads what AppendRefs wrote.
func ParseRefs(raw []byte) ([]Ref, error) {
	refs := make([]Ref, 0, len(raw)/RefSize)
	for one := range slices.Chunk(raw, RefSize) {
		r, err := ParseRef(one)
		if err != nil {
			return nil, err
		}
		refs = append(refs, r)
	}
	return refs, nil
}

// ChunkKey is the keyed hash of a chunk's plain bytes, and encrypts them.
type ChunkKey [32]byte

// ChunkID is a chunk's public name. It does not reveal the key.
type ChunkID [32]byte

// ID returns the name of the chunk that k opens.
func (k *ChunkKey) ID() ChunkID { return sha256.Sum256(k[:]) }

// Pointer is all that is needed to fetch, decrypt and verify one chunk.
type Pointer struct {
	Ref  Ref
	Key  ChunkKey
	Size uint32 // plain bytes
}

// PointerSize is the length of an encoded Pointer.
const PointerSize = RefSize + len(ChunkKey{}) + 4

// Append adds p's PointerSize bytes to dst.
func (p Pointer) Append(dst []byte) []byte {
	return binary.BigEndian.AppendUint32(append(p.Ref.Append(dst), p.Key[:]...), p.Size)
}

// ParsePointer reads one encoded Pointer.
func ParsePointer(raw []byte) (Pointer, error) {
	if len(raw) != PointerSize {
		return Pointer{}, Errorf(Invalid, "a pointer has %d bytes, not %d", PointerSize, len(raw))
	}
	ref, err := ParseRef(raw[:RefSize])
	return Pointer{Ref: ref, Key: ChunkKey(raw[RefSize:]), Size: binary.BigEndian.Uint32(raw[PointerSize-4:])}, err
}

// BackupKey seals one backup's root, paths and labels. Destroying it erases the backup.
type BackupKey [32]byte
