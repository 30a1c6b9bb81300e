package policy

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const maxPatternBytes = 256

// CheckPatterns accepts a group of sources: names, each of which may end in *.
func CheckPatterns(patterns []string) error {
	if len(patterns) == 0 || len(patterns) > MaxPatterns {
		return vault.Errorf(vault.Invalid, "give from 1 to %d source patterns", MaxPatterns)
	}
	for _, pattern := range patterns {
		if pattern == "" || len(pattern) > maxPatternBytes || !utf8.ValidString(pattern) || strings.Contains(strings.TrimSuffix(pattern, "*"), "*") {
			return vault.Errorf(vault.Invalid, "%.80q is neither a source's name nor the start of one followed by *", pattern)
		}
	}
	return nil
}

// Matches reports whether any of the patterns stands for a source.
func Matches(patterns []string, source string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool { return vault.SourceMatches(pattern, source) })
}
