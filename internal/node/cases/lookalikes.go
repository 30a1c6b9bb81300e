package cases

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup of a snapshot, of a bind mount or through a symlink has a case's files under another path: /snap/patients/4471
// for /srv/patients/4471. Such a lookalike may as well be somebody else's file. So it keeps the case open, and is not
// redacted, until an officer has included it or ruled it out. A ruling covers one backup, since /snap may be another
// disk on another day.
//
// The whole tree is searched for these lookalikes of /srv/patients/4471:
//
//   - what has the same last two names, as /snaps/1/patients/4471;
//   - what has the same last name anywhere below the same folder, as /srv/patients/.zfs/snapshot/monday/4471.
//
// A root is a path that the backup was given. If the case's path neither lies in one nor contains it, the same last name
// is also enough for the root itself, for a folder above it, and for an entry directly below it.
//
// So is, whatever its name, an entry that has a fingerprint of the case's files: see prints.go.

// maxLookalikes is how many one finding names. The rest show once those have been ruled on.
const maxLookalikes = 64

// lookalikes returns a finding for a backup with lookalikes that are not ruled out, or nil.
func (in scope) lookalikes(ctx context.Context, searcher *tree.Searcher, l api.Layout, b *catalog.Backup) (*api.Finding, error) {
	wanted := slices.DeleteFunc(slices.Concat(in.paths, in.led[b.Source]), func(name string) bool { return !path.IsAbs(name) })
	if len(wanted) == 0 {
		return nil, nil
	}
	search := lookalikeSearch{Layout: l, ruledOut: map[string]bool{}, best: map[string][]string{}}
	_, ruledOut := in.ruledOn(b)
	for _, name := range ruledOut {
		search.ruledOut[name] = true
	}
	roots := l.Named
	if roots == nil {
		roots = []string{""} // a stream, which does not say where it lay
	}
	for _, root := range roots {
		if err := search.atRoot(root, wanted); err != nil {
			return nil, err
		}
	}
	if err := search.inTree(ctx, searcher, wanted); err != nil {
		return nil, err
	}
	if err := search.byPrints(ctx, searcher, in.prints, b.Source); err != nil {
		return nil, err
	}
	names := slices.Concat(append(slices.Collect(maps.Values(search.best)), search.same)...)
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
	finding.Unreadable = fmt.Sprintf("it holds %q, which looks like one of the paths: include it in the case, or rule it out", names[0])
	return finding, nil
}

// lookalikeSearch is the search of one backup.
type lookalikeSearch struct {
	api.Layout
	ruledOut map[string]bool
	// best holds, for each path, the lookalikes that share the longest end with it. So to include /snap/patients/4471/scan
	// does not take /snap/scan with it.
	best map[string][]string
	// same holds those that have a fingerprint of the case's files.
	same []string
}

// atRoot notes the lookalikes that share only their last name with a path, and lie at a root that is apart from it.
func (s *lookalikeSearch) atRoot(root string, wanted []string) error {
	top := ""
	if s.Named != nil {
		top, _ = s.Place("/" + root)
	}
	if entry, err := s.Entry(top); entry == nil {
		return err
	}
	for _, name := range wanted {
		if s.Named != nil && overlaps(name[1:], []string{root}) {
			continue
		}
		below := tree.Join(top, path.Base(name))
		entry, err := s.Entry(below)
		if err != nil {
			return err
		}
		if entry != nil {
			s.note(name, s.Name(below))
		}
		for folder := root; folder != ""; folder, _ = tree.Split(folder) {
			if path.Base(folder) == path.Base(name) {
				s.note(name, "/"+folder)
			}
		}
	}
	return nil
}

// inTree notes the lookalikes that may lie anywhere. A search that does not finish is an error.
func (s *lookalikeSearch) inTree(ctx context.Context, searcher *tree.Searcher, wanted []string) error {
	index := indexEnds(wanted)
	resembled := func(place string) []string {
		if _, last := tree.Split(place); !index.lastNames[last] {
			return nil
		}
		return index.resembledBy(s.Name(place))
	}
	query := tree.Query{
		ID:      sha256.Sum256(fmt.Appendf(nil, "%q %q", s.Name(""), wanted)),
		Matches: func(e *tree.Entry) bool { return len(resembled(e.Path)) > 0 },
	}
	count := 0
	return searcher.Search(ctx, s.Tree, query, func(place string) error {
		count++
		if count > maxLinks {
			return vault.Errorf(vault.Failed, "it holds over %d paths that end like the case's, which is more than a case can rule on", maxLinks)
		}
		for _, name := range resembled(place) {
			s.note(name, s.Name(place))
		}
		return nil
	})
}

// endIndex finds a case's absolute paths by how they end.
type endIndex struct {
	paths, lastNames map[string]bool
	byLastTwo        map[string][]string
}

func indexEnds(paths []string) endIndex {
	index := endIndex{map[string]bool{}, map[string]bool{}, map[string][]string{}}
	for _, name := range paths {
		index.paths[name], index.lastNames[path.Base(name)] = true, true
		index.byLastTwo[lastTwo(name)] = append(index.byLastTwo[lastTwo(name)], name)
	}
	return index
}

func lastTwo(name string) string { return path.Base(path.Dir(name)) + "/" + path.Base(name) }

// resembledBy returns the paths of which a name is a lookalike wherever it lies.
func (index endIndex) resembledBy(name string) []string {
	paths := slices.Clone(index.byLastTwo[lastTwo(name)])
	folder, last := tree.Split(name)
	for folder != "" {
		folder, _ = tree.Split(folder)
		if above := folder + "/" + last; index.paths[above] {
			paths = append(paths, above)
		}
	}
	return paths
}

// note passes over a folder that the path itself lies in, since all its other files would go with it.
func (s *lookalikeSearch) note(of, name string) {
	if s.ruledOut[name] || tree.Within(of, name) {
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
