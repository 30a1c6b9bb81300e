// Package record is the format of a keyed record that both sites keep.
//
// Copies of a record may be merged in any order, any number of times, and come to the same result. A version stays
// until a write that has seen it replaces it. Two writes that have not seen each other both stay:
//
//	east: hold "court" is released     versions: [removed]
//	west, cut off: the hold is added   versions: [the old hold, the new hold]
//	merged, at either site             versions: [removed, the new hold]
//
// So whoever reads a kind must say what several values mean. It takes the one that protects data.
package record

import (
	"bytes"
	"slices"
)

// Kind names a table of records. It is stored, so no value may change.
type Kind uint8

// The kinds.
const (
	// Quota has a pattern of sources as its key, and a number of bytes (8, big-endian) as its value.
	Quota Kind = 1
	// Revocation has a serial or a site.NameKey as its key, and a site.Revocation as its value.
	Revocation Kind = 2
	// Suspension is like Revocation, for a person's credential that one site has revoked alone. It can be removed.
	Suspension Kind = 20
	// Bucket has a bucket's name as its key, and an api.Bucket as its value.
	Bucket Kind = 3
	// S3Key has an access key as its key, and a sealed api.S3Key as its value.
	S3Key Kind = 4
	// FlaggedImages has a source as its key, and an api.FlaggedChains as its value.
	FlaggedImages Kind = 30
	// FlaggedAlone has a source, the byte 0 and a chain (8, big-endian) as its key, and the byte 1 as its value.
	FlaggedAlone Kind = 80
	// Approval has a slot's number (4, big-endian) as its key, and an api.Approval as its value.
	Approval Kind = 40
	// ErasurePass has such a key, and an api.ErasurePass as its value.
	ErasurePass Kind = 41
	// Job has a job's name as its key, and an api.Job as its value.
	Job Kind = 50
	// JobRun has a source as its key, and the ID of the last request that its jobs run as its value.
	// It counts only below level 4.
	JobRun Kind = 51
	// RunRequest has a pattern of sources, the byte 0 and a number (1) as its key, and an api.RunRequest as its value.
	RunRequest Kind = 110
	// RetiredJob has the ID of a job's last backup as its key, and a date in Unix milliseconds (8, big-endian) as its value.
	RetiredJob Kind = 100
	// JobRemoval has a job's name as its key, and the date of its last removal as such a value.
	JobRemoval Kind = 101
	// JobInput has a job's name, the byte 0 and a file that it no longer saves as its key, and that file's command or disk as its value.
	JobInput Kind = 140
	// Archive has an archive's name as its key, and an api.Archive as its value. It is never removed.
	Archive Kind = 160
	// Lineage ties an imported redacted copy to the backups that it was made from. It is never removed.
	Lineage Kind = 163
	// KeptCredentials has a generation (4, big-endian) and a part (1) as its key. Its value is the byte 1, and in order
	// the marks (8, big-endian) of the older certificates that the generation accepts.
	KeptCredentials Kind = 170
	// Officer has a name that has had the compliance role as its key, and the byte 1 as its value. It is never removed.
	Officer Kind = 60
)

// OnNodes reports whether every node keeps a copy of a kind, to judge clients by (R20). Cell 0 alone keeps the others.
func (k Kind) OnNodes() bool {
	return k == Quota || k == Revocation || k == Suspension || k == Officer || k == KeptCredentials
}

// Addable reports whether one site alone may add to a kind (R26).
func (k Kind) Addable() bool { return k.OnNodes() || k == FlaggedAlone || k == RunRequest }

// Marked reports whether the high-water marks name the changes to a kind (R16). A node's own copy outlasts old disks without them.
// Officers have both, since the marks also guard their credentials' records, and an operator can overrule the marks.
func (k Kind) Marked() bool { return !k.Addable() || k == Officer }

// AnyKind accepts every kind.
func AnyKind(Kind) bool { return true }

// Values returns the record's distinct values, in order. An empty one is a removal. A nil record has none.
func (r *Record) Values() (values [][]byte) {
	for _, version := range r.GetVersions() {
		values = append(values, version.GetValues()...)
	}
	slices.SortFunc(values, bytes.Compare)
	return slices.CompactFunc(values, bytes.Equal)
}

// Exists reports whether any of the record's values is not a removal.
func (r *Record) Exists() bool {
	return slices.ContainsFunc(r.Values(), func(value []byte) bool { return len(value) > 0 })
}

// Revision changes with each write to the record. Revisions have no order. That of a nil record is 0.
func (r *Record) Revision() uint64 { return r.GetSeen().Digest() }

// Holds reports whether a write is among the record's versions.
func (r *Record) Holds(dot *Dot) bool {
	return slices.ContainsFunc(r.GetVersions(), func(v *Version) bool { return compareDots(v.GetDot(), dot) == 0 })
}

// Replace returns the record that a write makes of old, which may be nil.
func Replace(old *Record, key []byte, dot *Dot, values ...[]byte) *Record {
	return &Record{
		Kind: dot.Kind, Key: key, Versions: []*Version{{Dot: dot, Values: values}}, Seen: old.GetSeen().With(dot),
	}
}

// Add is Replace for a write that leaves the other versions in place.
func Add(old *Record, key []byte, dot *Dot, value []byte) *Record {
	next := Replace(old, key, dot, value)
	next.Versions = sorted(append(next.Versions, old.GetVersions()...))
	return next
}

// Merge returns what two copies of a record know together. a may be nil.
func Merge(a, b *Record) *Record {
	merged := &Record{Kind: b.Kind, Key: b.Key, Seen: a.GetSeen().With(b.GetSeen().GetDots()...)}
	for _, version := range a.GetVersions() {
		if b.Holds(version.GetDot()) || !b.GetSeen().Has(version.GetDot()) {
			merged.Versions = append(merged.Versions, version)
		}
	}
	for _, version := range b.GetVersions() {
		if !a.GetSeen().Has(version.GetDot()) {
			merged.Versions = append(merged.Versions, version)
		}
	}
	merged.Versions = sorted(merged.Versions)
	return merged
}

func sorted(versions []*Version) []*Version {
	slices.SortFunc(versions, func(a, b *Version) int { return compareDots(a.GetDot(), b.GetDot()) })
	return versions
}
