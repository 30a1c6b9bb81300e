package source

import (
	"errors"
	"slices"
	"strings"
)

// A folder under fscrypt can be listed without its key, under scrambled names. They say nothing of which files it has.

// ErrNoKey marks such a folder.
var ErrNoKey = errors.New("it is encrypted, and its key is not loaded")

// A scrambled name is 16 bytes or more in base 64, in one of the two alphabets that Linux has used.
const (
	minScrambledBytes = 22
	scrambledAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_+,"
)

// MayBeScrambled reports whether there are names, and all have the form of scrambled ones.
func MayBeScrambled(names ...string) bool {
	return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool {
		return len(name) < minScrambledBytes || strings.Trim(name, scrambledAlphabet) != ""
	})
}
