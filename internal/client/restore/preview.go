package restore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Action is what a restore does at a path.
type Action string

// The actions. A path that is right already has none.
const (
	Added    Action = "add"
	Replaced Action = "replace"  // its kind or content differs
	Adjusted Action = "metadata" // only its mode, owner, time, attributes or other names do
	Deleted  Action = "delete"
	Spared   Action = "spare" // not in the backup or on another file system, and left alone by Delete
)

// preview tells what a restore would do, and changes nothing.
func (j *job) preview(path string) (err error) {
	j.destination = newDestination(path, j.snapshot.ID(), j.selection)
	m := &mirror{at: &level{entry: impliedFolder("")}}
	if j.root, j.before, err = openPath(path); err == nil {
		defer j.root.closeTop()
		j.root.holdDrives(j.drives)
		if m, err = j.previewMirror(); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	j.readOnly = cmp.Or(j.readOnly, j.checkUnlockable(path))
	missed, names := "", &linkedNames{map[tree.LinkKey]fileID{}, map[fileID]bool{}, map[fileID]*unmetNames{}}
	err = j.walk(m, func(e *tree.Entry, t twin) error {
		if missed != "" && tree.Within(e.Path, missed) {
			return nil
		}
		if in := t.in; in.folder != nil && in.parent != nil && in.found.startsVolume(in.parent.found) {
			if why := j.foresee(*in.folder, in.found); why != nil { // it needs a staging of its own, whatever is in it
				missed = in.entry.Path
				return j.miss(missed, why)
			}
		}
		why, err := j.previewEntry(e, t, m.at.folder, names)
		if why != nil {
			missed, err = e.Path, j.miss(e.Path, why)
		}
		return err
	})
	if err == nil {
		for _, path := range names.parted() {
			j.tell(Adjusted, path)
		}
	}
	if err == nil && j.Delete && j.merging {
		p := &pruner{job: j}
		if err = p.readOutline(); err == nil {
			err = p.run()
		}
	}
	if err == nil && j.readOnly != nil {
		err = j.miss("", fmt.Errorf("nothing would change, since the destination may not be written to: %v", j.readOnly))
	}
	return err
}

// foresee says why a real run could not change a folder. If it could change none, the list is of what it would do otherwise.
func (j *job) foresee(folder handle, found status) error {
	if j.readOnly != nil {
		return nil
	}
	return folder.mayChange(found)
}

func (j *job) previewMirror() (*mirror, error) {
	names, err := j.root.names()
	if err != nil {
		return nil, err
	}
	if j.merging = true; !j.Overwrite && !isBlank(j.root, j.before, names) {
		return nil, ErrNotEmpty
	}
	j.wasBlank, j.readOnly = j.beganBlank(names), j.root.mayChange(j.before)
	return newMirror(j.root, j.before), j.survey()
}

// previewEntry returns why the entry would be missed, or else a reason to stop.
func (j *job) previewEntry(e *tree.Entry, t twin, opened *handle, names *linkedNames) (why, err error) {
	var folder *tree.Entry
	if e.Kind == tree.Dir {
		folder = e
	}
	stays := t.err == nil && (folder != nil && t.isDir() || j.present.of(e.Path).kept != 0)
	replaces := t.err == nil && !stays
	switch why = j.misnamed(e.Path); {
	case e.Path == "":
		j.remember(e)
	case replaces && !j.Overwrite:
		return nil, inTheWay(e.Path)
	case replaces && why == nil:
		why = j.obstacle(*t.in.folder, t.name, e.Path, t.status, folder)
	}
	if why == nil && !stays && t.in.folder != nil {
		why = j.foresee(*t.in.folder, t.in.found)
	}
	if why != nil {
		return why, nil
	}
	if e.Kind != tree.Dir {
		j.result.Files, j.result.Bytes = j.result.Files+1, j.result.Bytes+uint64(e.Size)
	}
	if j.present.of(e.Path).whole {
		j.result.ReusedBytes += uint64(e.Size)
	}
	if j.selection.Contains(e.Path) && !e.Implied {
		_, inACLs := j.owners.xattrs(e)
		owner, group := j.owners.of(e)
		j.noteOwners(e, append(inACLs, owner, group))
	}
	if j.OnlyAlike && folder != nil {
		t.modified = e.ModTime // any new entry moves it
	}
	action := j.actionAt(e, t, opened)
	if action == Adjusted && folder != nil {
		if spared, err := j.sparesFolder(e, t.status, targetOf(opened)); spared || err != nil {
			return nil, err
		}
	}
	if replaces && folder == nil && !t.isDir() {
		key, linked, err := j.snapshot.LinkKey(e)
		if err != nil {
			return nil, err
		}
		if !names.fit(key, linked, t.status) && action == "" {
			action = Adjusted
		}
		names.meet(e.Path, t.status, action != "")
	}
	if action != "" {
		j.tell(action, e.Path)
	}
	if replaces && t.isDir() {
		return j.reportRemoved(*t.in.folder, t.name, e.Path, t.status), nil
	}
	return nil, nil
}

type fileID struct{ device, inode uint64 }

// linkedNames pairs the backup's files that have several names with the destination's.
type linkedNames struct {
	onDisk map[tree.LinkKey]fileID
	taken  map[fileID]bool
	unmet  map[fileID]*unmetNames
}

// unmetNames counts the names of a file in the destination that the restore has not come to.
type unmetNames struct {
	count  uint64
	first  string // that it has come to
	listed bool   // one of those has an action
}

func (l *linkedNames) meet(path string, found status, listed bool) {
	id := fileID{found.device, found.inode}
	names := cmp.Or(l.unmet[id], &unmetNames{count: max(found.links, 1), first: strings.Clone(path)})
	names.count, names.listed, l.unmet[id] = names.count-1, names.listed || listed, names
	if names.count == 0 {
		delete(l.unmet, id)
	}
}

// parted follows the walk. It returns a name of each file that would only lose names which are not restored.
func (l *linkedNames) parted() (paths []string) {
	for _, names := range l.unmet {
		if !names.listed {
			paths = append(paths, names.first)
		}
	}
	slices.SortFunc(paths, tree.Compare)
	return paths
}

// fit reports whether what stands at an entry's path shares its file with just the earlier names that the entry does.
func (l *linkedNames) fit(key tree.LinkKey, linked bool, found status) bool {
	if !linked {
		return found.links <= 1
	}
	id := fileID{found.device, found.inode}
	if first, seen := l.onDisk[key]; seen {
		return first == id || first.device != id.device // no link crosses a mount
	}
	taken := l.taken[id]
	l.onDisk[key], l.taken[id] = id, true
	return !taken
}

func targetOf(folder *handle) *target {
	if folder == nil {
		return nil
	}
	return &target{self: *folder}
}

// actionAt takes the folder that stands there, if the entry is one.
func (j *job) actionAt(e *tree.Entry, t twin, folder *handle) Action {
	self := targetOf(folder)
	switch {
	case t.err != nil || t.in.folder == nil:
		return Added
	case t.kind != e.Kind,
		e.Kind == tree.File && !j.present.of(e.Path).whole,
		e.Kind == tree.Symlink && t.in.folder.readLink(t.name) != e.Target,
		t.major != e.Major || t.minor != e.Minor:
		return Replaced
	case e.Implied || !j.selection.Contains(e.Path) || j.present.of(e.Path).kept != 0:
		return ""
	case e.Kind == tree.File:
		self = nil
		if file, err := t.in.folder.openPresent(t.name); err == nil {
			defer func() { _ = file.close() }()
			self = &target{self: file}
		}
	case e.Kind != tree.Dir:
		self = &target{in: *t.in.folder, name: t.name}
	}
	if j.sameMetadata(e, t.status, self) {
		return ""
	}
	return Adjusted
}
