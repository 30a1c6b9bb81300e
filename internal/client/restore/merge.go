package restore

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A merge first only renames, and keeps all that it replaces in the staging. If a lease still runs after the
// last rename, it is committed: folders get their metadata, and what was kept goes. See lastcheck.go and undo.go.

// merged is what a merge has done in one folder of the destination.
type merged struct {
	name, path string
	before     status
	// from is where its entries were staged, and to the folder itself. They are open while it is being worked on.
	from, to handle
	staging  handle // of its file system
	moves    []moved
	below    []*merged
	byName   map[string]*merged // the same
}

func (m *merged) add(below *merged) {
	if m.byName == nil {
		m.byName = map[string]*merged{}
	}
	if m.byName[below.name] == nil {
		m.byName[below.name], m.below = below, append(m.below, below)
	}
}

type moved struct {
	name  string
	order int // among all the moves of both rounds
	kept  int // numbers what stood there, if anything did
	// keptIn is the staging that has that. A second round may give the folder another.
	keptIn handle
	// linked says that the entry took the name in one step, since what stood there got a further one.
	linked, wasFolder bool
}

// asideName is that of an entry while it waits beside its place. Every try at a backup gives it the same.
func (j *job) asideName(name string) string {
	return fmt.Sprintf("%s%.16x", tree.AsideMark, sha256.Sum256([]byte(j.prefix+name)))
}

func (j *job) mergedTop() *merged {
	return &merged{before: j.before, from: j.staging, to: j.root, staging: j.staging}
}

// keptName is that of a replaced entry in a staging. No backup can hold a name with its own ID in it.
func (j *job) keptName(kept int) string { return j.prefix + keptMark + strconv.Itoa(kept) }

const keptMark = ".old-"

func (j *job) isKept(name string) bool { return strings.HasPrefix(name, j.prefix+keptMark) }

func (j *job) merge(m *merged) error {
	names, err := j.unplaced(m.from)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := j.mergeEntry(m, name); err != nil {
			return err
		}
	}
	return j.snapshot.EnsureLease()
}

// mergeEntry fails only for a reason to stop.
func (j *job) mergeEntry(m *merged, name string) error {
	if err := j.snapshot.EnsureLease(); err != nil {
		return err
	}
	path := tree.Join(m.path, name)
	err := j.replace(m, name, path)
	switch {
	case err == nil || errors.Is(err, ErrNotEmpty) || j.snapshot.Context().Err() != nil:
		return err
	case isApart(err) && j.merging && !j.repeating:
		j.again, j.apart[m.path] = append(j.again, path), true
		return nil
	}
	return j.miss(path, err)
}

func (j *job) replace(m *merged, name, path string) error {
	if _, err := m.to.stat(j.asideName(name)); err == nil { // a try was killed in displace
		if err := removeAll(m.to, j.asideName(name)); err != nil {
			return err
		}
	}
	present, err := m.to.stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		err := j.moveIn(m, name)
		if errors.Is(err, fs.ErrExist) && (!j.Overwrite || j.OnlyAlike) {
			return inTheWay(path)
		}
		return err
	}
	if err != nil {
		return err
	}
	staged, err := m.from.stat(name)
	if err != nil {
		return err
	}
	if staged.isDir() && present.isDir() {
		return j.mergeFolders(m, cmp.Or(m.byName[name], &merged{name: name, path: path, before: present}))
	}
	if !j.Overwrite || j.OnlyAlike && !present.isLike(staged) {
		return inTheWay(path)
	}
	if j.OnlyAdd && present.kind == tree.File && !j.present.of(path).right {
		return inTheWay(path)
	}
	if j.OnlyAdd {
		return m.from.unlink(name)
	}
	var folder *tree.Entry
	if staged.isDir() {
		folder = cmp.Or(j.folders[path], impliedFolder(path))
	}
	if err := j.obstacle(m.to, name, path, present, folder); err != nil {
		return err
	}
	if err := j.snapshot.EnsureLease(); err != nil {
		return err
	}
	j.replaced++
	step := moved{name: name, kept: j.replaced, keptIn: m.staging, wasFolder: present.isDir()}
	kept := j.keptName(step.kept)
	// Windows renames nothing over a file that is read-only or running, but can move that aside.
	if !staged.isDir() && !present.isDir() && !onWindows {
		step.linked = m.to.link(name, m.staging, kept) == nil
	}
	if step.linked {
		err = m.from.rename(name, m.to, name)
	} else {
		err = j.displace(m, name, kept)
	}
	if err != nil {
		return err
	}
	return j.afterMove(m, step)
}

// moveIn gives a staged entry its name, if that is free.
func (j *job) moveIn(m *merged, name string) error {
	if err := j.snapshot.EnsureLease(); err != nil {
		return err
	}
	if err := move(m.from, name, m.to, name); err != nil {
		return err
	}
	return j.afterMove(m, moved{name: name})
}

func inTheWay(path string) error {
	return fmt.Errorf("%q is there already, so %w", path, ErrNotEmpty)
}

// displace replaces in steps. What stands there leaves only once its replacement is beside it.
func (j *job) displace(m *merged, name, kept string) error {
	aside := j.asideName(name)
	if err := move(m.from, name, m.to, aside); err != nil {
		return err
	}
	afterSettingAside()
	err := move(m.to, name, m.staging, kept)
	if isFull(err) {
		err = fmt.Errorf("move aside what is there: %w", err)
	} else if err != nil { // no other round would do better
		err = fmt.Errorf("move aside what is there: %v", err)
	} else if err = move(m.to, aside, m.to, name); err != nil {
		err = errors.Join(err, j.putBack(m, m.staging, name, kept))
	}
	if err != nil {
		return leftBehind(err, aside, removeAll(m.to, aside))
	}
	return nil
}

// putBack returns a replaced entry to its free name. If it cannot, the staging must stay.
func (j *job) putBack(m *merged, staging handle, name, kept string) error {
	return j.strand(m, name, kept, move(staging, kept, m.to, name))
}

// strand keeps the staging if an error leaves a replaced entry in it.
func (j *job) strand(m *merged, name, kept string, err error) error {
	if err == nil {
		return nil
	}
	j.stranded = true
	return fmt.Errorf("what was at %q is now %s in %s: %v", tree.Join(m.path, name), kept, j.name, err)
}

func (j *job) mergeFolders(in, m *merged) error {
	if m.name == lostAndFound {
		if _, err := namesIn(in.to, m.name); err != nil && in.from.rmdir(m.name) == nil {
			return nil // it is root's, and the backup has nothing to put in it
		}
	}
	return j.within(in, m, func() error {
		in.add(m)
		defer m.to.relock(m.before)
		return j.merge(m)
	})
}

// within opens both sides of a merged folder for some work.
func (j *job) within(in, m *merged, work func() error) error {
	return j.withinStaged(in, m, func() (err error) {
		if m.to, err = in.to.unlock(m.name, m.before); err != nil {
			return err
		}
		defer func() { _ = m.to.close() }()
		return work()
	})
}

// withinStaged opens only its staged side.
func (j *job) withinStaged(in, m *merged, work func() error) error {
	if v := j.volumes[m.path]; v != nil {
		m.from, m.staging = v.staging, v.staging
	} else {
		staged, err := in.from.stat(m.name)
		if err == nil {
			m.from, err = in.from.enter(m.name, staged)
		}
		if m.staging = in.staging; err != nil {
			return err
		}
		defer func() { _ = m.from.close() }()
	}
	return work()
}

// commit fails only for a reason to stop.
func (j *job) commit(in *merged) error {
	for _, step := range in.moves {
		if err := j.dropKept(in, step); err != nil {
			if err = j.miss(tree.Join(in.path, step.name), fmt.Errorf("it is in place, but some of what was there is left in %s: %w", j.name, err)); err != nil {
				return err
			}
		}
	}
	for _, m := range in.below {
		if err := j.within(in, m, func() error { return j.commitFolder(in, m) }); err != nil {
			if err = j.miss(m.path, err); err != nil {
				return err
			}
		}
	}
	return nil
}

// dropKept removes what was replaced. To leave that to the staging's removal would list it all in memory.
func (j *job) dropKept(in *merged, step moved) error {
	kept := j.keptName(step.kept)
	if !step.wasFolder {
		if step.kept != 0 {
			_ = step.keptIn.unlink(kept) // the staging's removal tries again
		}
		return nil
	}
	found, err := step.keptIn.stat(kept)
	if err == nil {
		err = j.reportRemoved(step.keptIn, kept, tree.Join(in.path, step.name), found)
	}
	return cmp.Or(err, removeAll(step.keptIn, kept))
}

func (j *job) commitFolder(in, m *merged) error {
	err := j.commit(m)
	if err == nil && j.volumes[m.path] != nil && !j.stranded {
		err = removeAll(m.to, j.name)
	}
	if err != nil {
		m.to.relock(m.before)
		return err
	}
	if err := j.settle(target{in: in.to, name: m.name, self: m.to}, m.path, m.before, false); err != nil || !j.singly() {
		return err
	}
	return m.to.sync()
}
