package backup

import (
	"bytes"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// piece is a chunk of a file. It has its ref from the parent, or else waits for one.
type piece struct {
	vault.Pointer
	at      int32 // in its batch's buffer
	hint    splitHint
	offset  int64       // in its file, if it has a hint
	edits   *editCounts // its file's, likewise
	pending *pending
	split   *tree.Extent // the parent's, if that is split
}

func (p *piece) end() int { return int(p.at) + int(p.Size) }

// cut turns the bytes that a step has read into pieces.
func (p *pipeline) cut(b *batch, s *step, from, to int) {
	c := chunker{run: p.run, data: b.buffer.Bytes[:to], before: s.before, splittable: s.splittable}
	bufferOffset := s.offset - int64(from) // in the file
	s.firstPiece, s.before = len(b.pieces), nearby{}
	var guesses []piece
	if b.carryIn != nil {
		// Where the last batch's cuts end is not known yet. Cuts from any start soon fall into step with them.
		if skip := p.cutter.Next(c.data[from:]); skip > 0 {
			guesses = c.appendAll(make([]piece, 0, cap(b.pieces)), from+skip, nil)
		}
		carried := <-b.carryIn
		from -= copy(c.data[from-len(carried):], carried)
		b.carryIn, c.last, c.expected = nil, piece{}, place{}
	} else if s.offset == 0 {
		c.expected = place{set: c.before[1]}
	}
	if b.pieces = c.appendAll(b.pieces, from, guesses); len(b.pieces) > s.firstPiece {
		from = b.pieces[len(b.pieces)-1].end()
	}
	if s.unfinished {
		b.carryOut <- slices.Clone(c.data[from:])
	} else if from < to {
		b.pieces = append(b.pieces, c.name(from, to-from, piece{}))
	}
	s.endPiece = len(b.pieces)
	for i := s.firstPiece; i < s.endPiece && s.splittable; i++ {
		if one := &b.pieces[i]; one.Ref.IsZero() && int(one.Size) > p.cutter.Min() {
			one.offset, one.edits = bufferOffset+int64(one.at), &s.file.edits
			one.hint = c.before.hintFor(one.offset, int64(one.Size), one.edits)
		}
	}
}

// chunker cuts and names a stretch of a file, exactly as a plain scan would. It skips the scan where
// the hash shows that the next chunk is the one that came next in the file's earlier version (RapidCDC).
type chunker struct {
	*run
	data       []byte
	before     nearby
	last       piece
	expected   place
	splittable bool
}

// inherit gives a piece the ref of the parent's chunk with its key, unless its file may not hold that one.
func (c *chunker) inherit(p *piece, old *tree.Extent) {
	if !old.IsSplit() {
		p.Ref = old.Ref
	} else if c.splittable {
		p.Ref, p.split = old.Ref, old
	}
}

// appendAll appends the whole chunks from an offset on. Once one starts where a guess does, the other guesses are right too.
func (c *chunker) appendAll(pieces []piece, from int, guesses []piece) []piece {
	for {
		for len(guesses) > 0 && int(guesses[0].at) < from {
			guesses = guesses[1:]
		}
		if len(guesses) > 0 && int(guesses[0].at) == from {
			return append(pieces, guesses...)
		}
		if c.last = c.next(from); c.last.Size == 0 {
			return pieces
		}
		pieces, from = append(pieces, c.last), c.last.end()
	}
}

// next returns the chunk that starts at an offset, or an empty one if the data ends first.
func (c *chunker) next(from int) piece {
	rest := c.data[from:]
	if c.last.Size > 0 && bytes.HasPrefix(rest, c.data[c.last.at:c.last.end()]) { // as in a run of zeros
		return piece{Pointer: c.last.Pointer, split: c.last.split, at: int32(from)}
	}
	var tried piece
	// The earlier chunk may have been cut short by a hole or by the end of its file.
	if old := c.expected.extent(); old != nil && !old.IsHole() && old.Length <= int64(len(rest)) && c.cutter.MayEnd(rest[:old.Length]) {
		tried = piece{Pointer: vault.Pointer{Key: c.Codec.Key(rest[:old.Length]), Size: uint32(old.Length)}, at: int32(from)}
		if tried.Key == old.ChunkKey() {
			c.inherit(&tried, old)
			c.expected.index++
			return tried
		}
	}
	if length := c.cutter.Next(rest); length > 0 {
		return c.name(from, length, tried)
	}
	return piece{}
}

// name hashes a chunk, unless it is the one that was just tried, and looks for it in the earlier version.
func (c *chunker) name(from, length int, tried piece) piece {
	if int(tried.Size) != length {
		tried = piece{Pointer: vault.Pointer{Key: c.Codec.Key(c.data[from:][:length]), Size: uint32(length)}, at: int32(from)}
	}
	if found := c.before.find(&tried.Key); found.set != nil {
		c.expected = found
		c.inherit(&tried, found.extent())
	}
	c.expected.index++ // an edit mostly leaves the number of chunks as it was
	return tried
}
