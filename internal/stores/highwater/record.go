package highwater

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	version = 4
	// Version 1 ends in a checksum at this offset. Every later record has one there too, or
	// an earlier release would take it for a rotten one and overwrite it.
	firstChecksumAt = 1 + 8
	// A record lies within one sector, so it is never half written.
	recordBytes = 1 + LevelBytes + commitBytes + 2*crc32.Size
	commitBytes = len(vault.BackupID{}) + 2*8
)

// record is what the file holds.
type record struct {
	Level  Level
	Commit Commit
}

func (r record) encode() []byte {
	raw, _ := binary.Append([]byte{version}, binary.BigEndian, r) // it fails only for types of no fixed size
	for _, at := range []int{firstChecksumAt, recordBytes - crc32.Size} {
		raw = slices.Insert(raw, at, binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(raw[:at]))...)
	}
	return raw
}

func checksOut(raw []byte, checksumAt int) bool {
	return crc32.ChecksumIEEE(raw[:checksumAt]) == binary.BigEndian.Uint32(raw[checksumAt:])
}

// read returns the zero record for a file that is empty or rotten. annexed is the commit that an earlier release has named.
func read(file io.ReaderAt, annexed Commit) (found record, err error) {
	raw := make([]byte, recordBytes)
	if _, err := file.ReadAt(raw, 0); err != nil && !errors.Is(err, io.EOF) {
		return found, err
	}
	const end = recordBytes - crc32.Size
	switch {
	case raw[0] < version:
		found.Commit = annexed
		found.Level, err = parseLegacy(raw)
	case raw[0] == version && checksOut(raw, end):
		_, err = binary.Decode(slices.Concat(raw[1:firstChecksumAt], raw[firstChecksumAt+crc32.Size:end]), binary.BigEndian, &found)
	case raw[0] > version && checksOut(raw, firstChecksumAt):
		err = vault.Errorf(vault.Invalid, "format %d is not known to this release", raw[0])
	}
	return found, err
}
