package source

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// maxLinksFollowed ends a loop of symlinks where Linux does.
const maxLinksFollowed = 40

// trail follows a glob on this machine name by name, as a shell would. A last name is followed only if it is spelled
// out, so that "logs/*" spares the links in logs and not all that they lead to. A "**" stands for no folder here, since
// to try each would read the whole machine. Paths have forward slashes.
type trail struct {
	dest        string
	destInfo    os.FileInfo // nil if it is not there
	followsLast bool
	// spellings are absolute globs, each for all or a part of what the followed ones match.
	spellings []route
	// passed are the symlinks on the way to something that exists, by their absolute paths.
	passed []crossing
}

// route is a glob, with the symlinks that have led to it.
type route struct {
	glob  string
	links []crossing
}

// step is a point on a trail: a real path, the names of the glob that are left, and the symlinks so far.
type step struct {
	at    string
	names []string
	links []crossing
	// guessed says that a wildcard has led here.
	guessed bool
}

func newTrail(dest string, followsLast bool) *trail {
	info, _ := os.Stat(dest)
	return &trail{dest: dest, destInfo: info, followsLast: followsLast}
}

func (t *trail) followAbsolute(glob string) {
	root, names := splitRoot(glob)
	t.spellings = append(t.spellings, route{glob: glob})
	t.follow(step{at: root, names: names})
}

func (t *trail) followInside(r route) {
	t.spellings = append(t.spellings, route{path.Join(escape(t.dest), r.glob), r.links})
	t.follow(step{at: t.dest, names: namesOf(r.glob), links: r.links})
}

// jump goes on from a point that was reached by another way than its path, and notes that spelling.
func (t *trail) jump(s step) {
	if up := slices.Index(s.names, ".."); up >= 0 { // which a glob cannot hold
		before, _ := literal(path.Join(s.names[:up]...))
		s.at, s.names = path.Dir(resolved(path.Join(s.at, before))), s.names[up+1:]
		t.jump(s)
		return
	}
	t.spellings = append(t.spellings, route{path.Join(escape(s.at), path.Join(s.names...)), s.links})
	t.follow(s)
}

func (t *trail) follow(s step) {
	if len(s.names) == 0 {
		t.arrive(s)
		return
	}
	glob, rest := s.names[0], s.names[1:]
	if glob == "**" {
		if info, err := os.Stat(s.at); err == nil && info.IsDir() { // anything may lie deeper
			t.arrive(s)
		}
		t.follow(step{s.at, rest, s.links, s.guessed})
		return
	}
	name, spelledOut := literal(glob)
	if spelledOut && (len(rest) > 0 || t.followsLast) {
		t.enter(step{path.Join(s.at, name), rest, s.links, s.guessed})
		return
	}
	entries, err := os.ReadDir(s.at)
	if os.IsPermission(err) { // the pattern's text still holds for what cannot be read
		t.arrive(s)
	}
	for _, entry := range entries {
		switch next := (step{path.Join(s.at, entry.Name()), rest, s.links, true}); {
		case !tree.MatchGlob(glob, entry.Name()):
		case len(rest) == 0:
			t.arrive(next)
		case !entry.Type().IsRegular():
			t.enter(next)
		}
	}
}

// enter is follow from a path whose last name may be a symlink, or missing.
func (t *trail) enter(s step) {
	info, err := os.Lstat(s.at)
	if err != nil {
		return
	}
	target, err := os.Readlink(s.at) // which reads a junction too
	switch {
	case err == nil && len(s.links) < maxLinksFollowed:
		t.cross(s, target)
	case err == nil:
	case s.at != t.dest && os.SameFile(info, t.destInfo): // as by a short name, or in other case
		t.jump(step{t.dest, s.names, s.links, s.guessed})
	default:
		t.follow(s)
	}
}

// cross goes on from a symlink to its target.
func (t *trail) cross(s step, target string) {
	from, names := path.Dir(s.at), namesOf(escape(filepath.ToSlash(target)))
	if filepath.IsAbs(target) {
		from, names = splitRoot(escape(filepath.ToSlash(target)))
	}
	link := crossing{path: s.at, target: target, guessed: s.guessed}
	t.jump(step{from, slices.Concat(names, s.names), append(slices.Clip(s.links), link), s.guessed})
}

func (t *trail) arrive(s step) {
	for _, link := range s.links {
		link.real = s.at
		t.passed = append(t.passed, link)
	}
}

// splitRoot parts an absolute glob into "/", or a drive's top, and its names.
func splitRoot(glob string) (root string, names []string) {
	if names = namesOf(glob); len(names) > 0 && filepath.VolumeName(names[0]) != "" {
		return names[0] + "/", names[1:]
	}
	return "/", names
}

// literal returns the only text that a glob matches, if it has no wildcard.
func literal(glob string) (text string, ok bool) {
	var out strings.Builder
	for i := 0; i < len(glob); i++ {
		if strings.IndexByte("*?[{", glob[i]) >= 0 {
			return "", false
		}
		if glob[i] == '\\' && i+1 < len(glob) {
			i++
		}
		out.WriteByte(glob[i])
	}
	return out.String(), true
}
