// Package lazyregexp compiles a package's patterns when they are first used, so that commands which use none start sooner.
package lazyregexp

import (
	"regexp"
	"sync"
	"testing"
)

// New is regexp.MustCompile. In a test it compiles at once, so that no bad pattern goes unseen.
func New(pattern string) func() *regexp.Regexp {
	compiled := sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
	if testing.Testing() {
		compiled()
	}
	return compiled
}
