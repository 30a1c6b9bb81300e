package planfile

import (
	"bytes"
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// In double quotes YAML reads a backslash as an escape, so "C:\Program Files" holds a line break and "bin\x64" is "bind".
// Only the escapes that programs write are taken: those of a backslash, a quote, a slash, a line's end and a letter beyond ASCII.

const quotingAdvice = `in double quotes, a backslash changes what follows it: use single quotes, as in 'C:\Users'`

var (
	// loneBackslash matches text in double quotes up to an escape that is not taken.
	loneBackslash = lazyregexp.New(`^[^"]*"(?:[^"\\]|\\.)*\\(?:[^\\"/uUx]|x[0-9])`)
	// brokenPath matches what the library cannot read at all: an unknown escape, or a path's last backslash before the quote.
	brokenPath  = lazyregexp.New(`(?m)^[^#\n]*"(?:[^"\\\n]|\\\\)*\\(?:[^\\"\n]|"[\s,\]])`)
	aboutQuotes = lazyregexp.New(`escape|hexdecimal|end of stream|did not find expected (key|',')`)
)

// checkBackslashes refuses the first value under a node that has such an escape.
func checkBackslashes(top *yaml.Node, raw []byte) error {
	text, err := config.ReadText(bytes.NewReader(raw))
	if err != nil {
		return err
	}
	lines := strings.Split(strings.ReplaceAll(text, "\r", ""), "\n")
	for pending := []*yaml.Node{top}; len(pending) > 0; pending = pending[1:] {
		n := pending[0]
		pending = append(pending, n.Content...)
		if n.Style&yaml.DoubleQuotedStyle == 0 || n.Line > len(lines) {
			continue
		}
		line := []rune(lines[n.Line-1])
		if loneBackslash().MatchString(string(line[min(n.Column-1, len(line)):])) {
			return Wrong(n, "%s", quotingAdvice)
		}
	}
	return nil
}

// blameBackslash returns nil unless a backslash explains why the library has failed.
func blameBackslash(err error, raw []byte) error {
	at := brokenPath().FindIndex(raw)
	if at == nil || !aboutQuotes().MatchString(err.Error()) {
		return nil
	}
	return fmt.Errorf("line %d: %s", config.LineAt(raw, at[0]), quotingAdvice)
}
