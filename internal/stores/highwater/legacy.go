package highwater

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// Where the last checksums of versions 2 and 3 lie. Each has those of the versions before it too.
const (
	secondChecksumAt = 1 + EarlierLevelBytes
	thirdChecksumAt  = 1 + ThirdLevelBytes + 2*crc32.Size
)

// parseLegacy reads a mark of versions 1 to 3, which releases up to 0.5.0 wrote. A rotten one is the zero Level.
func parseLegacy(raw []byte) (Level, error) {
	switch {
	case raw[0] == 1 && checksOut(raw, firstChecksumAt): // it does not say whether the cell had served, and most have
		return Level{Removed: binary.BigEndian.Uint64(raw[1:]), Founded: true}, nil
	case raw[0] == 2 && checksOut(raw, secondChecksumAt):
		return ParseLevel(raw[1:secondChecksumAt])
	case raw[0] == 3 && checksOut(raw, thirdChecksumAt):
		return ParseLevel(slices.Concat(
			raw[1:firstChecksumAt],
			raw[firstChecksumAt+crc32.Size:secondChecksumAt],
			raw[secondChecksumAt+crc32.Size:thirdChecksumAt],
		))
	}
	return Level{}, nil
}

// splitAnnexed parts the erasures in the annex from the commit that 0.5.0 named there.
func splitAnnexed(all []Milestone) (erasures []Milestone, commit Commit) {
	for _, one := range all {
		if one.Erased {
			erasures = append(erasures, one)
		} else {
			commit = Commit{Backup: one.Backup, Era: one.Era}
		}
	}
	return erasures, commit
}
