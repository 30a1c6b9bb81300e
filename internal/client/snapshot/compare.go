package snapshot

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// side is a position in one of two contents of the same size.
type side struct {
	snapshot *Snapshot
	next     func() (tree.Extent, error, bool)
	at       tree.Extent
	left     int64  // of that extent
	plain    []byte // all of it, once it was needed
}

// sameBytes goes by the chunks' keys, since one chunk can be stored under two refs.
// Equal bytes need not be cut alike, so it reads the data where the cuts differ, up to the first difference.
func sameBytes(from, to *Snapshot, a, b tree.Content) (bool, error) {
	nextX, stopX := iter.Pull2(a.Chunks(from.ctx, from.chunks.Tree))
	defer stopX()
	nextY, stopY := iter.Pull2(b.Chunks(to.ctx, to.chunks.Tree))
	defer stopY()
	x, y := &side{snapshot: from, next: nextX}, &side{snapshot: to, next: nextY}
	for {
		if err := cmp.Or(x.fill(), y.fill()); err != nil || x.left == 0 || y.left == 0 {
			return err == nil && x.left == y.left, err
		}
		length := min(x.left, y.left)
		aligned := x.at.Length == y.at.Length && x.left == y.left
		switch {
		case x.at.IsHole() && y.at.IsHole():
		case aligned && !x.at.IsHole() && !y.at.IsHole():
			if x.at.ChunkKey() != y.at.ChunkKey() {
				return false, nil
			}
		default:
			if err := cmp.Or(x.read(), y.read()); err != nil || !sameStretch(x.stretch(length), y.stretch(length)) {
				return false, err
			}
		}
		x.left, y.left = x.left-length, y.left-length
	}
}

// fill leaves nothing left only at the end.
func (s *side) fill() (err error) {
	if s.left == 0 {
		s.at, err, _ = s.next()
		s.left, s.plain = s.at.Length, nil
	}
	return err
}

func (s *side) read() (err error) {
	if s.plain != nil || s.at.IsHole() {
		return nil
	}
	stored := tree.Content{Extents: []tree.Extent{s.at}}
	if s.at.IsSplit() {
		stored, err = stored.Below(s.snapshot.ctx, s.snapshot.chunks.Tree, s.at)
	}
	for i := 0; i < len(stored.Extents) && err == nil; i++ {
		s.plain, err = s.snapshot.Chunk(s.snapshot.ctx, s.plain, &stored.Extents[i].Pointer)
	}
	return err
}

// stretch returns the next bytes, or nil in a hole.
func (s *side) stretch(length int64) []byte {
	if s.at.IsHole() {
		return nil
	}
	return s.plain[s.at.Length-s.left:][:length]
}

func sameStretch(a, b []byte) bool {
	if a == nil || b == nil {
		return len(bytes.TrimLeft(a, "\x00"))+len(bytes.TrimLeft(b, "\x00")) == 0
	}
	return bytes.Equal(a, b)
}
