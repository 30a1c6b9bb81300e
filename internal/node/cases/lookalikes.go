package cases

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup of a snapshot, of a bind mount or through a symlink has a case's files under another root: /snap/patients/4471
// for /srv/patients/4471. Such a lookalike may as well be somebody else's file. So it keeps the case open, and is not
// redacted, until an officer has included it or ruled it out. A ruling covers one backup, since /snap may be another
// disk on another day.
//
// A root is a path that the backup was given. One that the case's path neither lies in nor contains is searched for:
//
//   - itself, or a folder above it, with the same last name as the path;
//   - any end of the path directly below it;
//   - any end of two names or more below one of the folders nearest to it, as in a folder of snapshots;
//   - the siblings of a lookalike that has been ruled on: /snaps/*/patients/4471 for /snaps/1/patients/4471.
//
// A case may cover every backup of the cluster, so no backup's whole tree is read.

const (
	// nearestEntries is how many of a backup's entries are listed, level by level from its roots, in search of those folders.
	nearestEntries = 256
	// maxLookalikes is how many one finding names. The rest show once those have been ruled on.
	maxLookalikes = 64
)

// underAnotherRoot returns a finding for a backup with lookalikes that are not ruled out, or nil.
func (in scope) underAnotherRoot(l api.Layout, b *catalog.Backup) (*api.Finding, error) {
	included, ruledOut := in.ruledOn(b)
	search := lookalikeSearch{Layout: l, ruledOut: ruledOut, best: map[string][]string{}, budget: nearestEntries}
	roots := l.Named
	if roots == nil {
		roots = []string{""} // a stream, which does not say where it lay
	}
	for _, root := range roots {
		wanted := slices.DeleteFunc(slices.Concat(in.paths, in.led[b.Source]), func(name string) bool {
			return !path.IsAbs(name) || l.Named != nil && overlaps(name[1:], []string{root})
		})
		if err := search.inRoot(root, wanted); err != nil {
			return nil, err
		}
		if err := search.besideRulings(root, wanted, slices.Concat(included, ruledOut)); err != nil {
			return nil, err
		}
	}
	names := slices.Concat(slices.Collect(maps.Values(search.best))...)
	if len(names) == 0 {
		return nil, nil
	}
	slices.SortFunc(names, tree.Compare)
	finding, size := new(api.Finding), 0
	for _, name := range slices.Compact(names) {
		size += len(name)
		if len(finding.Lookalikes) == maxLookalikes || size > maxPathBytes && len(finding.Lookalikes) > 0 {
			break
		}
		finding.Lookalikes = append(finding.Lookalikes, []byte(name))
	}
	finding.Unreadable = fmt.Sprintf("it holds %q, which ends like one of the paths: include it in the case, or rule it out", names[0])
	return finding, nil
}

// lookalikeSearch is the search of one backup.
type lookalikeSearch struct {
	api.Layout
	ruledOut []string
	// best holds, for each path, the lookalikes that share the longest end with it. So to include /snap/patients/4471/scan
	// does not take /snap/scan with it.
	best map[string][]string
	// budget is how many more entries may be listed.
	budget int
}

// pathEnd is the last names of a case's path.
type pathEnd struct{ path, end string }

func (s *lookalikeSearch) inRoot(root string, wanted []string) error {
	if len(wanted) == 0 {
		return nil
	}
	top := ""
	if s.Named != nil {
		top, _ = s.Place("/" + root)
	}
	if entry, err := s.Entry(top); entry == nil {
		return err
	}
	ends := map[string][]pathEnd{} // by their first names
	for _, name := range wanted {
		for end, more := name[1:], true; more; _, end, more = strings.Cut(end, "/") {
			first, _, _ := strings.Cut(end, "/")
			ends[first] = append(ends[first], pathEnd{name, end})
			if err := s.try(name, tree.Join(top, end)); err != nil {
				return err
			}
		}
	}
	for folder := root; folder != ""; folder, _ = tree.Split(folder) {
		for _, e := range ends[path.Base(folder)] {
			if !strings.Contains(e.end, "/") && !tree.Within(e.path[1:], folder) {
				s.note(e.path, "/"+folder)
			}
		}
	}
	folders, err := s.nearestFolders(top)
	for _, folder := range folders {
		above, name := tree.Split(folder)
		for _, e := range ends[name] {
			if err == nil && strings.Contains(e.end, "/") {
				err = s.try(e.path, tree.Join(above, e.end))
			}
		}
	}
	return err
}

// besideRulings tries each ruled path with every other name for one of the folders between the root and its shared end.
// The nearest entries reach only the first snapshots in a folder of many, and this finds the rest.
func (s *lookalikeSearch) besideRulings(root string, wanted, ruled []string) error {
	if s.Named == nil || len(ruled) == 0 {
		return nil
	}
	byLastName := map[string][]string{}
	for _, name := range wanted {
		byLastName[path.Base(name)] = append(byLastName[path.Base(name)], name)
	}
	top, _ := s.Place("/" + root)
	type siblings struct{ of, folder, rest string }
	tried := map[siblings]bool{}
	for _, lookalike := range ruled {
		place, _ := s.Place(lookalike)
		for _, name := range byLastName[path.Base(lookalike)] {
			start := place
			for range sharedEnd(name, lookalike) {
				start, _ = tree.Split(start)
			}
			for ; start != top && tree.Within(start, top); start, _ = tree.Split(start) {
				folder, _ := tree.Split(start)
				next := siblings{name, folder, place[len(start):]}
				if tried[next] {
					continue
				}
				tried[next] = true
				if err := s.tryInEach(name, folder, next.rest); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// tryInEach tries the same rest of a path, which starts with a slash, below each of a folder's subfolders.
func (s *lookalikeSearch) tryInEach(of, folder, rest string) error {
	if entry, err := s.Entry(folder); entry == nil {
		return err
	}
	subfolders, _, err := s.subfolders(folder, math.MaxInt)
	for _, subfolder := range subfolders {
		if err == nil {
			err = s.try(of, subfolder+rest)
		}
	}
	return err
}

// nearestFolders lists the folders below a place, level by level, until the budget is spent.
func (s *lookalikeSearch) nearestFolders(top string) ([]string, error) {
	folders := []string{top}
	for i := 0; i < len(folders) && s.budget > 0; i++ {
		below, listed, err := s.subfolders(folders[i], s.budget)
		if err != nil {
			return nil, err
		}
		folders, s.budget = append(folders, below...), s.budget-listed
	}
	return folders[1:], nil
}

// subfolders lists up to most of a folder's entries, and returns the folders among them.
func (s *lookalikeSearch) subfolders(folder string, most int) (found []string, listed int, _ error) {
	if _, err := s.Tree.Lookup(folder); err != nil {
		return nil, 0, err
	}
	for ; listed < most; listed++ {
		entry, err := s.Tree.Next()
		if errors.Is(err, io.EOF) || err == nil && !tree.Within(entry.Path, folder) {
			break
		}
		if err == nil && entry.Kind == tree.Dir {
			found = append(found, entry.Path)
			err = s.Tree.Seek(tree.After(entry.Path))
		}
		if err != nil {
			return nil, 0, err
		}
	}
	return found, listed, nil
}

// try notes a place as a lookalike of a path, if the backup has it.
func (s *lookalikeSearch) try(of, place string) error {
	entry, err := s.Entry(place)
	if entry != nil {
		s.note(of, s.Name(place))
	}
	return err
}

func (s *lookalikeSearch) note(of, name string) {
	if slices.Contains(s.ruledOut, name) {
		return
	}
	shared, best := sharedEnd(of, name), s.best[of]
	switch {
	case len(best) == 0 || shared > sharedEnd(of, best[0]):
		s.best[of] = []string{name}
	case shared == sharedEnd(of, best[0]):
		s.best[of] = append(best, name)
	}
}

// sharedEnd counts the last names that two paths have in common.
func sharedEnd(a, b string) (names int) {
	for a != "" && b != "" {
		var lastOfA, lastOfB string
		a, lastOfA = tree.Split(a)
		b, lastOfB = tree.Split(b)
		if lastOfA != lastOfB {
			break
		}
		names++
	}
	return names
}
