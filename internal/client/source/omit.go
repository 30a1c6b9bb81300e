package source

import (
	"cmp"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Exclusions are the patterns of a restore, as they apply to one backup. They are safe for concurrent use.
//
// A rollback destroys what a pattern fails to match, so each has every meaning that its writer may have had in mind.
// An absolute one is a path on the source, and also in the folder that is overwritten. If it can match in neither, the
// rollback is refused. In a backup of Windows it may have either slash, and letters of either case.
type Exclusions struct {
	top      string
	spell    func(string) string
	patterns patternIndex
	// links are the symlinks that excludes pass through and that the backup lacks. Without them, the same command
	// would delete the files when it is repeated.
	links map[string]bool
	// typed and matched have an element for each of the patterns. A text may have made several of those.
	typed   []string
	matched []atomic.Bool
}

// NewExclusions takes a rollback, which has no folder in any other restore. It refuses a malformed pattern as
// vault.Invalid, and so one whose meaning in that folder is in doubt.
func NewExclusions(texts []string, of api.Layout, rollback Rollback) (*Exclusions, error) {
	x := &Exclusions{spell: func(text string) string { return text }, links: map[string]bool{}}
	if of.Windows {
		x.spell = fold
	}
	x.top = x.spell(of.TopPath())
	var dest *destination
	if rollback.Folder != "" && len(texts) > 0 {
		var err error
		if dest, err = newDestination(rollback, of.Windows); err != nil {
			return nil, err
		}
	}
	var believed patternIndex
	var doubted []meaning
	for _, typed := range texts {
		text := filepath.ToSlash(typed)
		if of.Windows {
			text = strings.TrimPrefix(strings.ReplaceAll(typed, `\`, "/"), "//?/")
		}
		readings, err := x.readingsOf(rooted(expand(text)), typed, dest)
		if err != nil {
			return nil, err
		}
		for _, r := range readings {
			p, ok := parsePattern(r.text)
			if !ok {
				return nil, errMalformed(typed)
			}
			x.patterns.add(p)
			if x.typed = append(x.typed, typed); r.dispute == nil {
				believed.add(p)
			} else {
				doubted = append(doubted, r)
			}
		}
	}
	x.matched = make([]atomic.Bool, len(x.typed))
	if dest == nil {
		return x, nil
	}
	refusal := x.settleDisputes(dest, &believed, doubted)
	return x, cmp.Or(dest.saved.err, refusal)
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
	excluded := x.patterns.excluded(x.top, x.spell(path), isFolder)
	if excluded != "" {
		x.noteMatches(excluded)
	}
	return excluded != "" || x.links[path]
}

func (x *Exclusions) noteMatches(path string) {
	of := subjectsOf(x.top, path)
	_, near := x.patterns.near(path)
	for _, i := range near {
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
