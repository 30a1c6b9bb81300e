package backup

import (
	"os"
	"slices"
	"strconv"
)

// A trial. Chunks that an edit has changed are cut again, finer, so the next edit there costs less. The usual
// cuts stay where they are. TRIAL_FINER says by how much, and it is off without: see journal/finer-chunks.md.
var finerBy, _ = strconv.Atoi(os.Getenv("TRIAL_FINER"))

// refine returns a stretch's pieces, with the edited ones cut finer.
func (c *chunker) refine(pieces []piece) []piece {
	inherited := func(p piece) bool { return !p.Ref.IsZero() }
	refined := make([][]piece, len(pieces))
	lastOld := -1
	for i, p := range pieces {
		refined[i] = pieces[i : i+1]
		if !inherited(p) {
			refined[i] = c.cutFine(p)
		}
		if slices.ContainsFunc(refined[i], inherited) {
			lastOld = i
		}
	}
	// What follows all that is old was appended or rewritten, and not edited.
	return append(slices.Concat(refined[:lastOld+1]...), pieces[lastOld+1:]...)
}

func (c *chunker) cutFine(whole piece) (pieces []piece) {
	for from := int(whole.at); from < whole.end(); {
		length := c.fine.Next(c.data[from:whole.end()])
		if length == 0 {
			length = whole.end() - from
		}
		pieces = append(pieces, c.name(from, length, piece{}))
		from += length
	}
	return pieces
}
