package rebuild

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/escrow"
)

// The marks find a protection by its entry in a trail, and the trails are copied before the records, which would else be audited twice.
// So before a log copies anything, it notes which entries are backed by its records, and until it is current no others prove anything,
// to its own marks, its twin or a client. The note grows only by what was backed in a twin of which the log has all the records (R16).

// maxMoved bounds the moved entries in a note. Marks name the last ones.
const maxMoved = 1024

var errTwinChanged = vault.Errorf(vault.Unavailable, "the twin's state changed while it was read")

// unbackedPrefix begins a seekCommand in which an earlier build noted the first entry of each trail that proves nothing, or 0.
var unbackedPrefix = append([]byte{seekCommand}, make([]byte, sha256.Size+8-8*vault.Sites)...)

func applyBacking(store rsm.Writer, command []byte) error {
	note := new(Backing)
	if note.UnmarshalVT(command[1:]) != nil || len(note.Trails) != 0 && len(note.Trails) != vault.Sites {
		return vault.Errorf(vault.Invalid, "a note on the trails is malformed")
	}
	if note.Serial != backingOf(store).Serial+1 {
		return vault.Errorf(vault.Unavailable, "another leader has changed the note on the trails")
	}
	store.Set(backingKey, command)
	return nil
}

// backingOf returns the log's note. Without one of this build's, it goes by what an earlier build has left.
func backingOf(r rsm.Reader) *Backing {
	note := new(Backing)
	if command := r.Get(backingKey); command != nil {
		_ = note.UnmarshalVT(command[1:]) // applyBacking has checked it
	} else if !established(r) {
		note.Trails = []*Backed{{}, {}}
	} else if numbers, noted := bytes.CutPrefix(r.Get(soughtKey), unbackedPrefix); noted {
		for number := range slices.Chunk(numbers, 8) {
			note.Trails = append(note.Trails, &Backed{UpTo: binary.BigEndian.Uint64(number) - 1}) // 0 wraps to all
		}
	}
	return note
}

// backedIn returns a trail's backed entries, as a value that the caller may change.
func backedIn(r rsm.Reader, origin vault.Site) *Backed {
	backed := &Backed{UpTo: math.MaxUint64}
	if trails := backingOf(r).Trails; len(trails) > 0 {
		backed = trails[origin]
	}
	length, _ := catalog.TrailEnd(r, origin)
	backed.UpTo = min(backed.UpTo, length)
	return backed
}

// awaitsCase reports whether the first site's trail has brought a case's entry ahead of its change, which is still a deposit here.
// Such a log is no witness for that trail, and makes the change before it serves.
func awaitsCase(r rsm.Reader) bool { return escrow.Unfinished(r, rsm.Cases) }

// proven yields the digests of the backed protections at a number or, since entries may be moved to the end, after it.
func proven(r rsm.Reader, origin vault.Site, number, furthest uint64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		backed := backedIn(r, origin)
		for _, digest := range catalog.Protections(r, origin, number, min(furthest, backed.UpTo)) {
			if !yield(digest) {
				return
			}
		}
		for _, moved := range backed.Moved {
			if moved.Number >= number && !yield(moved.Digest) {
				return
			}
		}
	}
}

// provenFrom returns the first of those, or nil.
func provenFrom(r rsm.Reader, origin vault.Site, number uint64) []byte {
	for digest := range proven(r, origin, number, math.MaxUint64) {
		return digest
	}
	return nil
}

// proves reports whether one of those has a digest. Another history may have used the number.
func proves(r rsm.Reader, origin vault.Site, number, furthest uint64, digest []byte) bool {
	for found := range proven(r, origin, number, furthest) {
		if bytes.Equal(found, digest) {
			return true
		}
	}
	return false
}

func hashAt(r rsm.Reader, origin vault.Site, number uint64) []byte {
	hash := sha256.Sum256(catalog.TrailEntry(r, origin, number))
	return hash[:]
}

// nextBacking returns the note that an edit makes of all that is backed now, or nil if the log has that one.
func (s *Service) nextBacking(edit func(r rsm.Reader, trails []*Backed)) *Backing {
	state, release := s.Log.Snapshot()
	defer release()
	note := backingOf(state)
	next := &Backing{Serial: note.Serial, Trails: []*Backed{backedIn(state, 0), backedIn(state, 1)}}
	if edit(state, next.Trails); note.Serial > 0 && proto.Equal(next, note) {
		return nil
	}
	next.Serial++
	return next
}

func (s *Service) logBacking(ctx context.Context, note *Backing) error {
	if note == nil {
		return nil
	}
	raw, err := note.MarshalVT()
	if err == nil {
		_, err = s.Log.Propose(ctx, rsm.Rebuild, append([]byte{backingCommand}, raw...))
	}
	return err
}

// beginCopy comes before anything is copied. All that counted until now goes on counting, so a copy that breaks off closes no cell.
func (s *Service) beginCopy(ctx context.Context) error {
	if err := s.Log.Barrier(ctx); err != nil {
		return err
	}
	return s.logBacking(ctx, s.nextBacking(func(rsm.Reader, []*Backed) {}))
}

// noteMoves comes before the cell takes entries of its own trail from the twin's copy, which may push backed ones to the end.
func (s *Service) noteMoves(ctx context.Context, entries [][]byte) error {
	own := s.Peers.Self().SiteID()
	return s.logBacking(ctx, s.nextBacking(func(r rsm.Reader, trails []*Backed) {
		backed := trails[own]
		if unmoved := catalog.Unmoved(r, own, entries); unmoved < backed.UpTo {
			moved := lastNamed(catalog.Protections(r, own, unmoved+1, backed.UpTo), func([]byte) bool { return true })
			backed.UpTo, backed.Moved = unmoved, lastFew(append(moved, backed.Moved...))
		}
	}))
}

// finishCopy comes once all of the twin's records and registries are here, with the run that it has now.
func (s *Service) finishCopy(ctx context.Context, twin *twinReader, run uint64) error {
	if !twin.Established || len(twin.Backed) != vault.Sites { // the registries of a half-made copy are not read
		return nil
	}
	note := s.nextBacking(func(r rsm.Reader, trails []*Backed) {
		for origin, backed := range trails {
			backed.add(r, vault.Site(origin), twin.Backed[origin])
		}
	})
	if note != nil && run != twin.Run {
		return errTwinChanged
	}
	return s.logBacking(ctx, note)
}

// add takes in those of a twin's backed entries that the trail has. The chain of hashes shows whether it has the same first ones.
func (b *Backed) add(r rsm.Reader, origin vault.Site, theirs *Backed) {
	if length, _ := catalog.TrailEnd(r, origin); theirs.UpTo <= length && bytes.Equal(hashAt(r, origin, theirs.UpTo), theirs.Hash) {
		b.UpTo = max(b.UpTo, theirs.UpTo)
	}
	known := map[string]bool{}
	for _, moved := range slices.Concat(b.Moved, theirs.Moved) {
		known[string(moved.Digest)] = true
	}
	if len(known) > 0 {
		b.Moved = lastNamed(catalog.Protections(r, origin, b.UpTo+1, math.MaxUint64), func(digest []byte) bool { return known[string(digest)] })
	}
}

func lastNamed(protections iter.Seq2[uint64, []byte], wanted func(digest []byte) bool) (names []*Name) {
	for number, digest := range protections {
		if wanted(digest) {
			names = lastFew(append(names, &Name{Number: number, Digest: digest}))
		}
	}
	return names
}

func lastFew(names []*Name) []*Name { return names[max(len(names)-maxMoved, 0):] }

// endBacking is for a log that is current. What it lacks then, no mark asks for or an operator has given up.
func (s *Service) endBacking(ctx context.Context) error {
	if note := view(s, backingOf); len(note.Trails) > 0 {
		return s.logBacking(ctx, &Backing{Serial: note.Serial + 1})
	}
	return nil
}
