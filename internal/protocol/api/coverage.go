package api

import (
	"regexp"
	"strings"
)

// Blur stands in a pattern of a redacted copy for a name that it must not show. What only such a pattern matches may
// or may not have been left out.
const Blur = "?*"

// MatchRules returns the Rules by which the patterns and LeftOut are read. Redactions up to 0.6.0 dropped that number,
// but every release that records Symlinks reads them as 2 does.
func (c *Coverage) MatchRules() uint32 {
	if c.GetRules() == 0 && c.GetPartial() && c.Symlinks != nil {
		return 2
	}
	return c.GetRules()
}

// brokenBraces matches a "*" between slashes that lies in braces, or has a comma after it that lies in none.
var brokenBraces = regexp.MustCompile(`\{[^}]*/\*/|(^|/)\*/[^{]*,`)

// Patterns returns Exclude. Redactions up to 0.6.0 put "*" for all between two slashes, even a comma or a brace, so a
// pattern of theirs that shows signs of it may have matched anything.
func (c *Coverage) Patterns() (texts []string) {
	for _, raw := range c.GetExclude() {
		if c.Partial && c.Rules == 0 && brokenBraces.Match(raw) && raw[0] != '!' {
			raw = []byte(Blur)
		}
		texts = append(texts, string(raw))
	}
	return texts
}

// IsBlurred reports whether one of Patterns has lost a whole name to a redaction.
func (c *Coverage) IsBlurred(pattern string) bool {
	for stretch := range strings.FieldsFuncSeq(pattern, func(r rune) bool { return strings.ContainsRune("/{,}", r) }) {
		if stretch == Blur {
			return c.GetPartial() && pattern[0] != '!'
		}
	}
	return false
}
