package tally

import (
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

const (
	// rowSize is that of a range in a page: its name, the byte 1 if it is unsettled, and its digest.
	rowSize = 8 + 1 + digestSize
	// bridged is how many items that both copies have are read all the same, to save asking for a further span.
	bridged = 4096
)

// Copy is one copy of a table, as far as a comparison needs it.
type Copy struct {
	Ranges
	State rsm.Reader
	// Unsettled has the ranges whose digests do not tell all, since a change to one of their items is under way.
	Unsettled map[Range]bool
}

// Page returns up to so many rows from a range on, for the other copy's Unlike.
func (c Copy) Page(first Range, rows int) (page []byte) {
	for at, digest := range c.From(c.State, first) {
		unsettled := byte(0)
		if c.Unsettled[at] {
			unsettled = 1
		}
		if page = digest.append(append(binary.BigEndian.AppendUint64(page, uint64(at)), unsettled)); len(page) == rows*rowSize {
			break
		}
	}
	return page
}

// Unlike returns spans that hold every item of the other copy's page which this copy may lack, or have otherwise.
// The next page starts at next. There is none if that is 0.
func (c Copy) Unlike(page []byte) (spans []Span, next Range, _ error) {
	if len(page)%rowSize != 0 {
		return nil, 0, vault.Errorf(vault.Failed, "a page of digests is malformed")
	} else if len(page) == 0 {
		return nil, 0, nil
	}
	own, last := map[Range]Digest{}, c.Of(page[len(page)-rowSize:])
	for at, digest := range c.From(c.State, c.Of(page)) {
		if at > last {
			break
		}
		own[at] = digest
	}
	var first Range
	alike := uint64(bridged) // items since the last range that differed
	for row := range slices.Chunk(page, rowSize) {
		at, theirs := c.Of(row), Parse(row[9:])
		if row[8] == 0 && !c.Unsettled[at] && own[at] == theirs {
			alike += theirs.Count
			continue
		}
		if len(spans) == 0 || alike >= bridged {
			first, spans = at, append(spans, Span{})
		}
		spans[len(spans)-1], alike = c.Span(first, at), 0
	}
	return spans, last + 1<<c.Bits, nil
}
