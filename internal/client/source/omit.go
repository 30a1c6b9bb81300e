package source

import (
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Exclusions are the patterns of a restore, as they apply to one backup. They are safe for concurrent use.
//
// A rollback destroys what a pattern fails to match, so each has every meaning that its writer may have had in mind.
// An absolute one is a path on the source, and also in the folder that is overwritten. If it can match in neither, the
// rollback is refused. In a backup of Windows it may have either slash, and letters of either case.
type Exclusions struct {
	// Passages must stay as they are, for the patterns to keep their meaning.
	Passages []Passage

	top      string
	spell    func(string) string
	patterns Patterns
	// typed and matched have an element for each of the patterns. A text may have made several of those.
	typed   []string
	matched []atomic.Bool
}

// NewExclusions takes the folder that the restore overwrites, or "". It refuses a malformed pattern as vault.Invalid,
// and so one that would leave that folder unprotected.
func NewExclusions(texts []string, of api.Layout, overwritten string) (*Exclusions, error) {
	x := &Exclusions{spell: func(text string) string { return text }}
	if of.Windows {
		x.spell = fold
	}
	x.top = x.spell(of.TopPath())
	var dest *destination
	if overwritten != "" && len(texts) > 0 {
		var err error
		if dest, err = newDestination(overwritten); err != nil {
			return nil, err
		}
	}
	for _, typed := range texts {
		text := filepath.ToSlash(typed)
		if of.Windows {
			text = strings.TrimPrefix(strings.ReplaceAll(typed, `\`, "/"), "//?/")
		}
		readings, err := x.readingsOf(rooted(expand(text)), typed, dest)
		if err != nil {
			return nil, err
		}
		for _, reading := range readings {
			p, ok := parsePattern(reading)
			if !ok {
				return nil, errMalformed(typed)
			}
			x.patterns.list, x.typed = append(x.patterns.list, p), append(x.typed, typed)
		}
	}
	x.matched = make([]atomic.Bool, len(x.typed))
	return x, nil
}

func errMalformed(text string) error {
	return vault.Errorf(vault.Invalid, `%.200q is not a pattern to exclude: write [, { or \ in a name as \[, \{ or \\`, text)
}

// rooted starts a pattern for a drive or a share with one slash, as the paths of api.Layout start.
func rooted(text string) string {
	if body, keep := strings.CutPrefix(text, "!"); keep {
		return "!" + rootedGlob(body)
	}
	return rootedGlob(text)
}

func rootedGlob(glob string) string {
	if isOnDrive(glob) || strings.HasPrefix(glob, "//") {
		return "/" + strings.TrimLeft(glob, "/")
	}
	return glob
}

func isOnDrive(glob string) bool { return len(glob) > 2 && glob[1:3] == ":/" }

// Excludes reports whether a path is left out, by itself or with a folder above it. The top itself never is.
func (x *Exclusions) Excludes(path string, isFolder bool) bool {
	if len(x.patterns.list) == 0 || path == "" {
		return false
	}
	for path = x.spell(path); path != ""; isFolder = true {
		if x.patterns.excludes(x.top, path, isFolder) {
			x.noteMatches(path)
			return true
		}
		path, _ = tree.Split(path)
	}
	return false
}

func (x *Exclusions) noteMatches(path string) {
	of := subjectsOf(x.top, path)
	for i := range x.patterns.list {
		if !x.matched[i].Load() && x.patterns.list[i].matches(&of) {
			x.matched[i].Store(true)
		}
	}
}

// Unmatched returns the patterns, as they were typed, that have left nothing out so far. Those with "!" do not count.
func (x *Exclusions) Unmatched() (texts []string) {
	done := map[string]bool{}
	for i, typed := range x.typed {
		done[typed] = done[typed] || x.matched[i].Load() || x.patterns.list[i].keep
	}
	for _, typed := range x.typed {
		if !done[typed] {
			texts, done[typed] = append(texts, typed), true
		}
	}
	return texts
}

// String differs between exclusions that may leave out different files of one backup.
func (x *Exclusions) String() string {
	var texts []string
	for _, p := range x.patterns.list {
		texts = append(texts, p.text)
	}
	return strings.Join(texts, "\x00")
}
