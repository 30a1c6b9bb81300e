package restore

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A process can be frozen between its check of the lease and a rename. So it checks again after each one.
// If the lease has run out by then and cannot be renewed, that rename is late: it may have followed an
// erasure (R15), and its entry returns to the staging. It may equally have been in place all through the
// freeze, and programs may have written to it. So a file in the staging names it, and a resume places it
// again as it is. That file holds its version and the paths, each with a zero byte after it.

const (
	lateVersion = "1"
	lateSuffix  = ".late"
)

// afterMove records a rename into the destination, or takes it back if it was late.
func (j *job) afterMove(m *merged, step moved) error {
	afterRename()
	var stopped error
	if !j.snapshot.Leased() {
		stopped = j.snapshot.Confirm()
	}
	if stopped == nil || j.snapshot.Gone() {
		j.movesMade++
		step.order = j.movesMade
		m.moves = append(m.moves, step)
		return stopped
	}
	path := tree.Join(m.path, step.name)
	j.root.trail.cleaningUp = true
	unnoted := j.writeLate(append(j.late, path))
	if err := errors.Join(j.takeBack(m, step), m.to.sync()); err != nil {
		return fmt.Errorf("%w; %q was renamed as the lease ran out, and could not be taken back: %v", stopped, path, err)
	}
	if unnoted != nil {
		j.stranded = true
		return fmt.Errorf("%w; %q was renamed as the lease ran out, and is back in %s: %v", stopped, path, j.name, unnoted)
	}
	return fmt.Errorf("%w; %q was renamed as the lease ran out, and waits in %s", stopped, path, j.name)
}

// writeLate replaces the list of late paths.
func (d *destination) writeLate(paths []string) error {
	slices.SortFunc(paths, tree.Compare)
	d.late = slices.Compact(paths)
	name, text := d.prefix+lateSuffix, strings.Join(append([]string{lateVersion}, d.late...), "\x00")+"\x00"
	_ = d.staging.unlink(name) // if it stays, it cannot be made below
	return errors.Join(writeOwn(d.staging, name, text), d.staging.sync())
}

// readLate returns the paths that earlier tries have taken back.
func (d *destination) readLate() []string {
	fields := strings.Split(string(readOwn(d.staging, d.prefix+lateSuffix)), "\x00")
	if len(fields) < 2 || fields[0] != lateVersion {
		return nil
	}
	return fields[1 : len(fields)-1]
}

// isLate reports whether a path is one that an earlier try has taken back, or lies under one.
func (d *destination) isLate(path string) bool {
	return slices.ContainsFunc(d.late, func(late string) bool { return late != "" && tree.Within(path, late) })
}

// keepLate spares a late entry in the walk's folder. One that is no longer staged is to be staged
// anew, so it leaves the list first: a later try would otherwise trust something unfinished.
func (s *stager) keepLate(e *tree.Entry) error {
	_, name := tree.Split(e.Path)
	if s.make(s.folder) == nil && s.folder.unclaimed[name] {
		delete(s.folder.unclaimed, name)
		if e.Kind == tree.Dir {
			s.remember(e)
		}
		return nil
	}
	return s.writeLate(slices.DeleteFunc(s.late, func(late string) bool { return late == e.Path }))
}
