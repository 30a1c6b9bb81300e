package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
)

// A segment is records, each a header and a shard. When it is full, the headers are repeated at
// its end, then a trailer, so that a restart reads those alone.
const (
	segmentVersion = 1
	recordMagic    = "LVSR"
	trailerMagic   = "LVSE"
	headerBytes    = 44
	trailerBytes   = 8 // the magic and the number of records
	// maxSegmentBytes is as far as a header's offset and length reach.
	maxSegmentBytes = math.MaxUint32
	// scanBytes is how much of a file is searched at a time.
	scanBytes = 256 << 10
)

// Key names a shard. Its content depends on nothing else, but for the slots left out.
type Key struct {
	Pack  vault.PackID
	Index uint8
}

func (k Key) String() string { return fmt.Sprintf("shard %d of pack %s", k.Index, k.Pack) }

// record is a header: where a shard lies in its segment.
type record struct {
	key    Key
	begun  uint64 // the log index that its writer had applied, by which orphans are judged
	slots  uint16 // how many it holds
	offset uint32 // of the shard, just after the header
	length uint32
}

func (r record) append(dst []byte) []byte {
	start := len(dst)
	dst = append(append(append(dst, recordMagic...), segmentVersion, r.key.Index), r.key.Pack[:]...)
	dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(dst, r.begun), r.slots)
	dst = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, r.offset), r.length)
	return binary.BigEndian.AppendUint32(dst, pack.Checksum(dst[start:]))
}

// parseRecord reports whether raw starts with a header. Only a newer format is an error.
func parseRecord(raw []byte) (r record, ok bool, err error) {
	const end = headerBytes - 4
	if len(raw) < headerBytes || string(raw[:4]) != recordMagic || binary.BigEndian.Uint32(raw[end:]) != pack.Checksum(raw[:end]) {
		return r, false, nil
	}
	if raw[4] != segmentVersion {
		return r, false, vault.Errorf(vault.Invalid, "segment format %d is not known to this release", raw[4])
	}
	r = record{
		key: Key{vault.PackID(raw[6:]), raw[5]}, begun: binary.BigEndian.Uint64(raw[22:]), slots: binary.BigEndian.Uint16(raw[30:]),
		offset: binary.BigEndian.Uint32(raw[32:]), length: binary.BigEndian.Uint32(raw[36:]),
	}
	return r, r.end() <= maxSegmentBytes, nil
}

func (r record) end() int64 { return int64(r.offset) + int64(r.length) }

func (r record) place(segment uint64, stored time.Duration) place {
	return place{segment, r.begun, stored, r.offset, r.length, r.slots, r.slots, false}
}

func appendFooter(dst []byte, records []record) []byte {
	for _, r := range records {
		dst = r.append(dst)
	}
	return binary.BigEndian.AppendUint32(append(dst, trailerMagic...), uint32(len(records)))
}

// footerLength reads a trailer. It gives 0 if the segment, of the given size, has none.
func footerLength(trailer []byte, size int64) int64 {
	length := int64(binary.BigEndian.Uint32(trailer[4:]))*headerBytes + trailerBytes
	if string(trailer[:4]) != trailerMagic || length > size {
		return 0
	}
	return length
}

// parseFooter gives nil unless the records fill the segment exactly up to where the footer starts.
func parseFooter(footer []byte, start int64) (records []record) {
	end := int64(0)
	for ; len(footer) > trailerBytes; footer = footer[headerBytes:] {
		r, ok, _ := parseRecord(footer)
		if !ok || int64(r.offset) != end+headerBytes {
			return nil
		}
		records, end = append(records, r), r.end()
	}
	if end != start {
		return nil
	}
	return records
}

// scanRecords finds the records of a segment without a footer, stepping over torn and rotten
// stretches. It tells which shards fail their checks.
func scanRecords(file io.ReaderAt, size int64, found func(r record, whole bool)) error {
	var buffer []byte
	read := func(at, length int64) []byte {
		buffer = slices.Grow(buffer[:0], int(min(length, size-at)))
		n, _ := file.ReadAt(buffer[:min(length, size-at)], at) // what is cut short fails its checks
		return buffer[:n]
	}
	for at := int64(0); at < size; {
		r, ok, err := parseRecord(read(at, headerBytes))
		if err != nil {
			return err
		}
		if ok && int64(r.offset) == at+headerBytes {
			found(r, r.key.matches(pack.Parse(read(int64(r.offset), int64(r.length)))))
			at = r.end()
		} else if skip := bytes.Index(read(at+1, scanBytes), []byte(recordMagic)); skip >= 0 {
			at += 1 + int64(skip)
		} else {
			at += scanBytes - int64(len(recordMagic))
		}
	}
	return nil
}

// matches reports whether parsing gave the shard that k names.
func (k Key) matches(s *pack.Shard, err error) bool {
	return err == nil && s.Pack == k.Pack && s.Index == int(k.Index)
}
