package restore

import (
	"slices"

	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const (
	setIDBits = 0o6000
	othersAll = 0o077
)

// target is an entry on disk. Files and folders are open as self.
type target struct {
	in   handle
	name string
	self handle
}

// setMetadata gives t what e says, in the one order that works: a new owner clears
// the set-ID bits and capabilities, and a mode or an ACL can forbid the rest.
// What the destination refuses is counted; only a full one is an error.
func (j *job) setMetadata(t target, e *tree.Entry, fresh bool) error {
	mode := e.Mode
	if !fresh || e.UID != j.owner.uid || e.GID != j.owner.gid {
		if err := t.chown(int(e.UID), int(e.GID)); isFull(err) {
			return err
		} else if err != nil {
			j.fallShort(&j.result.Owners, e, err)
			_ = t.chown(-1, int(e.GID)) // a group of our own may still do
			if e.Kind != tree.Dir {
				mode &^= setIDBits // it would run as somebody that it never did
			}
		}
	}
	var refused error
	keep := func(err error) {
		if err != nil && !isFull(refused) {
			refused = err
		}
	}
	if !fresh && e.Kind == tree.Dir {
		keep(t.self.removeXattrs(func(name string) bool { return xattrIndex(e, name) < 0 }))
	}
	keep(t.setModTime(e.ModTime))
	for _, xattr := range e.Xattrs {
		if xattr.Name != snapshot.AccessACL {
			keep(t.setXattr(xattr))
		}
	}
	if at := xattrIndex(e, snapshot.AccessACL); at >= 0 {
		if err := t.setXattr(e.Xattrs[at]); err != nil {
			keep(err)
			mode &^= othersAll // the group's bits were the ACL's mask, and it may have kept some others out
		}
	}
	if e.Kind != tree.Symlink {
		keep(t.chmod(mode))
	}
	if isFull(refused) {
		return refused
	}
	if refused != nil {
		j.fallShort(&j.result.Attributes, e, refused)
	}
	return nil
}

func xattrIndex(e *tree.Entry, name string) int {
	return slices.IndexFunc(e.Xattrs, func(x tree.Xattr) bool { return x.Name == name })
}
