package source

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// readingsOf returns a pattern, and if it is absolute, those from the backup's top that it stands for in the folder
// that is overwritten.
func (x *Exclusions) readingsOf(text, typed, overwritten string) ([]string, error) {
	p, ok := parsePattern(text)
	if !ok {
		return nil, errMalformed(typed)
	}
	if p.subject != ofAbsolutePath || overwritten == "" {
		return []string{x.spell(text)}, nil
	}
	inside := x.insideFolder(overwritten, p.glob)
	if len(inside) == 0 && !p.keep && len(restsBelow(namesOf(x.spell(p.glob)), namesOf(x.top))) == 0 {
		return nil, vault.Errorf(vault.Invalid, "nothing was restored, since the exclude %.200q names nothing inside %q, "+
			`nor inside the backup's top %q: drop it, or give the path from the destination, as in "./uploads"`,
			typed, overwritten, x.top+"/")
	}
	readings := []string{x.spell(text)}
	for _, rest := range inside {
		if rest = "./" + rest; p.foldersOnly {
			rest += "/"
		}
		if p.keep {
			rest = "!" + rest
		}
		readings = append(readings, rest)
	}
	return readings, nil
}

// insideFolder returns what an absolute glob matches in a folder of this machine. Either may lead through symlinks.
func (x *Exclusions) insideFolder(folder, glob string) []string {
	absolute, err := filepath.Abs(folder)
	if err != nil {
		return nil
	}
	tops := []string{filepath.ToSlash(absolute), resolved(filepath.ToSlash(absolute))}
	below := func(glob string) (rests []string) {
		for _, top := range tops {
			rests = append(rests, restsBelow(namesOf(x.spell(glob)), namesOf(x.spell(top)))...)
		}
		slices.Sort(rests)
		return slices.Compact(rests)
	}
	if rests := below(glob); len(rests) > 0 {
		return rests
	}
	// The last name is not followed, and neither is any from the first wildcard on.
	plain := glob[:strings.IndexAny(glob+"*", `*?[{\`)]
	parent := plain[:strings.LastIndex(plain, "/")+1]
	return below(escape(resolved(parent)) + "/" + glob[len(parent):])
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
