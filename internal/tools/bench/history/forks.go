package history

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// rollMostBack puts all but one to three of a cell's disks back, or empties them. Those nodes run on, or go away
// before or after what the old disks lack, and return only once the cell has had time to go on without them.
func (s *striker) rollMostBack(away func(*striker, ...string)) {
	names := s.wholeCell()
	spared := 1 + s.random.IntN(3)
	rest, struck := names[:spared], names[spared:]
	s.copyDisks(struck)
	early := spared <= vault.CellFailures && s.random.IntN(2) == 0
	if early {
		away(s, rest...)
	}
	s.linger()
	s.doom()
	if !early {
		away(s, rest...)
	}
	for _, name := range struck {
		s.blow("kill", name, s.dev.Kill)
	}
	for _, name := range struck {
		s.swapData("roll back", name, ".old", "")
		if s.random.IntN(6) == 0 {
			s.onDisk("empty", name, os.RemoveAll)
		}
	}
	s.startAll(struck)
	s.wait(4 * time.Second)
}

// rollBackAndForward lets a cell go on from old disks, and then gives some or all of its nodes the disks that they had before.
func (s *striker) rollBackAndForward() {
	names := s.wholeCell()
	s.copyDisks(names)
	s.linger()
	s.doom()
	s.restartOn(names, "roll back", ".old", ".newer")
	if s.failed == nil {
		s.failed = s.heal(s.ctx)
	}
	s.linger()
	some := 1 + s.random.IntN(len(names))
	s.restartOn(names[:some], "roll forward", ".newer", "")
	for _, name := range names[some:] {
		s.onDisk("drop the copy of", name, func(dir string) error { return os.RemoveAll(dir + ".newer") })
	}
}

// unmount starts a cell and its twin on empty folders, and then gives them their disks again.
func (s *striker) unmount() {
	cell := s.cell()
	names := slices.Concat(s.members(s.siteName(1), cell), s.members(s.siteName(2), cell))
	s.restartOn(names, "unmount", "", ".unmounted")
	s.linger()
	s.restartOn(names, "mount", ".unmounted", "")
}

func (s *striker) restartOn(names []string, what, from, keepAs string) {
	for _, name := range names {
		s.blow("kill", name, s.dev.Kill)
	}
	for _, name := range names {
		s.swapData(what, name, from, keepAs)
	}
	s.startAll(names)
}

// swapData moves a data folder to a suffix, or with none drops it, and puts the folder with another suffix in its place, if one is given.
func (s *striker) swapData(what, name, from, keepAs string) {
	s.onDisk(what, name, func(dir string) (err error) {
		if keepAs != "" {
			err = os.Rename(dir, dir+keepAs)
		}
		if err = errors.Join(err, os.RemoveAll(dir)); err != nil || from == "" {
			return err
		}
		return os.Rename(dir+from, dir)
	})
}

func (s *striker) startAll(names []string) {
	for _, name := range names {
		s.blow("start", name, s.dev.Start)
	}
}
