package source

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// FS is a tree of files that are not on this machine's disks. It must not change
// during a backup, and must be safe for concurrent use. Paths are names joined
// by "/", and the root's is "".
type FS interface {
	// ReadDir lists a folder, in any order. The caller does not change the result.
	ReadDir(path string) ([]FileInfo, error)
	// Open opens a regular file. The caller closes it if it is an io.Closer.
	Open(path string) (io.ReaderAt, error)
}

// FileInfo describes one name in a folder of an FS. A file is read again unless its
// Size, ModTime, ChangeTime and Inode are all as in the last backup, and its
// ChangeTime is set, and was some seconds before that backup. One that turns out
// longer or shorter than its Size is torn.
type FileInfo struct {
	Name                string
	Mode                fs.FileMode
	Size                int64
	ModTime, ChangeTime time.Time
	Inode               uint64
	// Target is a symlink's.
	Target string
}

// Virtual returns the tree of an FS.
func Virtual(files FS) Tree { return virtual{files} }

type virtual struct{ files FS }

func (virtual) Locate(path string) string { return "/" + path }
func (virtual) Review() *Review           { return nil }
func (virtual) Filters(int) *api.Coverage { return nil }
func (virtual) Workers() int              { return 0 }
func (virtual) Root() (Node, error)       { return ImpliedFolder(""), nil }

func (v virtual) List(dir *Node) (Listing, error) {
	infos, err := v.files.ReadDir(dir.Path)
	if err != nil {
		return nil, v.explain(dir.Path, err)
	}
	if byName := func(a, b FileInfo) int { return strings.Compare(a.Name, b.Name) }; !slices.IsSortedFunc(infos, byName) {
		infos = slices.Clone(infos)
		slices.SortFunc(infos, byName)
	}
	dir.Deserted = dir.Path == "" && len(infos) == 0
	return &virtualListing{dir.Path, infos}, nil
}

func (v virtual) Open(file *Node) (File, error) {
	reader, err := v.files.Open(file.Path)
	if err != nil {
		return nil, v.explain(file.Path, err)
	}
	return virtualFile{reader}, nil
}

func (v virtual) Reopen(file *Node) (File, error) { return v.Open(file) }

// explain counts a path as deleted only if its folder no longer lists it.
func (v virtual) explain(path string, err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if path == "" {
		return ErrVanished
	}
	dir, name := tree.Split(path)
	infos, err := v.files.ReadDir(dir)
	if err != nil {
		return v.explain(dir, err)
	}
	if slices.ContainsFunc(infos, func(info FileInfo) bool { return info.Name == name }) {
		return errStillListed
	}
	return ErrVanished
}

type virtualListing struct {
	dir   string
	infos []FileInfo
}

func (l *virtualListing) Len() int { return len(l.infos) }
func (l *virtualListing) Close()   {}

func (l *virtualListing) Stat(from int, into []Node) {
	for i := range into {
		info, n := &l.infos[from+i], &into[i]
		n.Path, n.ModTime, n.ChangeTime, n.Inode = tree.Join(l.dir, info.Name), info.ModTime, info.ChangeTime, info.Inode
		n.Unstamped = info.ChangeTime.IsZero()
		switch n.SetFileMode(info.Mode); {
		case !tree.ValidName(info.Name) || info.Size < 0:
			n.Kind, n.Err = 0, fs.ErrInvalid
		case n.Kind == tree.File:
			n.Size = info.Size
		case n.Kind == tree.Symlink:
			n.Target = info.Target
		case n.Kind == 0:
			n.Skipped = skippedSpecial
		}
	}
}

type virtualFile struct{ io.ReaderAt }

func (virtualFile) Data(offset, size int64) (start, end int64, err error) { return offset, size, nil }
func (virtualFile) Held() bool                                            { return true }
func (virtualFile) Stat(*Node) error                                      { return nil }

func (f virtualFile) Close() {
	if closer, ok := f.ReaderAt.(io.Closer); ok {
		_ = closer.Close() // it was only read
	}
}
