package restore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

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
	suffix, isOwn := strings.CutPrefix(name, d.prefix)
	records := []string{noteSuffix, lateSuffix, blankSuffix, stoppedSuffix}
	return isOwn && slices.Contains(records, suffix) || d.isSlip(name)
}

// checkStaged fails if the stagings hold fewer entries than were finished. No lock keeps
// out a user, a cleaner of old files, or a restore on another machine.
func (j *job) checkStaged() error {
	stagings := []handle{j.staging}
	for _, v := range j.volumes {
		stagings = append(stagings, v.staging)
	}
	c := &census{job: j, helpers: semaphore.NewWeighted(censusHelpers)}
	for _, staging := range stagings {
		if err := c.count(staging); err != nil {
			return fmt.Errorf("look over the staging folder: %w", err)
		}
	}
	if c.entries.Load() < j.finished.Swap(0) {
		return errEmptied
	}
	return nil
}

// censusHelpers is how many more folders are listed at once. The whole restore waits for them.
const censusHelpers = 8

// census counts staged entries from their folders' listings, with no system call for each file.
type census struct {
	job     *job
	helpers *semaphore.Weighted
	entries atomic.Int64
}

func (c *census) count(folder handle) error {
	entries, err := folder.entries()
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return c.job.isRecord(e.Name()) || c.job.isKept(e.Name()) })
	c.entries.Add(int64(len(entries)))
	var helpers errgroup.Group
	for _, e := range entries {
		if !e.IsDir() {
			continue
		}
		if helped := c.helpers.TryAcquire(1); helped {
			helpers.Go(func() error {
				defer c.helpers.Release(1)
				return c.countBelow(folder, e.Name())
			})
		} else if err := c.countBelow(folder, e.Name()); err != nil {
			return cmp.Or(helpers.Wait(), err)
		}
	}
	return helpers.Wait()
}

func (c *census) countBelow(in handle, name string) error {
	found, err := in.stat(name)
	if err != nil || !found.isDir() {
		return err
	}
	folder, leave, err := c.job.look(in, name, found)
	if err != nil {
		return err
	}
	defer leave()
	return c.count(folder)
}
