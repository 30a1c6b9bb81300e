package source

import (
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/mount"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A rollback spares a file if an exclude names it on this machine by any route. So the pattern is followed through
// symlinks of this machine (see trail) and of the backup, and each of its spellings is matched against every path at
// which the destination shows.

// Rollback is a restore that overwrites a folder.
type Rollback struct {
	Folder string
	// Selection has the paths that are restored, and Tree opens the backup's entries.
	Selection []string
	Tree      func() *tree.Reader
}

// destination is the folder that a restore overwrites. Its paths have forward slashes.
type destination struct {
	typed, real string
	views       []view
	selection   []string
	saved       *savedTree
	// disputes are those through which an exclude reaches something that exists.
	disputes []*dispute
}

// view is an absolute path that shows a place in the destination. The place "" is its top.
type view struct{ way, place string }

func newDestination(r Rollback, windows bool) (*destination, error) {
	absolute, err := filepath.Abs(r.Folder)
	if err != nil {
		return nil, err
	}
	absolute = filepath.ToSlash(absolute)
	d := &destination{typed: r.Folder, real: resolved(absolute), selection: r.Selection}
	d.saved = &savedTree{open: r.Tree, reader: r.Tree(), windows: windows, known: map[string]*tree.Entry{}}
	d.views = []view{{way: absolute}, {way: d.real}}
	for _, alias := range mount.Aliases(d.real) {
		place := namesOf(alias.Shown)[len(namesOf(d.real)):]
		d.views = append(d.views, view{alias.Way, strings.Join(place, "/")})
	}
	return d, nil
}

// placesOf returns the paths from the top at which the destination shows an absolute one. The top is not among them.
func (d *destination) placesOf(absolute string) (places []string) {
	names := namesOf(absolute)
	for _, v := range d.views {
		if way := namesOf(v.way); len(names) > len(way) && slices.Equal(names[:len(way)], way) {
			places = append(places, path.Join(v.place, path.Join(names[len(way):]...)))
		}
	}
	return slices.Compact(places)
}

func (d *destination) restoresPartOf(place string) bool {
	overlaps := func(selected string) bool { return tree.Within(place, selected) || tree.Within(selected, place) }
	return slices.ContainsFunc(d.selection, overlaps)
}

// liesIn reports whether the destination's top shows at or under an absolute path.
func (d *destination) liesIn(folder string) bool {
	isTopInside := func(v view) bool { return v.place == "" && tree.Within(v.way, folder) }
	return folder == path.Dir(folder) || slices.ContainsFunc(d.views, isTopInside)
}

// meaning is a pattern that an exclude stands for, and the dispute that it rests on, if any.
type meaning struct {
	text    string
	dispute *dispute
}

// readingsOf returns a pattern, and those from the backup's top that it stands for in dest, which may be nil.
func (x *Exclusions) readingsOf(text, typed string, dest *destination) ([]meaning, error) {
	p, ok := parsePattern(text)
	if !ok {
		return nil, errMalformed(typed)
	}
	readings := []meaning{{text: x.spell(text)}}
	if dest == nil {
		return readings, nil
	}
	routes, err := x.routesOf(p, typed, dest)
	if err != nil {
		return nil, err
	}
	for _, r := range routes {
		texts := x.mountsMatching(dest, p, r.glob)
		if p.subject != ofName {
			for _, glob := range x.globsInside(dest, r.glob) {
				texts = append(texts, p.fromTop(glob, p.foldersOnly))
			}
		}
		found := dest.firstDispute(r.links, typed)
		if found != nil && p.keep { // a doubted symlink must not take back what another exclude spares
			continue
		}
		for _, text := range texts {
			readings = append(readings, meaning{text, found})
		}
	}
	if len(readings) == 1 && p.subject != ofName && !p.keep {
		return nil, vault.Errorf(vault.Invalid, "nothing was restored, since the exclude %.200q names nothing inside %q, "+
			`nor inside the backup's top %q: drop it, or give the path from the destination, as in "./uploads"`,
			typed, dest.typed, x.top+"/")
	}
	return withoutRepeats(readings), nil
}

// withoutRepeats keeps one of each text, and one that rests on no dispute if there is any.
func withoutRepeats(all []meaning) []meaning {
	byText := map[string]meaning{}
	for _, r := range all {
		if _, seen := byText[r.text]; !seen || r.dispute == nil {
			byText[r.text] = r
		}
	}
	return slices.SortedFunc(maps.Values(byText), func(a, b meaning) int { return strings.Compare(a.text, b.text) })
}

// fromTop returns the text of a pattern with the same effect on what a glob from the top matches.
func (p *pattern) fromTop(glob string, foldersOnly bool) string {
	if glob = "./" + glob; foldersOnly {
		glob += "/"
	}
	if p.keep {
		return "!" + glob
	}
	return glob
}

// routesOf returns the absolute globs that a pattern stands for on this machine, and notes the disputes on the way.
func (x *Exclusions) routesOf(p pattern, typed string, dest *destination) ([]route, error) {
	if p.subject == ofName {
		return []route{{glob: path.Join(escape(dest.real), "**", p.glob)}}, nil
	}
	globs, ok := expandBraces(p.glob)
	if !ok {
		return nil, vault.Errorf(vault.Invalid, "nothing was restored, since the braces of the exclude %.200q "+
			"stand for over %d paths: use a wildcard", typed, maxExpansions)
	}
	t := newTrail(dest.real, !p.keep)
	for _, glob := range globs {
		switch {
		case glob == "" || glob != "/" && strings.HasSuffix(glob, "/"): // an empty last name matches nothing
		case p.subject == ofAbsolutePath:
			t.followAbsolute(glob)
			for _, rest := range restsBelow(namesOf(x.spell(glob)), namesOf(x.top)) {
				t.followInside(route{glob: rest})
			}
		default:
			t.followInside(route{glob: glob})
		}
	}
	x.followSavedLinks(t, dest)
	for _, link := range t.passed {
		if found := dest.disputeOver(link, typed); found != nil && found.place != "" && !p.keep {
			dest.disputes = append(dest.disputes, found)
		}
	}
	return t.spellings, nil
}

// followSavedLinks extends a trail by the backup's symlinks, where those of this machine have not led the same way.
func (x *Exclusions) followSavedLinks(t *trail, dest *destination) {
	var inside []route
	believed := map[string]bool{}
	for _, r := range t.spellings {
		isBelieved := dest.firstDispute(r.links, "") == nil
		for _, glob := range x.globsInside(dest, r.glob) {
			if !believed[glob] {
				believed[glob], inside = isBelieved, append(inside, route{glob, r.links})
			}
		}
	}
	for _, r := range inside {
		for _, other := range x.throughSavedLinks(t, dest, r) {
			if !believed[other.glob] {
				t.followInside(other)
			}
		}
	}
}

// globsInside returns the globs from the destination's top that match what an absolute one does, by any of its views.
func (x *Exclusions) globsInside(dest *destination, glob string) (globs []string) {
	names := namesOf(x.spell(glob))
	for _, v := range dest.views {
		for _, rest := range restsBelow(names, namesOf(x.spell(v.way))) {
			globs = append(globs, path.Join(escape(x.spell(v.place)), rest))
		}
	}
	return globs
}

// mountsMatching returns patterns for the places in the destination that a mount shows at or under what an absolute
// glob matches. A folder that holds the whole destination does not count, and "!" takes back only the mount itself.
func (x *Exclusions) mountsMatching(dest *destination, p pattern, glob string) (texts []string) {
	for _, v := range dest.views {
		for way := v.way; v.place != "" && !dest.liesIn(way) && (way == v.way || !p.keep); way = path.Dir(way) {
			if tree.MatchGlob(x.spell(glob), x.spell(way)) {
				texts = append(texts, p.fromTop(escape(x.spell(v.place)), p.foldersOnly && way == v.way))
			}
		}
	}
	return texts
}

// resolved follows the symlinks in as much of a path as exists. Both have forward slashes.
func resolved(name string) string {
	if onDrive := strings.TrimPrefix(name, "/"); filepath.VolumeName(onDrive) != "" {
		name = onDrive
	}
	for start, rest := filepath.Clean(name), ""; ; {
		if target, err := filepath.EvalSymlinks(start); err == nil {
			return filepath.ToSlash(filepath.Join(target, rest))
		}
		if start == filepath.Dir(start) {
			return name
		}
		start, rest = filepath.Dir(start), filepath.Join(filepath.Base(start), rest)
	}
}

func namesOf(path string) []string {
	return strings.FieldsFunc(path, func(r rune) bool { return r == '/' })
}

// restsBelow returns what is left of a glob, in each way that its first names can match all those of a top.
// One for the top itself or a folder above, such as "/mnt" or "/mnt/**" for /mnt/disk, names nothing inside it.
func restsBelow(glob, top []string) (rests []string) {
	// reached[i] says that glob[:i] can match the names of the top so far.
	reached := make([]bool, len(glob)+1)
	reached[0] = true
	for _, name := range top {
		next := make([]bool, len(reached))
		for i, part := range glob {
			switch {
			case !reached[i]:
			case part == "**":
				next[i], reached[i+1] = next[i] || i+1 < len(glob), true
			case part == name || tree.MatchGlob(part, name):
				next[i+1] = true
			}
		}
		reached = next
	}
	for i := range glob {
		if reached[i] {
			rests = append(rests, strings.Join(glob[i:], "/"))
		}
	}
	return rests
}
