package restore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// afterRename is where tests take the image that a kill would leave.
var afterRename = func() {}

// place moves the staged entries into the destination, each under a running lease.
func (j *job) place() error {
	if j.created {
		if err := j.syncParent(); err != nil {
			return err
		}
	}
	if !j.merging {
		if err := j.fill(); err != nil {
			return err
		}
	} else if err := j.merge(j.staging, j.root, ""); err != nil {
		return fmt.Errorf("%w; part of the backup may be in place", err)
	}
	if err := removeAll(j.root, j.name); err != nil {
		return fmt.Errorf("remove the staging folder: %w", err)
	}
	if err := j.settle(target{in: j.root, name: ".", self: j.root}, "", j.before, !j.merging); err != nil {
		return err
	}
	return j.syncPlaced()
}

// fill moves everything into an empty destination, or nothing.
func (j *job) fill() error {
	if e := j.folders[""]; j.created && e != nil && !e.Implied {
		// Its own mode comes last, and may be all that keeps others from its files.
		_ = target{in: j.root, name: ".", self: j.root}.chmod(ownerAll)
	}
	names, err := j.staged(j.staging)
	if err == nil && j.whole == nil {
		j.writeNote(names)
	}
	moved := 0
	for err == nil {
		if err = j.snapshot.Hold(); err != nil || moved == len(names) {
			break
		}
		if err = move(j.staging, j.root, names[moved]); err == nil {
			moved++
			afterRename()
		}
	}
	for i := 0; err != nil && i < moved; i++ {
		err = leftBehind(err, names[i], move(j.root, j.staging, names[i]))
	}
	return err
}

// merge moves a staged folder's entries into the folder that stands at its path.
func (j *job) merge(from, to handle, path string) error {
	names, err := from.names()
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := j.snapshot.Hold(); err != nil {
			return err
		}
		err := j.replace(from, to, name, tree.Join(path, name))
		if err != nil && j.snapshot.Context().Err() == nil {
			err = j.miss(tree.Join(path, name), err)
		}
		if err != nil {
			return err
		}
	}
	return j.snapshot.Hold()
}

func (j *job) replace(from, to handle, name, path string) error {
	present, err := to.stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return move(from, to, name)
	}
	if err != nil {
		return err
	}
	staged, err := from.stat(name)
	switch {
	case err != nil:
		return err
	case staged.isDir && present.isDir:
		return j.mergeFolders(from, to, name, path, staged, present)
	case staged.isDir || present.isDir:
		if err := removeAll(to, name); err != nil {
			return err
		}
	}
	return move(from, to, name)
}

func (j *job) mergeFolders(from, to handle, name, path string, staged, present status) error {
	source, err := from.enter(name, staged)
	if err != nil {
		return err
	}
	defer func() { _ = source.close() }()
	folder, err := to.enter(name, present)
	if err != nil {
		return err
	}
	defer func() { _ = folder.close() }()
	if v := j.volumes[path]; v == nil {
		err = j.merge(source, folder, path)
	} else {
		err = cmp.Or(j.merge(v.staging, folder, path), removeAll(folder, j.name))
	}
	if err != nil {
		folder.relock(present)
		return err
	}
	if err := j.settle(target{in: to, name: name, self: folder}, path, present, false); err != nil || !j.singly() {
		return err
	}
	return folder.sync()
}

// settle gives its metadata to a folder that was there before the staging. One that
// only leads to the chosen paths keeps its own, unless it held nothing.
func (j *job) settle(t target, path string, before status, wasEmpty bool) error {
	if e := j.folders[path]; e != nil && !e.Implied && (j.selection.Contains(path) || wasEmpty) {
		return j.setMetadata(t, e, false)
	}
	t.self.relock(before)
	return nil
}

// move renames an entry into another folder, which a folder allows only if it is writable.
func move(from, to handle, name string) error {
	err := from.rename(name, to)
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	found, statErr := from.stat(name)
	if statErr != nil || !found.isDir {
		return err
	}
	folder, err := from.enter(name, found)
	if err != nil {
		return err
	}
	defer func() { _ = folder.close() }()
	defer folder.relock(found)
	return from.rename(name, to)
}
