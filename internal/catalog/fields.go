package catalog

import "google.golang.org/protobuf/encoding/protowire"

// The numbers of the fields that are read in place.
const (
	commandID, commandBatch, commandBegin, commandCommit = 1, 2, 3, 6
	commandSettle, commandJoin, commandDecide            = 9, 11, 12

	beginUpload, decideBackup  = 1, 3
	uploadSource, uploadParent = 2, 4

	backupSource, backupFiles, backupWraps, backupDamaged, backupGone = 2, 6, 9, 18, 22
)

// fields reads an encoded message in place, a field at a time.
type fields struct {
	rest []byte

	number    protowire.Number
	bytes     []byte // of a field that has a length
	value     uint64 // of a varint
	malformed bool
}

func (f *fields) next() bool {
	if len(f.rest) == 0 {
		return false
	}
	var kind protowire.Type
	var size int
	if f.number, kind, size = protowire.ConsumeTag(f.rest); size > 0 {
		switch f.rest, f.bytes, f.value = f.rest[size:], nil, 0; kind {
		case protowire.BytesType:
			f.bytes, size = protowire.ConsumeBytes(f.rest)
		case protowire.VarintType:
			f.value, size = protowire.ConsumeVarint(f.rest)
		default:
			size = protowire.ConsumeFieldValue(f.number, kind, f.rest)
		}
	}
	if f.malformed = size < 0; f.malformed {
		return false
	}
	f.rest = f.rest[size:]
	return true
}

// fieldIn returns the bytes of a message's first field of that number, or nil.
func fieldIn(message []byte, number protowire.Number) []byte {
	for f := (fields{rest: message}); f.next(); {
		if f.number == number {
			return f.bytes
		}
	}
	return nil
}
