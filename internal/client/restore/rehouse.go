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

// rehouse does that to a folder that was taken back, and reports whether it has changed meanwhile.
func (u *undoing) rehouse(staged handle, step moved) (changed bool, _ error) {
	found, err := staged.stat(step.name)
	if err != nil || !found.isDir() {
		return false, nil //nolint:nilerr // a program had removed it
	}
	old := u.prefix + oldFolderSuffix
	if err := move(staged, step.name, staged, old); err != nil {
		return false, removeAll(staged, step.name)
	}
	u.unlike = nil
	now, err := u.moveContents(staged, old, staged, step.name)
	switch {
	case errors.Is(err, errBeingFilled) || errors.Is(err, fs.ErrExist):
		return false, err
	case err != nil: // as on a full disk: a resume fetches it again
		return false, errors.Join(removeAll(staged, old), removeAll(staged, step.name))
	case now != step.appearance && u.unlike != nil: // in the destination, no resume would mend it
		return false, fmt.Errorf("keep a folder's metadata: %w", u.unlike)
	}
	return now != step.appearance, nil
}

// moveContents returns the folder's appearance under its new name. It looks at each file once no program can open that.
func (u *undoing) moveContents(from handle, name string, to handle, as string) (uint64, error) {
	found, err := from.stat(name)
	if err != nil {
		return 0, err
	}
	old, err := from.enter(name, found)
	if err != nil {
		return 0, err
	}
	defer func() { _ = old.close() }()
	fresh, err := createFolder(to, as, false)
	if err != nil {
		return 0, err
	}
	defer func() { _ = fresh.close() }()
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
		if err := from.rmdir(name); !errors.Is(err, fs.ErrExist) { // which stands for "not empty" too
			u.unlike = cmp.Or(u.unlike, unread, target{in: to, name: as, self: fresh}.makeLike(found, xattrs))
			return hashLook(as, found, below), err
		}
	}
	return 0, errBeingFilled
}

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
