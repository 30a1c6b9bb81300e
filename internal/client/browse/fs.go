package browse

import (
	"io/fs"
	"path"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// mostLinks is how many symbolic links one path may lead through, as on Linux.
const mostLinks = 40

var (
	errNoPath    = vault.Errorf(vault.NotFound, "%w in the backup", fs.ErrNotExist)
	errBadPath   = vault.Errorf(vault.Invalid, "%w", fs.ErrInvalid)
	errEscapes   = vault.Errorf(vault.Failed, "a symbolic link leads out of the backup")
	errManyLinks = vault.Errorf(vault.Failed, "it leads through more than %d symbolic links", mostLinks)
)

func pathError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: name, Err: err}
}

// Lookup returns the entry with exactly this Path. It follows no symbolic link.
func (b *Backup) Lookup(path string) (e *tree.Entry, err error) {
	err = b.leased(func(s *session) (err error) {
		e, err = s.index.Lookup(path)
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case e == nil:
		return nil, errNoPath
	}
	return snapshot.Shown(e), nil
}

// OpenFile opens a regular file by a path as a person writes it: relative to the backup's top,
// or absolute on its source. It follows no symbolic link.
func (b *Backup) OpenFile(name string) (*File, error) {
	var path string
	err := b.leased(func(s *session) (err error) {
		path, err = s.Locate(name)
		return err
	})
	var e *tree.Entry
	if err == nil {
		e, err = b.Lookup(path)
	}
	if err == nil && e.Kind != tree.File {
		err = wrongKind(e, tree.File)
	}
	if err != nil {
		return nil, pathError("open", name, err)
	}
	return b.OpenEntry(e), nil
}

// LinkKey returns a key that is equal for entries that are hard links to each other, and false if e had only one name.
func (b *Backup) LinkKey(e *tree.Entry) (key tree.LinkKey, linked bool, err error) {
	if !e.Linked {
		return key, false, nil
	}
	err = b.leased(func(s *session) (err error) {
		key, linked, err = s.LinkKey(e)
		return err
	})
	return key, linked, err
}

// Open returns a *File, as fs.FS says. A name need not be UTF-8, since a backup's names are raw bytes.
// It follows symbolic links, but none that is absolute or leads out of the backup.
func (b *Backup) Open(name string) (fs.File, error) {
	e, err := b.resolve(name, true)
	if err != nil {
		return nil, pathError("open", name, err)
	}
	return &File{backup: b, entry: e, name: name}, nil
}

// Stat describes what Open would open.
func (b *Backup) Stat(name string) (fs.FileInfo, error) { return b.stat("stat", name, true) }

// Lstat is Stat, but describes a symbolic link itself.
func (b *Backup) Lstat(name string) (fs.FileInfo, error) { return b.stat("lstat", name, false) }

func (b *Backup) stat(operation, name string, followLast bool) (fs.FileInfo, error) {
	e, err := b.resolve(name, followLast)
	if err != nil {
		return nil, pathError(operation, name, err)
	}
	return infoOf(name, e), nil
}

// ReadLink returns a symbolic link's target.
func (b *Backup) ReadLink(name string) (string, error) {
	e, err := b.resolve(name, false)
	if err == nil && e.Kind != tree.Symlink {
		err = wrongKind(e, tree.Symlink)
	}
	if err != nil {
		return "", pathError("readlink", name, err)
	}
	return e.Target, nil
}

// resolve walks a name of package fs from the top, one part at a time.
func (b *Backup) resolve(name string, followLast bool) (*tree.Entry, error) {
	if !fs.ValidPath(strings.ToValidUTF8(name, "_")) {
		return nil, errBadPath
	}
	at, rest, links := "", strings.Split(name, "/"), 0
	for {
		part := rest[0]
		rest = rest[1:]
		next := at
		switch {
		case part == ".." && at == "":
			return nil, errEscapes
		case part == "..":
			next, _ = tree.Split(at)
		case part != "." && part != "":
			next = tree.Join(at, part)
		}
		e, err := b.Lookup(next)
		switch {
		case err != nil:
			return nil, err
		case e.Kind == tree.Symlink && (followLast || len(rest) > 0):
			links++
			if links > mostLinks {
				return nil, errManyLinks
			}
			if path.IsAbs(e.Target) {
				return nil, errEscapes
			}
			rest = append(strings.Split(e.Target, "/"), rest...)
		case len(rest) == 0:
			return e, nil
		case e.Kind != tree.Dir:
			return nil, errNoPath
		default:
			at = next
		}
	}
}

// info is an entry as an fs.FileInfo.
type info struct {
	name  string
	entry *tree.Entry
}

func infoOf(name string, e *tree.Entry) info { return info{path.Base(name), e} }

func (i info) Name() string       { return i.name }
func (i info) Size() int64        { return i.entry.Size }
func (i info) Mode() fs.FileMode  { return i.entry.FileMode() }
func (i info) ModTime() time.Time { return i.entry.ModTime }
func (i info) IsDir() bool        { return i.entry.Kind == tree.Dir }
func (i info) Sys() any           { return i.entry }
