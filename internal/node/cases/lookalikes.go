package cases

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup of a snapshot, of a bind mount or through a symlink has a case's files under another path: /snap/patients/4471
// for /srv/patients/4471. Such a lookalike may as well be somebody else's file. So it keeps the case open, and is not
// redacted, until an officer has included it or ruled it out. A ruling covers one backup, since /snap may be another
// disk on another day.
//
// A path anywhere in a backup is a lookalike if it has the same last name as one of the case's, unless it is a neighbour's:
// see neighbours.go. So is, whatever its name, a folder that holds one of the case's files unchanged: see prints.go.

// maxLookalikes is how many one finding names. The rest show once those have been ruled on.
const maxLookalikes = 64

// namelessTop is a name that no folder can have.
const namelessTop = "\x00"

// lookalikes returns a finding for a backup with lookalikes that are not ruled out, or nil.
func (in scope) lookalikes(ctx context.Context, searcher *tree.Searcher, l api.Layout, b *catalog.Backup) (*api.Finding, error) {
	search, wanted, err := in.searchForLookalikes(ctx, newFinder(searcher, l), l, b)
	if err != nil {
		return nil, err
	}
	names := search.surest(wanted)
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
	finding.Unreadable = fmt.Sprintf("it holds %q, which may be the case's or somebody else's: include it, or rule it out", names[0])
	return finding, nil
}

// searchForLookalikes returns the finished search, and the folded paths whose namesakes it has sought.
func (in scope) searchForLookalikes(
	ctx context.Context, f *finder, l api.Layout, b *catalog.Backup,
) (*lookalikeSearch, []string, error) {
	wanted, search := in.foldedNamesakes(l, b), in.newLookalikeSearch(f, l, b)
	search.aboveRoots(wanted)
	if err := search.inTree(ctx, wanted); err != nil {
		return nil, nil, err
	}
	return search, wanted, search.byPrints(ctx, in.prints, b.Source)
}

// foldedNamesakes is namesakesOf as a backup spells them.
func (in scope) foldedNamesakes(l api.Layout, b *catalog.Backup) []string {
	wanted := in.namesakesOf(b.Source)
	for i, name := range wanted {
		wanted[i] = l.Fold(l.Native(name))
	}
	return wanted
}

// namesakesOf returns the paths whose last names make lookalikes in a source. A relative one gives way to its absolute form there.
func (in scope) namesakesOf(source string) []string {
	led := in.led[source]
	return slices.DeleteFunc(slices.Concat(in.paths, led), func(name string) bool {
		return !path.IsAbs(name) && slices.ContainsFunc(led, func(form string) bool { return path.IsAbs(form) && strings.HasSuffix(form, "/"+name) })
	})
}

// fromReserve returns a finding whose links are the fingerprints of the reserve that show a lookalike in a backup, or nil.
func (in scope) fromReserve(ctx context.Context, searcher *tree.Searcher, l api.Layout, b *catalog.Backup) (*api.Finding, error) {
	search := in.newLookalikeSearch(newFinder(searcher, l), l, b)
	if err := search.byPrints(ctx, in.reserve, b.Source); err != nil || len(search.same) == 0 {
		return nil, err
	}
	finding, names := &api.Finding{OnlyLinks: true}, slices.Sorted(maps.Keys(search.same))
	for _, name := range names[:min(len(names), maxLookalikes)] {
		finding.Links = append(finding.Links, search.same[name])
	}
	return finding, nil
}

func (in scope) newLookalikeSearch(f *finder, l api.Layout, b *catalog.Backup) *lookalikeSearch {
	search := &lookalikeSearch{
		Layout: l, finder: f, restored: in.restored,
		ruled: map[string]bool{}, best: closest{}, same: map[string]*api.Link{},
	}
	for _, name := range slices.Concat(in.ruledOn(b)) {
		search.ruled[name] = true
	}
	return search
}

// lookalikeSearch is the search of one backup. The paths that it is asked about are folded.
type lookalikeSearch struct {
	api.Layout
	finder   *finder
	ruled    map[string]bool
	restored []string // see scope
	// best holds the lookalikes by name, and same those that have a fingerprint of the case's files, with one such.
	best closest
	same map[string]*api.Link
	// namesakes holds all the lookalikes by name, and not only the closest.
	namesakes []string
}

// surest returns the lookalikes to show now. The surer ones show first and alone, so that to include them takes
// nobody else's files along: those with a fingerprint and the name, then those with a fingerprint, and then the namesakes.
func (s *lookalikeSearch) surest(wanted []string) []string {
	both := closest{}
	for name := range s.same {
		for _, of := range wanted {
			both.add(s.Origin, of, name)
		}
	}
	switch {
	case len(both) > 0:
		return both.all()
	case len(s.same) > 0:
		return slices.Collect(maps.Keys(s.same))
	}
	return s.best.all()
}

// counts reports whether a lookalike matters to this search.
func (s *lookalikeSearch) counts(name string) bool {
	place, _ := s.Place(name)
	return !s.ruled[name] && (s.restored == nil || overlaps(place, s.restored))
}

// closest holds, for each path, the lookalikes that share the longest end with it. So to include /snap/patients/4471/scan
// does not take /snap/scan with it.
type closest map[string][]string

func (c closest) add(o api.Origin, of, name string) {
	shared, best := sharedEnd(of, o.Fold(name)), c[of]
	switch {
	case shared == 0:
	case len(best) == 0 || shared > sharedEnd(of, o.Fold(best[0])):
		c[of] = []string{name}
	case shared == sharedEnd(of, o.Fold(best[0])):
		c[of] = append(best, name)
	}
}

func (c closest) all() []string { return slices.Concat(slices.Collect(maps.Values(c))...) }

// aboveRoots notes the lookalikes among the paths that the backup was given, and the folders above those.
func (s *lookalikeSearch) aboveRoots(wanted []string) {
	for _, root := range s.Named {
		for folder := root; folder != ""; folder, _ = tree.Split(folder) {
			for _, name := range wanted {
				if s.Fold(path.Base(folder)) == path.Base(name) && !overlaps(name, []string{"/" + s.Fold(root)}) {
					s.note(name, "/"+folder)
				}
			}
		}
	}
}

// inTree notes the lookalikes that may lie anywhere. A search that does not finish is an error.
func (s *lookalikeSearch) inTree(ctx context.Context, wanted []string) error {
	byLastName := map[string][]string{}
	for _, name := range wanted {
		byLastName[path.Base(name)] = append(byLastName[path.Base(name)], name)
	}
	resembled := func(e *tree.Entry) []string {
		_, last := tree.Split(e.Path)
		return byLastName[s.Fold(last)]
	}
	query := tree.Query{
		ID: sha256.Sum256(fmt.Appendf(nil, "%q %q %q %t", s.Name(""), s.Named, wanted, s.Windows)),
		Matches: func(e *tree.Entry) bool {
			isKin := func(of string) bool { return s.kinshipOf(e, of) != kinship{degree: stranger} }
			return slices.ContainsFunc(resembled(e), isKin)
		},
	}
	namesakes, found := 0, map[string]kindred{}
	err := s.finder.search(ctx, query, func(place string) error {
		entry, err := s.Tree.Lookup(place)
		if err != nil {
			return err
		}
		isNamesake := false
		for _, of := range resembled(entry) {
			if found[of] == nil {
				found[of] = kindred{}
			}
			k := s.kinshipOf(entry, of)
			found[of].add(k, s.Name(place))
			isNamesake = isNamesake || k.degree == namesake
		}
		if isNamesake {
			namesakes++
		}
		if namesakes > maxLinks {
			return errTooManyNamesakes
		}
		return nil
	})
	if err != nil {
		return err
	}
	for of, all := range found {
		names := all.lookalikes()
		if len(names) > maxLinks {
			return errTooManyNamesakes
		}
		for _, name := range names {
			s.note(of, name)
		}
	}
	return nil
}

// note passes over a folder that the path itself lies in, since all its other files would go with it.
func (s *lookalikeSearch) note(of, name string) {
	if s.counts(name) && !s.Within(of, name) {
		s.best.add(s.Origin, of, name)
		s.namesakes = append(s.namesakes, name)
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
