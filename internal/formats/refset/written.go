package refset

import "encoding/binary"

// An encoded set that starts with writtenVersion has a date next, in eight bytes.
const (
	writtenVersion = 3
	writtenHeader  = 1 + 8
)

// EncodeWritten is EncodeParts for refs that an upload had written by a date.
func (s Set) EncodeWritten(partBytes int, unixMilli int64) [][]byte {
	return s.appendParts(nil, partBytes, binary.BigEndian.AppendUint64([]byte{writtenVersion}, uint64(unixMilli))...)
}

// WrittenBy returns the date of a part that EncodeWritten made.
func WrittenBy(part []byte) (unixMilli int64, ok bool) {
	if len(part) < writtenHeader || part[0] != writtenVersion {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(part[1:])), true
}
