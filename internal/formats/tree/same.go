package tree

import (
	"bytes"
	"cmp"
	"context"
	"iter"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Stored is a file's content, and the means to read it.
type Stored struct {
	Content
	Nodes Fetch
	// Chunk appends a chunk's bytes.
	Chunk func(ctx context.Context, dst []byte, p *vault.Pointer) ([]byte, error)
}

// side is a position in one of two contents of the same size.
type side struct {
	Stored
	next   func() (Extent, error, bool)
	at     Extent
	left   int64 // of that extent
	isRead bool
	plain  []byte // all of it, or nil for zeros
}

// SameBytes goes by the chunks' keys, since one chunk can be stored under two refs.
// Equal bytes need not be cut alike, so it reads the data where the cuts differ, up to the first difference.
func SameBytes(ctx context.Context, a, b Stored) (bool, error) {
	nextX, stopX := iter.Pull2(a.Chunks(ctx, a.Nodes))
	defer stopX()
	nextY, stopY := iter.Pull2(b.Chunks(ctx, b.Nodes))
	defer stopY()
	x, y := &side{Stored: a, next: nextX}, &side{Stored: b, next: nextY}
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
			if err := cmp.Or(x.read(ctx), y.read(ctx)); err != nil || !sameStretch(x.stretch(length), y.stretch(length)) {
				return false, err
			}
		}
		x.left, y.left = x.left-length, y.left-length
	}
}

// fill leaves nothing left only at the end.
func (s *side) fill() (err error) {
	if s.left == 0 {
		last := s.at
		s.at, err, _ = s.next()
		s.left, s.isRead = s.at.Length, s.isRead && last.Pointer == s.at.Pointer // a run of zeros repeats one chunk
	}
	return err
}

func (s *side) read(ctx context.Context) (err error) {
	if s.isRead || s.at.IsHole() {
		return nil
	}
	s.isRead, s.plain = true, nil
	stored := Content{Extents: []Extent{s.at}}
	if s.at.IsSplit() {
		stored, err = stored.Below(ctx, s.Nodes, s.at)
	}
	for i := 0; i < len(stored.Extents) && err == nil; i++ {
		s.plain, err = s.Chunk(ctx, s.plain, &stored.Extents[i].Pointer)
	}
	if err == nil && int64(len(s.plain)) != s.at.Length {
		return vault.Errorf(vault.Damaged, "a chunk is not of the size that its tree gives")
	}
	if isZeros(s.plain) {
		s.plain = nil
	}
	return err
}

// stretch returns the next bytes, or nil for zeros.
func (s *side) stretch(length int64) []byte {
	if s.at.IsHole() || s.plain == nil {
		return nil
	}
	return s.plain[s.at.Length-s.left:][:length]
}

func sameStretch(a, b []byte) bool {
	if a == nil || b == nil {
		return isZeros(a) && isZeros(b)
	}
	return bytes.Equal(a, b)
}

func isZeros(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }
