package index

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/lsm"
)

// The stored format, which docs/formats/index.md describes.
const (
	formatVersion  = 4
	plainVersion   = 3 // the last whose summary has only counts. It is written below format level 4
	firstDisguised = 2 // the first version whose keys are not the chunks' IDs
	entryPrefix    = 'e'
	summaryKey     = "s"
	summaryBytes   = 25
	// What follows them is eight numbers and a flag, a row for each digest that is not zero, and a checksum.
	cacheBytes  = 8*8 + 1
	digestBytes = 2 + 8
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
		} else if len(raw) < summaryBytes || len(raw) > summaryBytes && raw[0] <= plainVersion {
			return 0, lsm.Point{}, errors.New("its summary is damaged")
		} else if raw[0] < firstDisguised {
			return 0, lsm.Point{}, errors.New("an earlier release wrote it, with the chunks' own IDs")
		}
		return entryPrefix, lsm.Point{Note: raw}, nil
	},
}

// listPrefix and a name are the key of a second record of each entry that has several copies. They sort after all names.
const listPrefix = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"

// summary is stored with each flush, and describes the disk as that flush leaves it.
type summary struct {
	entries, duplicates int64
	wholeUntil          int64 // nothing published before this time is missing

	// The rest is a cache. If it does not verify, it is worked out again from the entries.
	journal extent
	marks
	summed  bool // the digests are those of all entries
	digests digests
}

// marks say how far upkeep has come.
type marks struct {
	checked uint64 // the changes before this number have been checked against the directories
	cursor  uint64 // the patrol's place
	owed    uint64 // the places from there on that it must pass without waiting for its turns
	// In Unix milliseconds: when it was last compared with the other copies, and until when its journal may lack drops that it took.
	compared, lostUntil int64
}

func (sum *summary) encode(withCache bool) []byte {
	raw := []byte{plainVersion}
	for _, field := range []int64{sum.entries, sum.duplicates, sum.wholeUntil} {
		raw = binary.BigEndian.AppendUint64(raw, uint64(field))
	}
	if !withCache {
		return raw
	}
	raw[0] = formatVersion
	for _, field := range []uint64{sum.journal.first, sum.journal.end, uint64(sum.journal.horizon), sum.checked, sum.cursor, sum.owed, uint64(sum.compared), uint64(sum.lostUntil)} {
		raw = binary.BigEndian.AppendUint64(raw, field)
	}
	if raw = append(raw, 0); sum.summed {
		raw[len(raw)-1] = 1
		for p, digest := range &sum.digests {
			if digest != 0 {
				raw = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(raw, uint16(p)), digest)
			}
		}
	}
	return binary.BigEndian.AppendUint32(raw, crc32.Checksum(raw, castagnoli))
}

// parseSummary takes what format has accepted, or nil for a new store.
func parseSummary(raw []byte) *summary {
	if raw == nil {
		return &summary{journal: extent{horizon: never}, summed: true}
	}
	field := func(i int) uint64 { return binary.BigEndian.Uint64(raw[1+8*i:]) }
	sum := &summary{entries: int64(field(0)), duplicates: int64(field(1)), wholeUntil: int64(field(2))}
	sum.journal.horizon, sum.owed = never, round
	body := raw[:len(raw)-crc32.Size]
	rows := body[min(summaryBytes+cacheBytes, len(body)):]
	if len(body) < summaryBytes+cacheBytes || len(rows)%digestBytes != 0 || crc32.Checksum(body, castagnoli) != binary.BigEndian.Uint32(raw[len(body):]) {
		return sum
	}
	journal, at := extent{field(3), field(4), int64(field(5))}, marks{field(6), field(7), field(8), int64(field(9)), int64(field(10))}
	if journal.first > journal.end || at.checked > journal.end || at.cursor >= round || at.owed > round {
		return sum
	}
	sum.journal, sum.marks, sum.summed = journal, at, body[summaryBytes+cacheBytes-1] != 0
	for row := range slices.Chunk(rows, digestBytes) {
		sum.digests[binary.BigEndian.Uint16(row)%partitions] = binary.BigEndian.Uint64(row[2:])
	}
	return sum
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
