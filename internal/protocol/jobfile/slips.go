package jobfile

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/planfile"
)

// This file refuses what is valid in a job, but in a file was most likely meant otherwise. Stored jobs are not judged by it.

// These match an item that was most likely meant as several. A comma within braces is part of one pattern.
var (
	severalSources  = lazyregexp.New(`[\s,;]`)
	severalPaths    = lazyregexp.New(`[\s,;](/|[A-Za-z]:[\\/])`)
	severalPatterns = lazyregexp.New(`[,;]\s|\s[/*]|^[^{\[]*[,;]|[,;][^}\]]*$`)
)

// list is planfile.List, but takes a doubtful item only in quotes within a list.
func list(into *[]string, several *regexp.Regexp, check func(string) error) func(*yaml.Node) error {
	return func(n *yaml.Node) error {
		for _, item := range slices.Concat([]*yaml.Node{n}, n.Content) {
			switch {
			case item != n && item.Style != 0:
			case strings.HasPrefix(item.Value, "-"):
				return planfile.Wrong(item, "%q: a list's dash needs a space after it; if the name starts with one, write ['-a']", item.Value)
			case several.MatchString(item.Value):
				return planfile.Wrong(item, "%q: several go in brackets with commas, as in [a, b]; if it is one, write ['a b']", item.Value)
			}
		}
		return planfile.List(into, check)(n)
	}
}

func checkTypedSource(pattern string) error { return policy.CheckPatterns([]string{pattern}) }

func checkTypedPath(path string) error {
	if strings.ContainsAny(path, "*?") {
		return errors.New(`a path is no pattern: name the folder above the * or ?, and leave things out with "exclude"`)
	}
	return checkPath(path)
}
