package doubt

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

const (
	// FileName is that of the stamp, in each folder and beside the mark.
	FileName     = "disk-stamp"
	stampVersion = 1
	stampBytes   = 1 + 3*8
)

// stamp tells a node's folders from all others, and from their own older copies. The zero value stands for none.
type stamp struct {
	// Disk is drawn anew whenever the node comes into doubt.
	Disk uint64
	// Count rises with each renewal.
	Count uint64
	// Left is the logged run time for which the doubt goes on.
	Left time.Duration
}

// follows reports whether s is a remembered stamp, or a renewal of it which the mark has missed.
func (s stamp) follows(remembered stamp) bool {
	return s.Disk == remembered.Disk && s.Count >= remembered.Count
}

func (s stamp) encode() []byte {
	raw, _ := binary.Append([]byte{stampVersion}, binary.BigEndian, s) // it fails only for types of no fixed size
	return raw
}

func parseStamp(raw []byte) (s stamp, ok bool) {
	if len(raw) != stampBytes || raw[0] != stampVersion {
		return s, false
	}
	_, err := binary.Decode(raw[1:], binary.BigEndian, &s)
	return s, err == nil
}

// readStamp takes a file that is absent, unreadable or damaged for none.
func readStamp(disk vfs.FS, dir string) stamp {
	s, _ := parseStamp(readChecked(disk, disk.PathJoin(dir, FileName), stampBytes))
	return s
}

func (s stamp) write(disk vfs.FS, dir string) error {
	return writeChecked(disk, dir, FileName, s.encode())
}

// readChecked returns what writeChecked has stored, or nil.
func readChecked(disk vfs.FS, path string, size int) []byte {
	file, err := disk.Open(path)
	if err != nil {
		return nil
	}
	raw := make([]byte, size+crc32.Size)
	_, err = io.ReadFull(file, raw)
	err = errors.Join(err, file.Close())
	if err != nil || crc32.ChecksumIEEE(raw[:size]) != binary.BigEndian.Uint32(raw[size:]) {
		return nil
	}
	return raw[:size]
}

// writeChecked overwrites a file of a fixed size in place, which a full disk allows.
func writeChecked(disk vfs.FS, dir, name string, raw []byte) error {
	file, err := disk.OpenReadWrite(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw)), 0)
	return errors.Join(err, file.SyncData(), file.Close(), folder.Sync(disk, dir))
}

func rememberedStamp(mark *highwater.Mark) (_ stamp, known bool) {
	raw, _ := mark.Annex(FileName) // a damaged one proves nothing, like a missing one
	return parseStamp(raw)
}

func (s stamp) remember(mark *highwater.Mark) error {
	if mark == nil {
		return nil
	}
	return mark.OverwriteAnnex(FileName, s.encode())
}
