package tree

import (
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
)

// strayBytes is where, at the end of Unicode's private use, the bytes that are not UTF-8 get a letter each.
const strayBytes = 0x10FE00

// MatchGlob matches a path with a valid pattern of package doublestar. That one alone takes any byte that is not UTF-8 for any other.
func MatchGlob(glob, path string) bool { return doublestar.MatchUnvalidated(Spell(glob), Spell(path)) }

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
