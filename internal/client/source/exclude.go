package source

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const (
	maxPatternFileBytes = 4 << 20
	maxPatternBytes     = 4096
	// Each {a,b} doubles the work of a match.
	maxAlternatives = 8
)

// Patterns decides which paths are excluded.
//
// A pattern is a glob with *, ?, [a-z], {a,b} and **. It matches the end of a path,
// unless it starts with "/" (an absolute path) or "./" (a path from the backup's
// root). With "/" at its end it matches only folders. With "!" before it, it
// takes back what earlier patterns excluded. The last that matches decides.
type Patterns struct{ list []pattern }

type subject int

const (
	ofName subject = iota
	ofPath
	ofAbsolutePath
)

type pattern struct {
	glob                       string
	subject                    subject
	literal, foldersOnly, keep bool
}

// ParsePatterns refuses a malformed pattern as vault.Invalid.
func ParsePatterns(texts []string) (*Patterns, error) {
	patterns := &Patterns{}
	for _, text := range texts {
		var p pattern
		p.glob, p.keep = strings.CutPrefix(filepath.ToSlash(text), "!")
		p.glob, p.foldersOnly = strings.CutSuffix(p.glob, "/")
		switch {
		case strings.HasPrefix(p.glob, "/") || filepath.IsAbs(p.glob):
			p.subject, p.glob = ofAbsolutePath, filepath.ToSlash(filepath.Clean(p.glob)) // as the paths are
		case strings.HasPrefix(p.glob, "./"):
			p.subject, p.glob = ofPath, p.glob[2:]
		case strings.Contains(p.glob, "/"):
			p.subject, p.glob = ofPath, "**/"+p.glob
		}
		if p.glob == "" || len(p.glob) > maxPatternBytes || strings.Count(p.glob, "{") > maxAlternatives || !doublestar.ValidatePattern(p.glob) {
			return nil, vault.Errorf(vault.Invalid, "%.200q is not a pattern to exclude: write [, { or \\ in a name as \\[, \\{ or \\\\", text)
		}
		p.literal = !strings.ContainsAny(p.glob, `*?[{\`)
		patterns.list = append(patterns.list, p)
	}
	return patterns, nil
}

// Match reports whether a path of the tree whose root is at top is excluded.
func (ps *Patterns) Match(top, path string, folder bool) bool {
	if len(ps.list) == 0 {
		return false
	}
	_, name := tree.Split(path)
	subjects := [...]string{ofName: name, ofPath: path, ofAbsolutePath: top + "/" + path}
	for i := len(ps.list) - 1; i >= 0; i-- {
		p := &ps.list[i]
		if s := subjects[p.subject]; (folder || !p.foldersOnly) && (s == p.glob || !p.literal && doublestar.MatchUnvalidated(p.glob, s)) {
			return !p.keep
		}
	}
	return false
}

// ReadPatternFile returns the patterns in a text file, one a line. Blank lines,
// lines that start with "#" and blanks around a pattern are dropped.
func ReadPatternFile(path string) ([]string, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, vault.Errorf(vault.Invalid, "read the patterns to exclude: %v", err)
	}
	defer func() { _ = file.Close() }()
	raw, err := io.ReadAll(io.LimitReader(file, maxPatternFileBytes+1))
	if err != nil {
		return nil, vault.Errorf(vault.Invalid, "read the patterns to exclude: %v", err)
	}
	patterns, ok := patternLines(raw)
	if !ok {
		return nil, vault.Errorf(vault.Invalid, "%s is not a text file of patterns, in UTF-8 or UTF-16 and of 4 MiB at most", path)
	}
	return patterns, nil
}

func patternLines(raw []byte) (patterns []string, ok bool) {
	unmarked := encoding.Nop
	if at := bytes.IndexByte(raw, 0); at >= 0 { // UTF-16 has a zero beside each ASCII letter
		unmarked = unicode.UTF16([]unicode.Endianness{unicode.BigEndian, unicode.LittleEndian}[at%2], unicode.IgnoreBOM)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(unmarked.NewDecoder()), raw)
	if err != nil || len(raw) > maxPatternFileBytes || bytes.IndexByte(text, 0) >= 0 {
		return nil, false
	}
	for line := range strings.FieldsFuncSeq(string(text), func(r rune) bool { return r == '\n' || r == '\r' }) {
		// Files that were joined have a mark in the middle, and DOS ends one with Ctrl-Z.
		if line = strings.TrimSpace(strings.Trim(line, "\ufeff\x1a")); line == "" || line[0] == '#' {
			continue
		}
		patterns = append(patterns, line)
		if !utf8.ValidString(line) { // a name's raw bytes, or the "ANSI" of Windows
			if decoded, err := charmap.Windows1252.NewDecoder().String(line); err == nil {
				patterns = append(patterns, decoded)
			}
		}
	}
	return patterns, true
}
