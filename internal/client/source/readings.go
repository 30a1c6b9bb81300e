package source

import (
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/mount"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A rollback spares a file if an exclude names it on this machine by any route. So the pattern is followed through
// symlinks (see trail), and each of its spellings is matched against every path at which the destination shows.

// destination is the folder that a restore overwrites. Its paths have forward slashes.
type destination struct {
	typed, real string
	views       []view
}

// view is an absolute path that shows a place in the destination. The place "" is its top.
type view struct{ way, place string }

func newDestination(typed string) (*destination, error) {
	absolute, err := filepath.Abs(typed)
	if err != nil {
		return nil, err
	}
	absolute = filepath.ToSlash(absolute)
	d := &destination{typed: typed, real: resolved(absolute)}
	d.views = []view{{way: absolute}, {way: d.real}}
	for _, alias := range mount.Aliases(d.real) {
		place := namesOf(alias.Shown)[len(namesOf(d.real)):]
		d.views = append(d.views, view{alias.Way, strings.Join(place, "/")})
	}
	return d, nil
}

// readingsOf returns a pattern, and those from the backup's top that it stands for in dest, which may be nil.
func (x *Exclusions) readingsOf(text, typed string, dest *destination) ([]string, error) {
	p, ok := parsePattern(text)
	if !ok {
		return nil, errMalformed(typed)
	}
	readings := []string{x.spell(text)}
	if p.subject == ofName || dest == nil {
		return readings, nil
	}
	t, fromTop := newTrail(dest.real, !p.keep), []string{p.glob}
	if p.subject == ofAbsolutePath {
		fromTop = restsBelow(namesOf(x.spell(p.glob)), namesOf(x.top))
		t.followAbsolute(p.glob)
	}
	for _, glob := range fromTop {
		t.followInside(glob)
	}
	var inside []string
	for _, glob := range t.spellings {
		inside = append(inside, x.globsInside(dest, glob)...)
	}
	if len(inside)+len(fromTop) == 0 && !p.keep {
		return nil, vault.Errorf(vault.Invalid, "nothing was restored, since the exclude %.200q names nothing inside %q, "+
			`nor inside the backup's top %q: drop it, or give the path from the destination, as in "./uploads"`,
			typed, dest.typed, x.top+"/")
	}
	if !p.keep {
		x.notePassages(dest, typed, t.passed)
	}
	for _, glob := range slices.Compact(slices.Sorted(slices.Values(inside))) {
		if glob = "./" + glob; p.foldersOnly {
			glob += "/"
		}
		if p.keep {
			glob = "!" + glob
		}
		readings = append(readings, glob)
	}
	return readings, nil
}

// globsInside returns the globs from the destination's top that match what an absolute one does, by any of its views.
func (x *Exclusions) globsInside(dest *destination, glob string) (globs []string) {
	glob = x.spell(glob)
	for _, v := range dest.views {
		way, place := x.spell(v.way), escape(x.spell(v.place))
		for _, rest := range restsBelow(namesOf(glob), namesOf(way)) {
			globs = append(globs, path.Join(place, rest))
		}
		if _, spelledOut := literal(path.Base(glob)); spelledOut && place != "" && tree.MatchGlob(glob, way) {
			globs = append(globs, place)
		}
	}
	return globs
}

// Passage is a symlink in the destination through which an exclude reaches files. If a rollback changed it, the same
// command would no longer spare them when it is repeated.
type Passage struct {
	// Path is from the destination's top. Real is what the exclude reaches there, as an absolute path.
	Path, Target, Exclude, Real string
}

func (x *Exclusions) notePassages(dest *destination, typed string, passed []Passage) {
	for _, link := range passed {
		for _, v := range dest.views {
			way, names := namesOf(v.way), namesOf(link.Path)
			if len(names) > len(way) && slices.Equal(names[:len(way)], way) {
				inside := link
				inside.Path, inside.Exclude = path.Join(v.place, path.Join(names[len(way):]...)), typed
				x.Passages = append(x.Passages, inside)
			}
		}
	}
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
