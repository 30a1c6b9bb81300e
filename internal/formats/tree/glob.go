package tree

import (
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
)

// strayBytes is where, at the end of Unicode's private use, the bytes that are not UTF-8 get a letter each.
const strayBytes = 0x10FE00

// MatchGlob matches a path with a valid pattern of package doublestar. That one alone takes any byte
// that is not UTF-8 for any other, and lets a class match the "/" between two names.
func MatchGlob(glob, path string) bool {
	if glob = Spell(glob); strings.Contains(glob, "[") && strings.Contains(path, "/") {
		glob = withinNames(glob)
	}
	return doublestar.MatchUnvalidated(glob, Spell(path))
}

// withinNames takes "/" out of each of a glob's classes.
func withinNames(glob string) string {
	var out strings.Builder
	for {
		at := strings.IndexAny(glob, `[\`)
		if at < 0 || at == len(glob)-1 {
			return out.String() + glob
		}
		if glob[at] == '\\' {
			out.WriteString(glob[:at+2])
			glob = glob[at+2:]
			continue
		}
		out.WriteString(glob[:at+1])
		glob = rewriteClass(&out, glob[at+1:])
	}
}

// rewriteClass reads a class after its "[" as doublestar does, writes it as ranges, and returns what follows it.
func rewriteClass(out *strings.Builder, class string) (rest string) {
	write := func(low, high rune) {
		if low <= high {
			out.WriteString(`\` + string(low) + `-\` + string(high))
		}
	}
	next := func() rune {
		class = strings.TrimPrefix(class, `\`)
		letter, size := utf8.DecodeRuneInString(class)
		class = class[size:]
		return letter
	}
	if class[0] == '!' || class[0] == '^' {
		class = class[1:]
		out.WriteByte('!')
		write('/', '/')
	}
	write(0, 0) // no name has it, and no class may be empty
	if rest, found := strings.CutPrefix(class, "]"); found {
		class = rest
		write(']', ']')
	}
	for class != "" && class[0] != ']' {
		low := next()
		high := low
		if len(class) > 1 && class[0] == '-' && class[1] != ']' {
			class = class[1:]
			high = max(low, next())
		}
		write(low, min(high, '/'-1))
		write(max(low, '/'+1), high)
	}
	out.WriteByte(']')
	return strings.TrimPrefix(class, "]")
}

// Spell returns a name as UTF-8 in which different bytes stay different letters.
func Spell(name string) string {
	if utf8.ValidString(name) {
		return name
	}
	var spelled strings.Builder
	for len(name) > 0 {
		letter, size := utf8.DecodeRuneInString(name)
		if letter == utf8.RuneError && size == 1 {
			letter = strayBytes + rune(name[0])
		}
		spelled.WriteRune(letter)
		name = name[size:]
	}
	return spelled.String()
}
