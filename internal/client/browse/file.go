package browse

import (
	"io"
	"io/fs"
	"strings"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// File is an open file or folder. ReadAt, Stretch and Stat are safe for concurrent use.
// It holds no lease and no buffer of its own, so it need not be closed.
type File struct {
	backup *Backup
	entry  *tree.Entry
	name   string // as it was opened
	closed atomic.Bool

	offset int64  // of Read
	last   string // the path that ReadDir returned last
}

// OpenEntry opens an entry that came from this backup.
func (b *Backup) OpenEntry(e *tree.Entry) *File { return &File{backup: b, entry: e, name: e.Path} }

// Size returns the file's length in bytes.
func (f *File) Size() int64 { return f.entry.Size }

// Close makes later calls fail.
func (f *File) Close() error {
	if f.closed.Swap(true) {
		return pathError("close", f.name, fs.ErrClosed)
	}
	return nil
}

// leased runs one of the file's operations, which is for entries of one kind.
func (f *File) leased(operation string, kind tree.Kind, read func(*session) error) error {
	switch {
	case f.closed.Load():
		return pathError(operation, f.name, fs.ErrClosed)
	case f.entry.Kind != kind:
		return pathError(operation, f.name, wrongKind(f.entry, kind))
	}
	return pathError(operation, f.name, f.backup.leased(read))
}

func wrongKind(e *tree.Entry, wanted tree.Kind) error {
	return vault.Errorf(vault.Failed, "it is a %s, not a %s", e.Kind, wanted)
}

// Stat describes the file.
func (f *File) Stat() (fs.FileInfo, error) {
	if err := f.leased("stat", f.entry.Kind, func(*session) error { return nil }); err != nil {
		return nil, err
	}
	return infoOf(f.name, f.entry), nil
}

var errNegative = vault.Errorf(vault.Invalid, "the offset is negative: %w", fs.ErrInvalid)

// ReadAt fills into with the verified bytes at an offset, as io.ReaderAt says.
// With any error but io.EOF it returns no bytes, and leaves none in into.
func (f *File) ReadAt(into []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, pathError("read", f.name, errNegative)
	}
	part := into[:min(int64(len(into)), max(0, f.entry.Size-offset))]
	err := f.leased("read", tree.File, func(s *session) error { return s.readAt(f.entry, part, offset) })
	switch {
	case err != nil:
		clear(part)
		return 0, err
	case len(part) < len(into):
		return len(part), io.EOF
	}
	return len(part), nil
}

// readAt reads a range that lies within the file.
func (s *session) readAt(file *tree.Entry, into []byte, offset int64) error {
	end := offset + int64(len(into))
	for len(into) > 0 {
		extents, start, err := s.index.ExtentsAt(file.Content, offset)
		if err != nil {
			return err
		}
		for i := 0; i < len(extents) && len(into) > 0; i++ {
			part := into[:min(int64(len(into)), start+extents[i].Length-offset)]
			if extents[i].IsHole() {
				clear(part)
			} else {
				plain, err := s.read(cursor{file, start}, int64(len(part)), end)
				if err != nil {
					return err
				}
				copy(part, plain[offset-start:])
			}
			into, offset, start = into[len(part):], offset+int64(len(part)), start+extents[i].Length
		}
	}
	return nil
}

// Read reads on from where the last Read or Seek ended.
func (f *File) Read(into []byte) (int, error) {
	n, err := f.ReadAt(into, f.offset)
	f.offset += int64(n)
	if n > 0 {
		return n, nil
	}
	return 0, err
}

// Seek sets where Read goes on, as io.Seeker says.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekStart:
	case io.SeekCurrent:
		offset += f.offset
	case io.SeekEnd:
		offset += f.entry.Size
	default:
		return 0, pathError("seek", f.name, fs.ErrInvalid)
	}
	if offset < 0 {
		return 0, pathError("seek", f.name, errNegative)
	}
	f.offset = offset
	return offset, nil
}

// Stretch says whether the byte at an offset lies in a hole, and for how many bytes from there
// that is known to stay so. The next stretch may be of the same kind. Past the end, length is 0.
func (f *File) Stretch(offset int64) (length int64, hole bool, err error) {
	if offset < 0 {
		return 0, false, pathError("read", f.name, errNegative)
	}
	err = f.leased("read", tree.File, func(s *session) error {
		extents, end, err := s.index.ExtentsAt(f.entry.Content, offset)
		if len(extents) == 0 {
			return err
		}
		hole = extents[0].IsHole()
		for i := 0; i < len(extents) && extents[i].IsHole() == hole; i++ {
			end += extents[i].Length
		}
		length = end - offset
		return nil
	})
	if err != nil {
		return 0, false, err
	}
	return length, hole, nil
}

// ReadDir returns a folder's next entries in the order of their names, as fs.ReadDirFile says.
func (f *File) ReadDir(most int) (listed []fs.DirEntry, err error) {
	var last string
	err = f.leased("readdir", tree.Dir, func(s *session) error {
		listed, last = nil, f.last
		for most <= 0 || len(listed) < most {
			e, err := s.nextIn(f.entry.Path, last)
			if e == nil {
				return err
			}
			listed, last = append(listed, fs.FileInfoToDirEntry(infoOf(e.Path, e))), e.Path
		}
		return nil
	})
	switch {
	case err != nil:
		return nil, err
	case len(listed) == 0 && most > 0:
		return nil, io.EOF
	}
	f.last = last
	return listed, nil
}

// nextIn returns the entry of a folder that follows the one at last, or for "" its first. After the last it returns nil.
func (s *session) nextIn(folder, last string) (*tree.Entry, error) {
	from := folder + "/"
	if last != "" {
		from = tree.After(last)
	}
	entries, err := s.index.From(from)
	if len(entries) == 0 || !tree.Within(entries[0].Path, folder) {
		return nil, err
	}
	if name := strings.TrimPrefix(entries[0].Path[len(folder):], "/"); strings.Contains(name, "/") {
		return nil, vault.Errorf(vault.Damaged, "%q is in no folder", entries[0].Path)
	}
	return snapshot.Shown(&entries[0]), nil
}
