package api

import (
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/unicode/norm"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Limits of a pattern, which the servers match. Each way to choose among its {a,b} may be tried for every name.
const (
	maxGlobBytes   = 4096
	maxChoices     = 256
	maxDoubleStars = 4
	// maxMatchSteps is what the worst pattern can take over a path of 4,096 bytes, with names of 255.
	maxMatchSteps = 4096 * 255 * maxChoices
)

// Pattern is a glob that matches an entry's name or, if it has a slash, its whole path.
type Pattern struct {
	// fromRoot has those of glob's choices that start with a slash, if any do.
	glob, fromRoot    string
	whole, ignoreCase bool
}

// ParsePattern accepts *, ?, [...], {a,b} and **.
func ParsePattern(text string, ignoreCase bool) (Pattern, error) {
	if text == "" || len(text) > maxGlobBytes || !doublestar.ValidatePattern(text) {
		return Pattern{}, vault.Errorf(vault.Invalid, "%.200q is not a valid pattern of up to %d bytes", text, maxGlobBytes)
	}
	if choicesIn(text) > maxChoices || strings.Count(text, "**") > maxDoubleStars {
		return Pattern{}, vault.Errorf(vault.Invalid, "a pattern may have %d of **, and its {a,b} may stand for %d patterns", maxDoubleStars, maxChoices)
	}
	p := Pattern{whole: strings.Contains(text, "/"), ignoreCase: ignoreCase}
	p.glob, p.fromRoot, _ = unroot(p.fold(strings.TrimRight(text, "/")))
	return p, nil
}

// unroot takes the first "/" or "./" off a glob, also within a first {a,b}. rooted has only the choices that had a "/".
func unroot(glob string) (all, rooted string, some bool) {
	choices, rest := firstChoices(glob)
	if choices == nil {
		if all = strings.TrimLeft(strings.TrimPrefix(glob, "./"), "/"); strings.HasPrefix(glob, "/") {
			return all, all, true
		}
		return all, "", false
	}
	var fromRoot []string
	for i, choice := range choices {
		if choices[i], rooted, some = unroot(choice); some {
			fromRoot = append(fromRoot, rooted)
		}
	}
	if all = "{" + strings.Join(choices, ",") + "}" + rest; fromRoot == nil {
		return all, "", false
	}
	return all, "{" + strings.Join(fromRoot, ",") + "}" + rest, true
}

// firstChoices splits the {a,b} with which a valid glob starts, if it does.
func firstChoices(glob string) (choices []string, rest string) {
	depth, start, inClass := 0, 1, false
	for i := 0; i < len(glob) && glob[0] == '{'; i++ {
		switch letter := glob[i]; {
		case letter == '\\':
			i++
		case inClass || letter == '[':
			inClass = letter != ']'
		case letter == '{':
			depth++
		case letter == '}' && depth > 1:
			depth--
		case letter == '}':
			return append(choices, glob[start:i]), glob[i+1:]
		case letter == ',' && depth == 1:
			choices, start = append(choices, glob[start:i]), i+1
		}
	}
	return nil, glob
}

func (p Pattern) fold(text string) string {
	if p.ignoreCase {
		return strings.ToLower(tree.Spell(text))
	}
	return text
}

// matchesEitherForm lets an accent be a part of its letter, or follow it as Macs often store it.
func matchesEitherForm(glob, path string) bool {
	if tree.MatchGlob(glob, path) {
		return true
	}
	joinedGlob, joinedPath := norm.NFC.String(glob), norm.NFC.String(path)
	return (joinedGlob != glob || joinedPath != path) && tree.MatchGlob(joinedGlob, joinedPath)
}

// isNotLiteral reports whether a letter of a glob may match other bytes than its own.
func isNotLiteral(letter rune) bool {
	return letter >= utf8.RuneSelf || strings.ContainsRune(`*?[{\`, letter)
}

// PlacedPattern is a pattern as it applies to one backup. A path is taken from the backup's top
// and, if the pattern starts with a slash, from its source's root as well.
type PlacedPattern struct {
	Pattern
	top string
	// Bases are the places, in order and none inside another, outside which nothing matches.
	Bases []string
}

// In places the pattern in a backup.
func (p Pattern) In(o Origin) PlacedPattern {
	placed, literal := PlacedPattern{Pattern: p}, ""
	if p.whole && !p.ignoreCase {
		literal = p.glob
		if at := strings.IndexFunc(literal, isNotLiteral); at >= 0 {
			literal, _ = tree.Split(literal[:at])
		}
	}
	paths := []string{literal}
	if p.fromRoot != "" {
		placed.top, paths = o.Top, append(paths, "/"+literal)
	}
	placed.Bases = slices.CompactFunc(o.Places(paths), func(a, b string) bool { return tree.Within(a, b) || tree.Within(b, a) })
	return placed
}

// CheckCost refuses a path over which the pattern could take many seconds, since nothing stops a match.
func (p Pattern) CheckCost(path string) error {
	if !p.whole || len(path) <= tree.MaxNameBytes { // the worst of these take a second
		return nil
	}
	longest := 0
	for name := range strings.SplitSeq(path, "/") {
		longest = max(longest, len(name))
	}
	if int64(len(path))*int64(min(longest, len(p.glob)))*int64(choicesIn(p.glob)) > maxMatchSteps {
		return vault.Errorf(vault.Invalid, "a backup has a path of %d bytes, over which this pattern would take too long: give fewer {a,b}", len(path))
	}
	return nil
}

// Matches reports whether the entry at path matches.
func (p PlacedPattern) Matches(path string) bool {
	if !p.whole {
		_, path = tree.Split(path)
	}
	return path != "" && (matchesEitherForm(p.glob, p.fold(path)) ||
		p.top != "" && matchesEitherForm(p.fromRoot, p.fold(tree.Join(p.top, path))))
}

// MatchesTop reports whether the pattern names the backup's top or a folder above it, which the tree does not list.
// One that would match any name does not.
func (p Pattern) MatchesTop(o Origin) bool {
	if p.whole && p.fromRoot == "" || strings.Trim(p.glob, "*/") == "" {
		return false
	}
	for folder := o.Top; folder != ""; folder, _ = tree.Split(folder) {
		if _, name := tree.Split(folder); p.whole && matchesEitherForm(p.fromRoot, p.fold(folder)) || !p.whole && matchesEitherForm(p.glob, p.fold(name)) {
			return true
		}
	}
	return false
}

// MatchesBelow reports whether anything inside a folder may match.
func (p PlacedPattern) MatchesBelow(folder string) bool {
	return !p.whole || folder == "" || strings.Contains(p.glob, "**") || strings.Count(folder, "/") < strings.Count(p.glob, "/")
}

// MatchOf returns what a search shows of an entry.
func MatchOf(e *tree.Entry) *Match {
	return &Match{
		Path: []byte(e.Path), Kind: uint32(e.Kind), Mode: e.Mode, Uid: e.UID, Gid: e.GID, User: []byte(e.User), Group: []byte(e.Group),
		ModifiedSeconds: e.ModTime.Unix(), ModifiedNanos: uint32(e.ModTime.Nanosecond()), Size: e.Size, Target: []byte(e.Target),
		Torn: e.Torn, Implied: e.Implied, Major: e.Major, Minor: e.Minor,
	}
}

// Entry is the reverse of MatchOf.
func (m *Match) Entry() *tree.Entry {
	return &tree.Entry{
		Path: string(m.Path), Kind: tree.Kind(m.Kind), Mode: m.Mode, UID: m.Uid, GID: m.Gid, User: string(m.User), Group: string(m.Group),
		ModTime: time.Unix(m.ModifiedSeconds, int64(m.ModifiedNanos)), Size: m.Size, Target: string(m.Target),
		Torn: m.Torn, Implied: m.Implied, Major: m.Major, Minor: m.Minor,
	}
}

// choicesIn returns no less than the number of patterns that a glob's {a,b} stand for, or else one past maxChoices.
func choicesIn(glob string) int {
	choices := 1
	for _, group := range strings.Split(glob, "{")[1:] {
		choices = min(choices*(1+strings.Count(group, ",")), maxChoices+1)
	}
	return choices
}
