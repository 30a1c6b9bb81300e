package index

import (
	"encoding/binary"
	"errors"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/lsm"
)

// The stored format, which docs/formats/index.md describes.
const (
	formatVersion  = 3
	firstDisguised = 2 // the first version whose keys are not the chunks' IDs
	entryPrefix    = 'e'
	summaryKey     = "s"
	summaryBytes   = 25
)

var (
	errNewerFormat = vault.Errorf(vault.Invalid, "the index was written by a newer release")
	errBadEntry    = vault.Errorf(vault.Damaged, "an entry of the index is damaged")
)

// format keeps the summary as the note of the store's point.
var format = lsm.Format{
	Space: entryPrefix, PointKey: summaryKey,
	Encode: func(_ byte, at lsm.Point) []byte { return at.Note },
	Decode: func(raw []byte) (byte, lsm.Point, error) {
		if len(raw) > 0 && raw[0] > formatVersion {
			return 0, lsm.Point{}, errNewerFormat
		} else if len(raw) != summaryBytes {
			return 0, lsm.Point{}, errors.New("its summary is damaged")
		} else if raw[0] < firstDisguised {
			return 0, lsm.Point{}, errors.New("an earlier release wrote it, with the chunks' own IDs")
		}
		return entryPrefix, lsm.Point{Note: raw}, nil
	},
}

// summary is stored with each flush, and describes the disk as that flush leaves it.
type summary struct {
	entries, duplicates int64
	wholeUntil          int64 // nothing published before this time is missing
}

func (sum summary) encode() []byte {
	raw := append(make([]byte, 0, summaryBytes), formatVersion)
	for _, field := range []int64{sum.entries, sum.duplicates, sum.wholeUntil} {
		raw = binary.BigEndian.AppendUint64(raw, uint64(field))
	}
	return raw
}

func summaryAt(at lsm.Point) summary {
	if at.Note == nil {
		return summary{}
	}
	field := func(i int) int64 { return int64(binary.BigEndian.Uint64(at.Note[1+8*i:])) }
	return summary{field(0), field(1), field(2)}
}

func (e entry) append(raw []byte) []byte {
	raw = vault.AppendRefs(e.winner.Append(raw), e.losers)
	if e.winningSlots > 0 {
		raw = binary.BigEndian.AppendUint16(raw, e.winningSlots)
	}
	return raw
}

// splitEntry parts a stored entry's refs from the count that may follow them.
func splitEntry(raw []byte) (refs []byte, winningSlots uint16) {
	if len(raw)%vault.RefSize != 2 {
		return raw, 0
	}
	return raw[:len(raw)-2], binary.BigEndian.Uint16(raw[len(raw)-2:])
}

func parseEntry(raw []byte) (e entry, err error) {
	raw, e.winningSlots = splitEntry(raw)
	first := min(len(raw), vault.RefSize)
	if e.winner, err = vault.ParseRef(raw[:first]); err == nil && len(raw) > first {
		e.losers, err = vault.ParseRefs(raw[first:])
	}
	return e, err
}
