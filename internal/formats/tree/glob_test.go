package tree

import (
	"regexp"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/stretchr/testify/require"
)

var oneClass = regexp.MustCompile(`^[!^]?\]?([^]\\]|\\.)*$`)

func FuzzAClassMatchesWhatItDidButNeverASlash(f *testing.F) {
	for _, class := range []string{"!0-9", "^a", "+-9", "/", "!/", "]a", "!]-a", "!-a", "a-", `\]-a`, `!\\`, "z-a", "a-c-e", "é-ü", "!,"} {
		f.Add(class)
	}
	f.Fuzz(func(t *testing.T, class string) {
		glob := Spell(`\[/x[` + class + "]y")
		if !oneClass.MatchString(class) || !doublestar.ValidatePattern(glob) {
			t.Skip("it is not one class")
		}
		for letter := rune(1); letter < 0x100; letter++ {
			path := "[/x" + string(letter) + "y"
			require.Equal(t, letter != '/' && doublestar.MatchUnvalidated(glob, path), MatchGlob(glob, path), "%s and %s", glob, path)
		}
	})
}
