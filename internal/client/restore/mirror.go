package restore

import (
	"errors"
	"io/fs"
	"iter"

	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// mirror follows a walk of the tree through a folder on disk.
type mirror struct {
	at *level
	// left, if set, is given each folder that is on disk, after all that the backup holds under it.
	left func(*level) error
	// open, if set, opens the folders, and returns how to close them.
	open func(in handle, name string, found status) (handle, func(), error)
}

// level is a folder of the tree, and what stands at its path.
type level struct {
	parent  *level
	entry   *tree.Entry // see bare
	found   status
	folder  *handle // nil if there is none that can be opened
	closed  error   // why one that may be there was not opened
	leave   func()
	listing *listing // see checkSpelling
	// surveyed says that the survey has come to a file in it.
	surveyed bool
	// saved holds the names that the backup has in it, if the mirror has a left.
	saved map[string]bool
}

// twin is what stands on disk at an entry's path.
type twin struct {
	in   *level
	name string
	status
	err error // fs.ErrNotExist too if no folder leads to it
}

func newMirror(top handle, found status) *mirror {
	return &mirror{at: &level{entry: impliedFolder(""), found: found, folder: &top, saved: map[string]bool{}}}
}

// visit takes the next entry of the walk. After a folder, that is the mirror's level.
func (m *mirror) visit(e *tree.Entry) (t twin, err error) {
	if e.Path == "" {
		m.at.entry = bare(e)
		return twin{in: m.at, name: ".", status: m.at.found}, nil
	}
	parent, name := tree.Split(e.Path)
	for err == nil && !tree.Within(parent, m.at.entry.Path) {
		err = m.leave()
	}
	t = twin{in: m.at, name: name, err: fs.ErrNotExist}
	if m.at.folder != nil && m.at.entry.Path == parent { // otherwise a part of the tree is lost
		if t.status, t.err = m.at.folder.stat(name); m.left != nil {
			m.at.saved[name] = true
		}
	}
	if e.Kind == tree.Dir {
		m.at = &level{parent: m.at, entry: bare(e), found: t.status}
		if t.err == nil && t.isDir() {
			m.enter(*t.in.folder, name)
		} else if !errors.Is(t.err, fs.ErrNotExist) {
			m.at.closed = t.err
		}
	}
	return t, err
}

func (m *mirror) enter(in handle, name string) {
	var folder handle
	l := m.at
	if m.open != nil {
		folder, l.leave, l.closed = m.open(in, name, l.found)
	} else {
		folder, l.closed = in.openFolder(name)
	}
	if l.closed == nil {
		l.folder, l.saved = &folder, map[string]bool{}
	}
}

func (m *mirror) leave() (err error) {
	l := m.at
	if m.at = l.parent; m.left != nil && (l.folder != nil || l.closed != nil) {
		err = m.left(l)
	}
	switch {
	case l.folder == nil || l.parent == nil:
	case l.leave != nil:
		l.leave()
	default:
		_ = l.folder.close()
	}
	return err
}

// walk gives each selected entry, and the folders that lead to them, to visit. It passes over lost parts of the tree.
func (j *job) walk(m *mirror, visit func(*tree.Entry, twin) error) error {
	return m.walk(j.snapshot.Entries(j.selection, true), j.placed, visit)
}

func (m *mirror) walk(entries iter.Seq2[*tree.Entry, error], skipped snapshot.Selection, visit func(*tree.Entry, twin) error) error {
	defer func() {
		for m.left = nil; m.at != nil; {
			_ = m.leave() // only a left can fail
		}
	}()
	for e, err := range entries {
		var t twin
		if errors.Is(err, snapshot.ErrGap) && m.left == nil || err == nil && skipped.Contains(e.Path) {
			continue
		}
		if err == nil {
			t, err = m.visit(e)
		}
		if err == nil && visit != nil {
			err = visit(e, t)
		}
		if err != nil {
			return err
		}
	}
	for m.at != nil {
		if err := m.leave(); err != nil {
			return err
		}
	}
	return nil
}
