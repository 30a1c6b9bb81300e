// Package highwater keeps a node's high-water mark: how many backups its cell had erased or let
// expire when the node last destroyed a key. The mark lies outside the data folder, so a cell whose
// catalog counts fewer has been put back to old disks (R16). A missing mark proves nothing.
package highwater

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	fileName = "high-water"
	version  = 1
	// A record lies within one sector, so it is never half written.
	checksumAt  = 1 + 8
	recordBytes = checksumAt + 4
)

// Mark is safe for concurrent use. A nil one keeps nothing, and reads as 0.
type Mark struct {
	value atomic.Uint64

	writing pace.Lock
	file    vfs.File // nil once closed
	raised  uint64   // the most that Raise has been given
}

// Open reads the mark in a folder that is this node's alone, and makes both if need be.
func Open(fs vfs.FS, dir string) (*Mark, error) {
	if err := folder.Make(fs, dir); err != nil {
		return nil, err
	}
	path := fs.PathJoin(dir, fileName)
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	m := &Mark{file: file}
	found, err := read(file)
	if err == nil { // after a failed sync, only the page cache may hold it
		err = errors.Join(m.write(found), folder.Sync(fs, dir))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return m, nil
}

func read(file io.ReaderAt) (uint64, error) {
	var raw [recordBytes]byte
	if _, err := file.ReadAt(raw[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	switch {
	case crc32.ChecksumIEEE(raw[:checksumAt]) != binary.BigEndian.Uint32(raw[checksumAt:]):
		return 0, nil
	case raw[0] != version:
		return 0, vault.Errorf(vault.Invalid, "format %d is not known to this release", raw[0])
	}
	return binary.BigEndian.Uint64(raw[1:]), nil
}

func (m *Mark) write(value uint64) error {
	if m.file == nil {
		return vault.Errorf(vault.Unavailable, "the high-water mark is closed")
	}
	raw := binary.BigEndian.AppendUint64([]byte{version}, value)
	_, err := m.file.WriteAt(binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw)), 0)
	if err = errors.Join(err, m.file.SyncData()); err != nil {
		return vault.Errorf(vault.Unavailable, "store the high-water mark: %w", err)
	}
	m.value.Store(value)
	return nil
}

// Value returns the mark that is on disk.
func (m *Mark) Value() uint64 {
	if m == nil {
		return 0
	}
	return m.value.Load()
}

// Raise returns once the mark on disk is at least removed. It syncs only if the mark must move.
func (m *Mark) Raise(removed uint64) error {
	if m == nil {
		return nil
	}
	m.writing.Lock()
	defer m.writing.Unlock()
	if m.raised = max(m.raised, removed); removed <= m.Value() {
		return nil
	}
	return m.write(removed)
}

// Reset sets the mark for a cell that is known to be current. It undoes no Raise of this process.
func (m *Mark) Reset(removed uint64) error {
	if m == nil {
		return nil
	}
	m.writing.Lock()
	defer m.writing.Unlock()
	if removed = max(removed, m.raised); removed == m.Value() {
		return nil
	}
	return m.write(removed)
}

// Close waits for the write under way.
func (m *Mark) Close() error {
	m.writing.Lock()
	defer m.writing.Unlock()
	file := m.file
	m.file = nil
	return file.Close()
}
