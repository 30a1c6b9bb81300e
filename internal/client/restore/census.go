package restore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Only what this try has finished is placed, and all of that.

var errEmptied = errors.New("another program has removed some of what was staged")

// listEarlier notes what an earlier try has left in a staged folder.
func (s *stager) listEarlier(folder *node) error {
	if !s.resuming {
		return nil
	}
	l, err := listingOf(folder.handle)
	folder.unclaimed = l.exact
	return err
}

// claim lets an entry build on what an earlier try has staged under just its name: a folder, or a file that
// the survey has passed. Anything else goes.
func (s *stager) claim(n *node) error {
	if !s.resuming || s.make(n.parent) != nil || !n.parent.unclaimed[n.name] {
		return nil
	}
	delete(n.parent.unclaimed, n.name)
	if n.entry.Kind == tree.Dir {
		found, err := n.parent.handle.stat(n.name)
		n.earlier = err == nil && found.isDir()
	} else {
		n.staged = s.staged.of(n.entry.Path)
		n.earlier = n.staged.whole || len(n.staged.runs) > 0
	}
	if n.earlier {
		return nil
	}
	return s.dropEarlier(n.parent, n.name)
}

func (s *stager) dropEarlier(folder *node, name string) error {
	if err := removeAll(folder.handle, name); err != nil {
		return fmt.Errorf("remove what an earlier try has staged in %q: %w", folder.entry.Path, err)
	}
	return nil
}

// dropUnclaimed removes what an earlier try has left in a folder, and this one has not checked.
func (s *stager) dropUnclaimed(folder *node) error {
	for name := range folder.unclaimed {
		if name == s.prefix || s.isRecord(name) { // the links and the records are in use to the end
			continue
		}
		if err := s.dropEarlier(folder, name); err != nil {
			return err
		}
	}
	return nil
}

// isRecord reports whether a name in a staging is that of a file which a try has left for the next.
func (d *destination) isRecord(name string) bool {
	return name == d.prefix+noteSuffix || name == d.prefix+lateSuffix || name == d.prefix+blankSuffix || d.isSlip(name)
}

// checkStaged fails if the stagings hold fewer entries than were finished. No lock keeps
// out a user, a cleaner of old files, or a restore on another machine.
func (j *job) checkStaged() error {
	lacking := j.finished.Swap(0)
	stagings := []handle{j.staging}
	for _, v := range j.volumes {
		stagings = append(stagings, v.staging)
	}
	for _, staging := range stagings {
		count, err := j.countIn(staging)
		if err != nil {
			return fmt.Errorf("look over the staging folder: %w", err)
		}
		lacking -= count
	}
	if lacking > 0 {
		return errEmptied
	}
	return nil
}

func (j *job) countIn(folder handle) (count int64, err error) {
	names, err := folder.names()
	if err != nil {
		return 0, err
	}
	names = slices.DeleteFunc(names, j.isRecord)
	for _, name := range names {
		found, err := folder.stat(name)
		if err != nil {
			return 0, err
		}
		if !found.isDir() {
			continue
		}
		below, leave, err := j.look(folder, name, found)
		if err != nil {
			return 0, err
		}
		more, err := j.countIn(below)
		if leave(); err != nil {
			return 0, err
		}
		count += more
	}
	return count + int64(len(names)), nil
}
