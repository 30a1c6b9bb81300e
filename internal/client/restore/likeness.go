package restore

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A backup shows that a file did not exist only for the folder that it was made of. So Delete removes files from
// another folder only if that is a copy of the top, or if the user vouches for it.
//
// A copy is known by its files, and never by its path: links, bind mounts, shares and rescue systems give any folder any path.

// likeness compares a destination with a backup. It counts entries that are not folders.
type likeness struct {
	saved     int // in the backup
	shared    int // those of them whose path the destination has too
	unchanged int // those of them that also have the saved size and time
	doomed    int // in the destination, for Delete to remove
	example   string
	// uncounted says that a folder cannot be looked into, but that Delete would unlock it. It may hold any number of files.
	uncounted bool
	// These count the names of any kind in the top folder: the backup's, and those that the destination has too.
	savedAtTop, sharedAtTop int
}

// mostDoomedForEach bounds the files that one unchanged file can speak against. Homes that were made from one skeleton share a few.
const mostDoomedForEach = 10

// isCopy asks for more of names than of sizes and times, since unrelated folders share names such as index.html.
func (l likeness) isCopy() bool {
	if l.uncounted {
		return false
	}
	if 2*l.unchanged > l.saved && l.doomed <= mostDoomedForEach*l.unchanged || l.unchanged > l.doomed {
		return true
	}
	hasHalf := 2*l.shared > l.saved || l.unchanged > 0 && 2*l.unchanged == l.saved
	return hasHalf && l.shared >= l.doomed
}

// checkCopy refuses Delete in a destination that is not the top itself, unless that is harmless or plainly meant.
func (f *fitting) checkCopy(underTop bool) error {
	whole := f.selection.Contains("")
	vouched := f.AnyFolder || whole && len(f.Paths) > 0
	if vouched && !underTop {
		return nil
	}
	chosen, err := f.compare(f.selection)
	if err != nil || chosen.isCopy() || chosen.doomed == 0 {
		return err
	}
	if !whole {
		all, err := f.compare(snapshot.Selection{""})
		all.uncounted = chosen.uncounted // no other folder is emptied
		if err != nil || all.isCopy() {
			return err
		}
	}
	switch {
	case underTop && 2*chosen.sharedAtTop <= chosen.savedAtTop: // it is not even laid out like the top
		return f.misfit(localPath(f.top))
	case vouched:
		return nil
	}
	return fmt.Errorf("the destination stands for the backup's top, %q, and does not fit it, so nothing was changed: it is no copy of the top, "+
		"and would lose files such as %q; to make it one all the same, give --yes", localPath(f.top), chosen.example)
}

// compare changes nothing. It stops at a lost part of the tree, as Delete does.
func (f *fitting) compare(selection snapshot.Selection) (l likeness, _ error) {
	top, found, err := openPath(f.dest)
	if err != nil {
		l.doom(".")
		return l, nil //nolint:nilerr // what cannot be read may hold anything
	}
	defer top.closeTop()
	m := newMirror(top, found)
	m.left = func(at *level) error {
		if selection.Contains(at.entry.Path) && !at.entry.Implied && at.folder != nil {
			f.countDoomed(&l, *at.folder, at.found, at.entry.Path, at.saved)
		} else if at.folder == nil {
			l.doom(at.entry.Path)
		}
		if selection.Contains(at.entry.Path) && !at.entry.Implied && !f.reach.spares(at.entry.Path, true) {
			l.noteLocked(at.found, at.entry.Path)
		}
		return f.snapshot.Interrupted()
	}
	err = m.walk(f.snapshot.Entries(selection, true), nil, func(e *tree.Entry, now twin) error {
		if above, _ := tree.Split(e.Path); above == "" && e.Path != "" {
			if l.savedAtTop++; now.err == nil {
				l.sharedAtTop++
			}
		}
		if e.Kind == tree.Dir {
			return nil
		}
		l.saved++
		switch {
		case now.err != nil:
		case now.isDir():
			f.countDoomedUnder(&l, *now.in.folder, now.status, e.Path)
		case now.size == e.Size && now.modified.Equal(e.ModTime):
			l.shared, l.unchanged = l.shared+1, l.unchanged+1
		default:
			l.shared++
		}
		return nil
	})
	if err == nil || errors.Is(err, snapshot.ErrGap) {
		return l, nil
	}
	return l, f.snapshot.Finish(err)
}

func (l *likeness) doom(path string) {
	if l.doomed++; l.doomed == 1 {
		l.example = path
	}
}

func (l *likeness) noteLocked(folder status, path string) {
	if folder.locked() && folder.mode&ownerLooks != ownerLooks {
		l.doomed++
		l.uncounted, l.example = true, tree.Join(path, "*")
	}
}

// countDoomed takes a folder of the destination, and the names that the backup has in it.
func (f *fitting) countDoomed(l *likeness, folder handle, found status, path string, saved map[string]bool) {
	names, err := folder.names()
	if err != nil {
		l.doom(path)
	}
	folded := map[string]bool{}
	if f.reach.noteFolding(folder, names); len(saved) > 0 && foldsCase(folder, names) {
		for name := range saved {
			folded[Fold(name)] = true
		}
	}
	for _, name := range names {
		if saved[name] || folded[Fold(name)] || isStaging(name) || ofTheVolume(folder, name) || f.snapshot.Interrupted() != nil {
			continue
		}
		below, err := folder.stat(name)
		switch path := tree.Join(path, name); {
		case errors.Is(err, fs.ErrNotExist), below.startsVolume(found), f.reach.spares(path, below.isDir()), path == f.keep:
		case below.isDir():
			f.countDoomedUnder(l, folder, below, path)
		default:
			l.doom(path)
		}
	}
}

// countDoomedUnder takes a folder that the backup lacks, and the one that holds it.
func (f *fitting) countDoomedUnder(l *likeness, in handle, found status, path string) {
	l.noteLocked(found, path)
	_, name := tree.Split(path)
	folder, err := in.openFolder(name)
	if err != nil {
		l.doom(path)
		return
	}
	defer func() { _ = folder.close() }()
	f.countDoomed(l, folder, found, path, nil)
}
