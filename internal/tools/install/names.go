package install

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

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

func parseNames(raw []byte, add func(name string) error) error {
	text, err := config.ReadText(bytes.NewReader(raw))
	if err != nil {
		return fmt.Errorf("1: %w", err)
	}
	rows := csv.NewReader(strings.NewReader(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)))
	rows.Comment, rows.FieldsPerRecord, rows.TrimLeadingSpace = '#', -1, true
	for lines := map[string]int{}; ; {
		row, err := rows.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("%d: %w", malformed.StartLine, malformed.Err)
		} else if errors.Is(err, io.EOF) {
			return nil
		}
		line, _ := rows.FieldPos(0)
		name := strings.TrimSpace(row[0])
		switch {
		case strings.TrimSpace(strings.Join(row[1:], "")) != "" || strings.ContainsAny(name, ";`") || slices.Equal(row, []string{"sep=", ""}):
			err = fmt.Errorf("%q is not one name: the list has one column and no heading", strings.Join(row, ","))
		case name == "" || name[0] == '#':
			continue
		case lines[name] != 0:
			err = fmt.Errorf("%q is already on line %d, and two machines of one name could read each other's backups", name, lines[name])
		default:
			lines[name], err = line, add(name)
		}
		if err != nil {
			return fmt.Errorf("%d: %w", line, err)
		}
	}
}
