package highwater

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
)

// An annex is a file beside a mark, in which its owner keeps what must outlive the data folder.

// SetAnnex replaces an annex, and returns once that is on disk. Calls for one name must not overlap.
func (m *Mark) SetAnnex(name string, content []byte) (err error) {
	if m == nil {
		return nil
	}
	defer func() { m.annexes.Note(err) }()
	path := m.fs.PathJoin(m.dir, name)
	file, err := m.fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return folder.Replace(m.fs, file, path+".new", path, withChecksum(content))
}

func withChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

// OverwriteAnnex is SetAnnex for one of a fixed size. Once it exists it is written in place, which a full disk allows.
// A loss of power can tear one that is larger than a sector.
func (m *Mark) OverwriteAnnex(name string, content []byte) (err error) {
	path, raw := m.fs.PathJoin(m.dir, name), withChecksum(content)
	info, absent := m.fs.Stat(path)
	if absent == nil && info.Size() != int64(len(raw)) {
		return m.SetAnnex(name, content)
	}
	defer func() { m.annexes.Note(err) }()
	file, err := m.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(raw, 0)
	err = errors.Join(err, file.SyncData(), file.Close())
	if err != nil || absent == nil {
		return err
	}
	return folder.Sync(m.fs, m.dir)
}

// CheckAnnexes returns why the folder takes no annex. A full disk still takes the mark, which is written in place.
// It touches the disk only from a failure of SetAnnex until that has passed.
func (m *Mark) CheckAnnexes() error {
	if m == nil {
		return nil
	}
	return m.annexes.Check(m.fs, m.dir)
}

// Annex returns what SetAnnex was last given, or nil if there is none.
func (m *Mark) Annex(name string) ([]byte, error) {
	if m == nil {
		return nil, nil
	}
	path := m.fs.PathJoin(m.dir, name)
	file, err := m.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	raw, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	end := len(raw) - crc32.Size
	if end <= 0 || crc32.ChecksumIEEE(raw[:end]) != binary.BigEndian.Uint32(raw[end:]) {
		return nil, fmt.Errorf("%s is damaged", path)
	}
	return raw[:end], nil
}
