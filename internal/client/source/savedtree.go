package source

import (
	"errors"
	"io"
	"iter"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// savedTree answers a rollback's questions about its backup. A part that is lost counts as absent.
type savedTree struct {
	open    func() *tree.Reader
	reader  *tree.Reader
	windows bool
	// known saves a reading of the same folder's entry for each of the symlinks that lead into it.
	known map[string]*tree.Entry
	err   error // the first that was no absence
}

func (s *savedTree) note(err error) {
	switch kind := vault.KindOf(err); {
	case err == nil || errors.Is(err, io.EOF):
	case kind == vault.Damaged:
		s.reader = s.open() // since a reader keeps its error
	case kind != vault.NotFound && s.err == nil:
		s.err = err
	}
}

// lookup returns nil for a path that the backup lacks.
func (s *savedTree) lookup(place string) *tree.Entry {
	e, isKnown := s.known[place]
	if !isKnown {
		if e = s.seek(place); e != nil {
			e = &tree.Entry{Path: e.Path, Kind: e.Kind, Target: e.Target} // which holds on to no leaf
		}
		s.known[place] = e
	}
	return e
}

// seek is lookup that leaves the reader after the entry.
func (s *savedTree) seek(place string) *tree.Entry {
	spellings := []string{place}
	if s.windows && place != "" {
		others, err := s.reader.Spellings(place, true)
		s.note(err)
		spellings = append(spellings, others...)
	}
	for _, spelling := range spellings {
		e, err := s.reader.Lookup(spelling)
		if s.note(err); err == nil {
			return e
		}
	}
	return nil
}

// under yields the entry at a path and those under it, but enters no deeper folder unless deep is set.
// Its user asks nothing else meanwhile.
func (s *savedTree) under(place string, deep bool) iter.Seq[*tree.Entry] {
	return func(yield func(*tree.Entry) bool) {
		top := s.seek(place)
		for e := top; e != nil && tree.Within(e.Path, top.Path) && yield(e); {
			if !deep && e != top && e.Kind == tree.Dir {
				_ = s.reader.SkipTo(tree.After(e.Path)) // Next repeats its error
			}
			var err error
			e, err = s.reader.Next()
			s.note(err)
		}
	}
}

// throughSavedLinks returns the other globs from the top that one stands for by the backup's own symlinks, which the
// destination may have lost. It follows the names that a trail does, and hands the trail each lost symlink whose
// target's text does not tell where it leads.
func (x *Exclusions) throughSavedLinks(t *trail, dest *destination, from route) (others []route) {
	type visit struct {
		glob      string
		isDoubted bool
	}
	seen := map[visit]bool{{glob: from.glob}: true}
	var follow func(folder string, names []string, links []crossing, depth int)
	follow = func(folder string, names []string, links []crossing, depth int) {
		for len(names) > 0 && names[0] == "**" {
			names = names[1:]
		}
		if len(names) == 0 {
			return
		}
		for _, e := range x.savedSteps(dest.saved, folder, names, t.followsLast) {
			if e.Kind == tree.Dir {
				follow(e.Path, names[1:], links, depth)
				continue
			}
			here, passed := path.Join(dest.real, e.Path), links
			switch isLost, isSame := compareLink(here, e.Target); {
			case isLost && !dest.saved.windows && x.isRoundabout(e.Target):
				t.cross(step{at: here, names: names[1:], links: links}, e.Target)
			case isLost || isSame:
			case !dest.restoresPartOf(e.Path): // so the saved symlink holds neither before nor after
				continue
			default:
				passed = append(slices.Clip(links), crossing{path: here, target: e.Target, replaced: true})
			}
			onSource := append(namesOf(x.targetOf(e, dest.saved.windows)), names[1:]...)
			for _, other := range restsBelow(onSource, namesOf(x.top)) {
				if v := (visit{other, len(passed) > len(from.links)}); !seen[v] && depth < maxLinksFollowed {
					seen[v], others = true, append(others, route{other, passed})
					follow("", namesOf(other), passed, depth+1)
				}
			}
		}
	}
	follow("", namesOf(from.glob), from.links, 0)
	return others
}

// compareLink tells what has become of a saved symlink on this machine.
func compareLink(here, target string) (isLost, isSame bool) {
	if _, err := os.Lstat(here); err != nil {
		return true, false
	}
	live, err := os.Readlink(here)
	return false, err == nil && live == target
}

// isRoundabout reports whether a symlink's target may come to the backup's top, or climb, by way of another symlink.
func (x *Exclusions) isRoundabout(target string) bool {
	return slices.Contains(namesOf(target), "..") || path.IsAbs(target) && !tree.Within(target, x.top)
}

// savedSteps returns the folders and symlinks in a folder to which the first of some names leads.
func (x *Exclusions) savedSteps(saved *savedTree, folder string, names []string, followsLast bool) []*tree.Entry {
	var steps []*tree.Entry
	leadsOn := func(e *tree.Entry) bool { return e != nil && (e.Kind == tree.Dir || e.Kind == tree.Symlink) }
	switch name, spelledOut := literal(names[0]); {
	case len(names) == 1 && (!spelledOut || !followsLast):
	case spelledOut:
		if e := saved.lookup(tree.Join(folder, name)); leadsOn(e) {
			steps = append(steps, e)
		}
	default:
		for e := range saved.under(folder, false) {
			if e.Path != folder && leadsOn(e) && tree.MatchGlob(names[0], x.spell(path.Base(e.Path))) {
				steps = append(steps, e)
			}
		}
	}
	return steps
}

// targetOf returns the glob for the absolute path on the source to which a saved symlink leads.
func (x *Exclusions) targetOf(link *tree.Entry, windows bool) string {
	target := link.Target
	if windows {
		target = rootedGlob(strings.ReplaceAll(target, `\`, "/"))
	}
	if !path.IsAbs(target) {
		target = path.Join("/", x.top, path.Dir(link.Path), target)
	}
	return escape(x.spell(path.Clean(target)))
}
