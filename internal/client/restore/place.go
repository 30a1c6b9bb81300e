package restore

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"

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
	} else if err := j.mergeAll(); err != nil {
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
	for _, name := range j.ofVolume {
		if _, err := j.staging.stat(name); err == nil {
			if err := j.mergeEntry(j.staging, j.root, name, name); err != nil {
				return err
			}
		}
	}
	names, err := j.unplaced(j.staging)
	if err == nil && j.whole == nil {
		j.writeNote(names)
	}
	moved := 0
	for err == nil {
		if err = j.snapshot.EnsureLease(); err != nil || moved == len(names) {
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

// mergeAll puts the staging in place, then what turns out to need another round, and only then deletes.
func (j *job) mergeAll() error {
	err := j.merge(j.staging, j.root, "")
	if err == nil {
		err = j.recheck()
	}
	if err == nil && len(j.again) > 0 {
		err = j.secondRound()
	}
	if err == nil && j.pruner != nil {
		err = j.pruner.run()
	}
	return err
}

// secondRound stages some paths anew, each in a folder from which it can be renamed.
func (j *job) secondRound() error {
	names, err := j.staging.names()
	for i := 0; err == nil && i < len(names); i++ {
		err = removeAll(j.staging, names[i])
	}
	if err != nil {
		return fmt.Errorf("empty the staging folder: %w", err)
	}
	slices.SortFunc(j.again, tree.Compare)
	j.todo, j.repeating, j.resuming, j.staged, j.volumes = j.again, true, false, nil, map[string]*volume{}
	if err := j.snapshot.Finish(j.stage()); err != nil {
		return err
	}
	return j.merge(j.staging, j.root, "")
}

// merge moves a staged folder's entries into the folder that stands at its path.
func (j *job) merge(from, to handle, path string) error {
	names, err := from.names()
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := j.mergeEntry(from, to, name, tree.Join(path, name)); err != nil {
			return err
		}
	}
	return j.snapshot.EnsureLease()
}

// mergeEntry fails only for a reason to stop.
func (j *job) mergeEntry(from, to handle, name, path string) error {
	if err := j.snapshot.EnsureLease(); err != nil {
		return err
	}
	err := j.replace(from, to, name, path)
	switch {
	case err == nil || j.snapshot.Context().Err() != nil:
		return err
	case isApart(err) && j.merging && !j.repeating:
		folder, _ := tree.Split(path)
		j.again, j.apart[folder] = append(j.again, path), true
		return nil
	}
	return j.miss(path, err)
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
	case staged.isDir() && present.isDir():
		return j.mergeFolders(from, to, name, path, staged, present)
	case staged.isDir() || present.isDir():
		return displace(from, to, name)
	}
	return move(from, to, name)
}

// asideMark starts the name of what a restore has moved out of its way, and is about to remove.
const asideMark = ".lockvault-replaced-"

// displace replaces what a rename cannot: a folder by a file, or the reverse. Nothing is
// removed until its replacement is in place.
func displace(from, to handle, name string) error {
	if err := findMount(to, name); err != nil {
		return err
	}
	aside := asideMark + rand.Text()
	if err := to.rename(name, to, aside); err != nil {
		return fmt.Errorf("move aside what is there: %v", err)
	}
	if err := move(from, to, name); err != nil {
		if stuck := to.rename(aside, to, name); stuck != nil {
			return fmt.Errorf("%v; what was there is now called %s: %v", err, aside, stuck)
		}
		return err
	}
	afterRename()
	if err := removeAll(to, aside); err != nil {
		return fmt.Errorf("it is in place, but some of what was there is left in %s: %v", aside, err)
	}
	return nil
}

func (j *job) mergeFolders(from, to handle, name, path string, staged, present status) error {
	source, err := from.enter(name, staged)
	if err != nil {
		return err
	}
	defer func() { _ = source.close() }()
	folder, err := to.enter(name, present)
	if err != nil && name == lostAndFound && from.rmdir(name) == nil {
		return nil // it is root's, and the backup has nothing to put in it
	}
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
	err := from.rename(name, to, name)
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	found, statErr := from.stat(name)
	if statErr != nil || !found.isDir() {
		return err
	}
	folder, err := from.enter(name, found)
	if err == nil {
		folder, err = folder.steady()
	}
	if err != nil {
		return err
	}
	defer func() { _ = folder.close() }()
	defer folder.relock(found)
	return from.rename(name, to, name)
}
