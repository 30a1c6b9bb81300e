// Package disk reads and writes whole disks: block devices, image files and NBD exports.
//
// A range is skipped only if it is a hole in a file, or if its dirty bitmap shows no write since the backup
// that the range is taken from. Plan decides that, and says which of those ranges are to be checked (R28).
package disk

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/protocol/nbd"
)

// Extent is a range of a disk, and what the disk reports of it.
type Extent = nbd.Extent

// Reader is a disk that is open for a backup. Its ReadAt is safe for concurrent use.
type Reader interface {
	io.ReaderAt
	io.Closer
	Size() int64
	// Extents describes at least one range from an offset on, which is 0 or the end of an earlier range.
	Extents(offset int64) ([]Extent, error)
	// ProvesZeros reports whether a range that Extents calls zero is sure to be so.
	ProvesZeros() bool
	// HasBitmap reports whether it has the dirty bitmap that was asked for. Without that, no extent is clean.
	HasBitmap() bool
	// Origin is empty unless the disk is an export.
	Origin() Origin
	// Unchanged follows the last read. It fails if the disk is known to have been written since it was opened.
	Unchanged() error
}

var errChanged = errors.New("it was written while it was read: back up a snapshot of it, or stop what writes to it")

// Open opens a path or an NBD address. bitmap may be "".
func Open(ctx context.Context, name, bitmap string) (Reader, error) {
	if nbd.IsAddress(name) {
		client, err := nbd.Dial(ctx, name, bitmap)
		return export{client}, err
	}
	switch info, err := os.Stat(name); {
	case err != nil:
		return nil, err
	case info.Mode().IsRegular():
		file, size, err := source.OpenImage(ctx, name)
		return &imageFile{file, size}, err
	case info.Mode().Type() == fs.ModeDevice:
		return openDevice(ctx, name)
	}
	return nil, errors.New("it is not a block device, a file or an NBD address")
}

type imageFile struct {
	source.File
	size int64
}

func (f *imageFile) Size() int64     { return f.size }
func (*imageFile) ProvesZeros() bool { return true }
func (*imageFile) HasBitmap() bool   { return false }
func (*imageFile) Origin() Origin    { return Origin{} }

func (f *imageFile) Close() error {
	f.File.Close()
	return nil
}

func (f *imageFile) Extents(offset int64) ([]Extent, error) {
	start, end, err := f.Data(offset, f.size)
	if start > offset {
		return []Extent{{Length: start - offset, Zero: true}}, err
	}
	return []Extent{{Length: end - offset}}, err
}

func (f *imageFile) Unchanged() error {
	if !f.Held() {
		return errChanged
	}
	return nil
}
