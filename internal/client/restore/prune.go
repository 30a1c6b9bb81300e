package restore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// pruner removes from the destination what the backup shows not to have existed. It spares
// whatever the backup may lack for another reason, and all that is on another file system.
type pruner struct {
	*job
	spares func(path string, isFolder bool) bool
}

// newPruner asks first if the backup has no record of what it left out.
func (j *job) newPruner() (*pruner, error) {
	if scope := source.ScopeOf(j.snapshot.Manifest); scope != nil {
		return &pruner{j, scope.Spares}, nil
	}
	var named []snapshot.Selection
	origin := j.snapshot.Manifest.Origin()
	for _, path := range origin.Named {
		if held, err := j.snapshot.Select("/" + path); err == nil {
			named = append(named, held)
		}
	}
	p := &pruner{j, func(path string, _ bool) bool {
		return origin.Named != nil && !slices.ContainsFunc(named, func(held snapshot.Selection) bool { return held.Contains(path) })
	}}
	switch {
	case j.DryRun || !j.merging:
		return p, nil
	case j.Confirm == nil:
		return nil, vault.Errorf(vault.Invalid, "backup %s has no record of what it left out, so deleting needs a confirmation", j.snapshot.ID())
	}
	return p, j.Confirm()
}

// mirror returns one that prunes each folder as it leaves it.
func (p *pruner) mirror() *mirror {
	m := newMirror(p.root, p.before)
	m.left = p.pruneFolder
	return m
}

// inReach reports whether the backup speaks for all of a folder. It does not for one on a file system
// that is mounted under the chosen paths: that may have been another one, or none, when the backup was made.
func (p *pruner) inReach(l *level) bool {
	if !p.selection.Contains(l.entry.Path) || l.entry.Implied {
		return false
	}
	for ; l.parent != nil && p.selection.Contains(l.parent.entry.Path); l = l.parent {
		if l.found.startsVolume(l.parent.found) {
			return false
		}
	}
	return true
}

func (p *pruner) pruneFolder(l *level) error {
	if l.parent != nil && p.selection.Contains(l.parent.entry.Path) && l.found.startsVolume(l.parent.found) && p.Changed != nil {
		p.Changed(Spared, l.entry.Path)
	}
	if !p.inReach(l) {
		return nil
	}
	names, err := l.folder.names()
	names = slices.DeleteFunc(names, func(name string) bool {
		saved := l.saved[name]
		delete(l.saved, name)
		return saved
	})
	if err == nil && len(names) == 0 {
		return nil
	}
	if err != nil {
		return p.failed(l.entry.Path, err)
	}
	// Where case does not count, a saved name may be listed in another spelling.
	respelled := map[uint64]bool{}
	for name := range l.saved {
		if found, err := l.folder.stat(name); err == nil {
			respelled[found.inode] = true
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		found, err := l.folder.stat(name)
		return err == nil && respelled[found.inode] || (l.parent == nil || l.found.mounted) && ofTheVolume(*l.folder, name)
	})
	_, err = p.pruneIn(*l.folder, ".", l.entry.Path, names)
	return err
}

// pruneIn prunes the names in a folder, or with none given all. It leaves the folder's mode and time
// as they were, and reports whether all those entries are gone.
func (p *pruner) pruneIn(in handle, name, path string, names []string) (gone bool, err error) {
	found, err := in.stat(name)
	var folder handle
	if err == nil && p.DryRun {
		folder, err = in.openFolder(name)
	} else if err == nil {
		folder, err = in.enter(name, found)
	}
	if err != nil {
		return false, p.failed(path, err)
	}
	defer func() { _ = folder.close() }()
	if name != "." {
		if names, err = folder.names(); err != nil {
			return false, p.failed(path, err)
		}
	}
	gone, before := true, p.result.Deleted
	slices.Sort(names)
	for i := 0; err == nil && i < len(names); i++ {
		var one bool
		one, err = p.prune(folder, found, names[i], tree.Join(path, names[i]))
		gone = gone && one
	}
	if p.DryRun {
		return gone, err
	}
	defer folder.relock(found)
	if p.result.Deleted == before || gone && name != "." {
		return gone, err
	}
	_ = target{in: folder, name: ".", self: folder}.setModTime(found.modified) // settling it has reported any refusal
	if err == nil && p.singly() {
		err = folder.sync()
	}
	return gone, err
}

func (p *pruner) prune(in handle, folder status, name, path string) (gone bool, err error) {
	if err := p.snapshot.EnsureLease(); err != nil {
		return false, err
	}
	found, err := in.stat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return true, nil
	case err != nil:
		return false, p.failed(path, err)
	case isStaging(name) && found.private(): // another restore is using it
		return false, nil
	case found.kind == 0 || found.startsVolume(folder) || p.spares(path, found.isDir()):
		if p.Changed != nil {
			p.Changed(Spared, path)
		}
		return false, nil
	}
	remove := in.unlink
	if found.isDir() {
		if empty, err := p.pruneIn(in, name, path, nil); !empty || err != nil {
			return false, err
		}
		remove = in.rmdir
	}
	if !p.DryRun {
		if err := remove(name); err != nil {
			return false, p.failed(path, err)
		}
	}
	if p.result.Deleted++; p.Changed != nil {
		p.Changed(Deleted, path)
	}
	return true, nil
}

func (p *pruner) failed(path string, why error) error {
	return p.miss(path, fmt.Errorf("delete what the backup lacks: %w", why))
}

// run deletes nothing after a miss: what is left on the disk may be all that there is of that file.
func (p *pruner) run() error {
	if p.result.Missed > 0 {
		p.firstCause = fmt.Errorf("%w; so nothing was deleted", p.firstCause)
		return nil
	}
	return cmp.Or(p.walk(p.mirror(), nil), p.snapshot.EnsureLease())
}
