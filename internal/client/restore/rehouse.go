package restore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Nothing shows that a program holds a folder, as its working folder or otherwise. It could write there after the folder was
// taken back, and the staging would swallow that. So the contents move into new folders and the old are removed: such a write then fails.

// maxRelistings bounds how often a folder is listed while a program keeps adding to it.
const maxRelistings = 100

const oldFolderSuffix = ".back"

var errBeingFilled = errors.New("a program keeps writing into it")

// rehouse does that to a folder that was taken back, and reports whether it must return: it has changed meanwhile,
// or it could not be rehoused, so that a program may still write into it.
func (u *undoing) rehouse(staged handle, step moved) (returns bool, _ error) {
	found, err := staged.stat(step.name)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !found.isDir() {
		return false, nil
	}
	old := u.prefix + oldFolderSuffix
	if err == nil {
		err = move(staged, step.name, staged, old)
	}
	if err != nil {
		u.unmoved = err
		return true, nil //nolint:nilerr // undoAfter reports it
	}
	u.unlike = nil
	now, failure := u.moveContents(staged, old, staged, step.name)
	if failure != nil {
		if err := move(staged, old, staged, step.name); err != nil { // its name is taken if some of it could not go back
			return false, errors.Join(failure, err)
		}
		u.unmoved = failure
	}
	returns = failure != nil || now != step.appearance
	if returns && u.unlike != nil { // in the destination, no resume would mend it
		return false, fmt.Errorf("keep a folder's metadata: %w", u.unlike)
	}
	return returns, nil
}

// moveContents returns the folder's appearance under its new name. It looks at each file once no program can open that.
// After a failure it puts back into the old folder all that it can.
func (u *undoing) moveContents(from handle, name string, to handle, as string) (_ uint64, err error) {
	found, err := from.stat(name)
	if err != nil {
		return 0, err
	}
	old, err := from.enter(name, found)
	if err != nil {
		return 0, err
	}
	defer func() {
		if err != nil {
			_ = target{in: from, name: name, self: old}.setModTime(found.modified) // only its owner may
			old.relock(found)
		}
		_ = old.close()
	}()
	if err := beforeMakingFolder(); err != nil {
		return 0, err
	}
	fresh, err := createFolder(to, as, false)
	if err != nil {
		return 0, err
	}
	defer func() {
		if err != nil {
			names, _ := fresh.names()
			for _, name := range names {
				_ = move(fresh, name, old, name) // what stays keeps the new folder from being removed
			}
		}
		if _ = fresh.close(); err != nil {
			_ = to.rmdir(as)
		}
	}()
	var below uint64
	for range maxRelistings {
		names, err := old.names()
		for i := 0; err == nil && i < len(names); i++ {
			var one uint64
			one, err = u.moveEntry(old, fresh, names[i])
			below += one
		}
		if err != nil {
			return 0, err
		}
		xattrs, unread := old.xattrs()
		beforeRemovingFolder()
		if err := from.rmdir(name); err == nil || errors.Is(err, fs.ErrNotExist) {
			u.unlike = cmp.Or(u.unlike, unread, target{in: to, name: as, self: fresh}.makeLike(found, xattrs))
			return hashLook(as, found, below), nil
		} else if !errors.Is(err, fs.ErrExist) { // which stands for "not empty" too
			return 0, err
		}
	}
	return 0, errBeingFilled
}

// beforeMakingFolder is where tests fill the disk.
var beforeMakingFolder = func() error { return nil }

// makeLike gives a new folder the metadata of the one that it replaces.
func (t target) makeLike(old status, xattrs []tree.Xattr) error {
	now, err := t.in.stat(t.name)
	if err == nil && (now.uid != old.uid || now.gid != old.gid) {
		err = t.chown(int(old.uid), int(old.gid))
	}
	err = cmp.Or(err, t.self.disinherit(), t.setModTime(old.modified))
	for _, xattr := range xattrs { // the old folder was unlocked, so its ACL forbids none of this
		if !t.hasXattr(xattr) {
			err = cmp.Or(err, t.setXattr(xattr))
		}
	}
	if now, _ = t.in.stat(t.name); now.mode != old.mode { // a volume without modes may refuse even the same
		err = cmp.Or(err, t.chmod(old.mode))
	}
	return err
}

// beforeRemovingFolder is where tests write as late as a program can.
var beforeRemovingFolder = func() {}

func (u *undoing) moveEntry(from, to handle, name string) (uint64, error) {
	found, err := from.stat(name)
	if err == nil && found.isDir() {
		return u.moveContents(from, name, to, name)
	}
	if err == nil {
		err = from.renameToFree(name, to, name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	look, _ := u.appearance(to, name, &u.writers) // what cannot be looked at counts as changed
	return look, err
}
