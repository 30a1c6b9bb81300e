package restore

import (
	"errors"
	"io/fs"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Action is what a restore does at a path.
type Action string

// The actions. A path that is right already has none.
const (
	Added    Action = "add"
	Replaced Action = "replace"  // its kind or content differs
	Adjusted Action = "metadata" // only its mode, owner, time or attributes do
	Deleted  Action = "delete"
	Spared   Action = "spare" // not in the backup or on another file system, and left alone by Delete
)

// preview tells what a restore would do, and changes nothing.
func (j *job) preview(path string) (err error) {
	j.destination = &destination{}
	m := &mirror{at: &level{entry: impliedFolder("")}}
	if j.root, j.before, err = openPath(path); err == nil {
		defer j.root.closeTop()
		if m, err = j.previewMirror(); err != nil {
			return err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	missed := ""
	err = j.walk(m, func(e *tree.Entry, t twin) error {
		if missed != "" && tree.Within(e.Path, missed) {
			return nil
		}
		why, err := j.previewEntry(e, t, m.at.folder)
		if why != nil {
			missed, err = e.Path, j.miss(e.Path, why)
		}
		return err
	})
	if err != nil || !j.Delete || !j.merging {
		return err
	}
	return (&pruner{j}).run()
}

func (j *job) previewMirror() (*mirror, error) {
	names, err := j.root.names()
	if err != nil {
		return nil, err
	}
	if j.merging = true; !j.Overwrite && !isBlank(j.root, j.before, names) {
		return nil, ErrNotEmpty
	}
	return newMirror(j.root, j.before), j.survey()
}

// previewEntry returns why the entry would be missed, or else a reason to stop.
func (j *job) previewEntry(e *tree.Entry, t twin, opened *handle) (why, err error) {
	var folder *tree.Entry
	if e.Kind == tree.Dir {
		folder = e
	}
	replaces := t.err == nil && e.Path != "" && (folder == nil || !t.isDir())
	switch why = j.clashes[e.Path]; {
	case e.Path == "":
		j.remember(e)
	case replaces && !j.Overwrite:
		return nil, inTheWay(e.Path)
	case replaces && why == nil:
		why = j.obstacle(*t.in.folder, t.name, e.Path, t.status, folder)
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
	if action := j.actionAt(e, t, opened); action != "" {
		j.tell(action, e.Path)
	}
	if replaces && t.isDir() {
		return j.reportRemoved(*t.in.folder, t.name, e.Path, t.status), nil
	}
	return nil, nil
}

// actionAt takes the folder that stands there, if the entry is one.
func (j *job) actionAt(e *tree.Entry, t twin, folder *handle) Action {
	self := folder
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
	case e.Kind != tree.Dir:
		self = nil
		if e.Kind == tree.File {
			if file, err := t.in.folder.openPresent(t.name); err == nil {
				defer func() { _ = file.close() }()
				self = &file
			}
		}
	}
	if j.sameMetadata(e, t.status, self) {
		return ""
	}
	return Adjusted
}
