package install

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

// ReadNames hands each name in a list of machines to add. The list has one
// name on each line, as an editor or a spreadsheet with one column saves it.
func ReadNames(file string, add func(name string) error) error {
	raw, err := config.ReadFile(file)
	if err != nil {
		return vault.Errorf(vault.Invalid, "read %q: %v", file, err)
	}
	if err := parseNames(raw, add); err != nil {
		return vault.Errorf(vault.Invalid, "%s:%v", file, err)
	}
	return nil
}

var (
	heading = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?i)^((dns|host|computer|machine|device|server|pc|source|user)[ _-]?)?names?:?$|^(hosts?|computers?|machines|devices?|servers|sources|fqdn):?$`)
	})
	// Lines of a hosts file, a table, an inventory, a bulleted list or a script.
	notOneName = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`^[-*+•/'<(]|['.:]$|[*?|=\[\]{}]|\s\s|:\s|^\S*[\d.]\S*\s|\s\S*(\pL\d|\d\.\d|\w\.\w)|\s[^\pL\d]`)
	})
)

func isAlphanumeric(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }
func isQuoted(line string) bool  { return strings.HasPrefix(strings.TrimSpace(line), `"`) }

// blank covers what is invisible, such as the mark in the middle of files that were joined.
func blank(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) || r == '\x1a' }

func parseNames(raw []byte, add func(name string) error) error {
	text, err := config.ReadText(bytes.NewReader(raw))
	if err != nil {
		return fmt.Errorf("1: %w", err)
	}
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	rows, lineTexts := csv.NewReader(strings.NewReader(text)), strings.Split(text, "\n")
	rows.Comment, rows.FieldsPerRecord, rows.TrimLeadingSpace = '#', -1, true
	for lines := map[string]int{}; ; {
		row, err := rows.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("%d: %w", malformed.StartLine, malformed.Err)
		} else if errors.Is(err, io.EOF) {
			return nil
		}
		line, _ := rows.FieldPos(0)
		name, quoted := strings.TrimFunc(row[0], blank), isQuoted(lineTexts[line-1])
		if before, _, found := strings.Cut(strings.ReplaceAll(name, "\t", " "), " #"); found && !quoted {
			name, row = strings.TrimFunc(before, blank), row[:1]
		}
		switch {
		case strings.TrimSpace(strings.Join(row[1:], "")) != "" || strings.ContainsAny(name, ";`") || slices.Equal(row, []string{"sep=", ""}):
			err = fmt.Errorf("%q is not one name: the list has one column and no heading", strings.Join(row, ","))
		case name == "" || name[0] == '#':
			continue
		case len(lines) == 0 && heading().MatchString(name):
			err = fmt.Errorf("%q looks like a heading: delete it, or put # before it", name)
		case !quoted && notOneName().MatchString(name) || !strings.ContainsFunc(name, isAlphanumeric):
			err = fmt.Errorf("%q is not one name: put each on a line of its own, and in double quotes if it really is like that", name)
		case len(lines) == 0 && !quoted && strings.ContainsFunc(name, unicode.IsSpace):
			err = fmt.Errorf("%q looks like a title: delete it, or put it in double quotes if it is a name", name)
		case lines[strings.ToLower(name)] != 0:
			err = fmt.Errorf("%q is already on line %d, and two machines of one name could read each other's backups", name, lines[strings.ToLower(name)])
		default:
			lines[strings.ToLower(name)], err = line, add(name)
		}
		if err != nil {
			return fmt.Errorf("%d: %w", line, err)
		}
	}
}
