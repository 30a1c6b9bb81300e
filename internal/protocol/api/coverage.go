package api

import (
	"math"
	"regexp"
	"slices"
	"strings"
)

// Blur stands in a pattern of a redacted copy for a name that it must not show. What only such a pattern matches may
// or may not have been left out.
const Blur = "?*"

// MayTakeBack starts what is left of a "!" pattern that a redaction has blurred. That now matches more, and must not
// take it all back. For a reader who does not know this, the zero byte makes it match nothing.
const MayTakeBack = "!\x00"

// MatchRules returns the Rules by which the patterns and LeftOut are read. Redactions up to 0.6.0 dropped that number,
// but every release that records Symlinks reads them as 2 does.
func (c *Coverage) MatchRules() uint32 {
	if c.GetRules() == 0 && c.GetPartial() && c.Symlinks != nil {
		return 2
	}
	return c.GetRules()
}

// Patterns returns Exclude. Redactions up to 0.6.0 put "*" for all between two slashes, even commas and braces, so a
// pattern of theirs that has such a part may have matched anything.
func (c *Coverage) Patterns() (texts []string) {
	for _, raw := range c.GetExclude() {
		text := string(raw)
		if c.Partial && c.Rules == 0 && !strings.HasPrefix(text, "!") && slices.Contains(strings.Split(text, "/"), "*") {
			text = Blur
		}
		texts = append(texts, text)
	}
	return texts
}

// stretch matches the text between a pattern's slashes, braces and commas.
var stretch = regexp.MustCompile(`[^/{,}]+`)

// Unblurred narrows one of Patterns to what it surely excluded: a stretch that may have lost a name to a redaction matches nothing.
func (c *Coverage) Unblurred(pattern string) string {
	if !c.GetPartial() || strings.HasPrefix(pattern, "!") {
		return pattern
	}
	return stretch.ReplaceAllStringFunc(pattern, func(text string) string {
		if strings.Trim(text, "?*") == "" && strings.Contains(text, "?") {
			return "\x00"
		}
		return text
	})
}

// MoreAccounts is the ID of a last, nameless entry in AclAccounts, which says that some names had no room. No account has that number.
const MoreAccounts = math.MaxUint32

// LacksAccounts reports whether a number in an ACL may have had a name that the record lacks.
func (c *Coverage) LacksAccounts() bool {
	return slices.ContainsFunc(c.GetAclAccounts(), func(a *Account) bool { return a.Id == MoreAccounts })
}
