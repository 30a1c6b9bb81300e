package tree

import (
	"errors"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// These name no path, because servers log them.
var (
	errPath     = errors.New("a path is unsafe or too long")
	errOrder    = errors.New("paths are out of order or repeated")
	errOrphan   = errors.New("an entry's parent is not a folder")
	errRoot     = errors.New("the first entry is not the root folder")
	errMetadata = errors.New("an entry's kind, mode, owner or target is out of bounds")
	errXattrs   = errors.New("extended attributes are out of order or too large")
	errContent  = errors.New("a file's extents do not add up to its size")
	errEncoding = errors.New("a node is malformed")
	errShape    = errors.New("a node is not what its parent says")
)

func damaged(err error) error { return vault.Errorf(vault.Damaged, "read tree: %v", err) }

// CheckMetadata refuses an entry whose path or attributes a tree cannot hold.
func (e *Entry) CheckMetadata() error {
	if !ValidPath(e.Path) {
		return errPath
	}
	return e.checkAttributes()
}

func (e *Entry) checkAttributes() error {
	if !e.Kind.valid() || e.Mode > 0o7777 || len(e.User) > MaxNameBytes || len(e.Group) > MaxNameBytes ||
		(e.Kind == Symlink) != (e.Target != "") || len(e.Target) > MaxPathBytes || strings.IndexByte(e.Target, 0) >= 0 ||
		e.Kind == Dir && e.Linked || e.Kind != Dir && e.Implied {
		return errMetadata
	}
	total, previous := 0, ""
	for _, x := range e.Xattrs {
		if x.Name <= previous || len(x.Name) > MaxNameBytes || strings.IndexByte(x.Name, 0) >= 0 {
			return errXattrs
		}
		total, previous = total+len(x.Name)+len(x.Value), x.Name
	}
	if total > MaxXattrBytes || len(e.Xattrs) > MaxXattrs {
		return errXattrs
	}
	return nil
}

// position is what the next entry is checked against.
type position struct {
	path string
	kind Kind // 0 before the first entry
}

func (e *Entry) position() position { return position{e.Path, e.Kind} }

// admits checks that e may come right after p. As p's own ancestors are known to
// be folders with safe names, e's parent need only be among them.
func (p position) admits(e position) error {
	if p.kind == 0 {
		if e.path != "" || e.kind != Dir {
			return errRoot
		}
		return nil
	}
	dir, name := Split(e.path)
	switch {
	case Compare(p.path, e.path) >= 0:
		return errOrder
	case !ValidName(name) || len(e.path) > MaxPathBytes || e.path[0] == '/':
		return errPath
	case !Within(p.path, dir) || p.path == dir && p.kind != Dir:
		return errOrphan
	}
	return nil
}
