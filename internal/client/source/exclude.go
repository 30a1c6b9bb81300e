package source

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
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
// "~/" and environment variables are put in.
type Patterns struct{ list []pattern }

type subject int

const (
	ofName subject = iota
	ofPath
	ofAbsolutePath
)

type pattern struct {
	typed                      string // before it was expanded
	text, glob                 string
	fileGlob                   string // differs if glob ends in "/**", which is about a folder and what it holds
	suffix                     string // that every match has
	match                      func(glob, path string) bool
	subject                    subject
	literal, foldersOnly, keep bool
	slip                       *slip // if it is watched
}

// ParsePatterns refuses a malformed pattern as vault.Invalid.
func ParsePatterns(texts []string) (*Patterns, error) {
	patterns := &Patterns{}
	for _, text := range texts {
		plain := text
		if runtime.GOOS == "windows" {
			plain = plainWindowsPattern(text)
		}
		p, ok := parsePattern(expand(filepath.ToSlash(plain)))
		if !ok {
			return nil, errMalformed(text)
		}
		p.typed = filepath.ToSlash(text)
		patterns.list = append(patterns.list, p)
	}
	return patterns, nil
}

// spanDrives is for a backup of several drives, whose paths read "/C:/Data". It gives the patterns that slash too.
// They are recorded with it, so a reader of any release knows what they left out.
func (ps *Patterns) spanDrives() {
	for i, p := range ps.list {
		if rootedPattern, ok := parsePattern(rooted(p.text)); ok {
			rootedPattern.typed = p.typed
			ps.list[i] = rootedPattern
		}
	}
}

// parsePattern reads a text in the same way on any machine, since a restore may run on another.
func parsePattern(text string) (p pattern, ok bool) {
	p.text, p.match = text, tree.MatchGlob
	p.glob, p.keep = strings.CutPrefix(text, "!")
	p.glob, p.foldersOnly = strings.CutSuffix(p.glob, "/")
	switch {
	case strings.HasPrefix(p.glob, "//") && runtime.GOOS == "windows":
		p.subject, p.glob = ofAbsolutePath, "/"+path.Clean(p.glob)
	case strings.HasPrefix(p.glob, "/") || isOnDrive(p.glob):
		p.subject, p.glob = ofAbsolutePath, path.Clean(p.glob) // as the paths are
	case strings.HasPrefix(p.glob, "./"):
		p.subject, p.glob = ofPath, path.Clean(p.glob)
	case strings.Contains(p.glob, "/"):
		p.subject, p.glob = ofPath, "**/"+path.Clean(p.glob)
	}
	p.suffix = strings.TrimPrefix(p.glob[strings.LastIndexAny(p.glob, `*?]}\`)+1:], "/")
	p.fileGlob = lastStars.ReplaceAllString(p.glob, "/**/*$1")
	p.literal = !strings.ContainsAny(p.glob, `*?[{\`)
	return p, p.glob != "" && p.glob != "." && len(p.glob) <= maxPatternBytes &&
		strings.Count(p.glob, "{") <= maxAlternatives && doublestar.ValidatePattern(p.glob)
}

var lastStars = regexp.MustCompile(`/\*\*($|[,}])`)

// under returns the pattern as it was read under earlier rules, which decides what their backups lack.
func (p pattern) under(rules uint32) pattern {
	switch rules {
	case 0:
		p.fileGlob, p.match = p.glob, doublestar.MatchUnvalidated
	case 1:
		p.match = func(glob, path string) bool { return doublestar.MatchUnvalidated(tree.Spell(glob), tree.Spell(path)) }
	}
	return p
}

// subjects holds a path in each form that a pattern may be about.
type subjects [3]string

func subjectsOf(top, path string) subjects {
	_, name := tree.Split(path)
	return subjects{ofName: name, ofPath: path, ofAbsolutePath: tree.Absolute(top, path)}
}

func (p *pattern) matches(of *subjects) bool { return p.matchesGlob(p.glob, of) }

// matchesFile reports whether a path that matches does so as a file too.
func (p *pattern) matchesFile(of *subjects) bool {
	return !p.foldersOnly && (p.fileGlob == p.glob || p.matchesGlob(p.fileGlob, of))
}

func (p *pattern) matchesGlob(glob string, of *subjects) bool {
	s := of[p.subject]
	return s == p.glob || !p.literal && strings.HasSuffix(s, p.suffix) && p.match(glob, s)
}

// Match reports whether a path of the tree whose root is at top is excluded if it is a folder, and if it is not.
func (ps *Patterns) Match(top, path string) (asFile, asFolder bool) {
	if len(ps.list) == 0 {
		return false, false
	}
	of, folderDecided := subjectsOf(top, path), false
	for i := len(ps.list) - 1; i >= 0; i-- {
		p := &ps.list[i]
		if !p.matches(&of) {
			continue
		}
		if !folderDecided {
			asFolder, folderDecided = !p.keep, true
		}
		if p.matchesFile(&of) {
			return !p.keep, asFolder
		}
	}
	return false, asFolder
}

// empties reports whether all that may be in a folder is excluded, as by "folder/*".
func (ps *Patterns) empties(top, folder string) bool {
	of := subjectsOf(top, tree.Join(folder, "any"))
	for _, p := range slices.Backward(ps.list) {
		if p.keep {
			break
		}
		if strings.HasSuffix(p.glob, "/*") && !p.foldersOnly && p.matches(&of) {
			return true
		}
	}
	return false
}

func (ps *Patterns) excludes(top, path string, folder bool) bool {
	asFile, asFolder := ps.Match(top, path)
	return folder && asFolder || !folder && asFile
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
	patterns, err := patternLines(raw)
	if err != nil {
		return nil, vault.Errorf(vault.Invalid, "%s is not a text file of patterns: %v", path, err)
	}
	return patterns, nil
}

func patternLines(raw []byte) (patterns []string, err error) {
	if len(raw) > maxPatternFileBytes {
		return nil, errors.New("it is larger than 4 MiB")
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(encoding.Nop.NewDecoder()), raw)
	if err != nil {
		return nil, err
	}
	if bytes.IndexByte(text, 0) >= 0 {
		return nil, errors.New("it holds a zero byte, as do UTF-16 without a byte order mark, a mix of encodings and the output of find -print0: save it as UTF-8, a pattern on each line")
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
	return patterns, nil
}
