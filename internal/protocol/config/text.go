package config

import (
	"bytes"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// ReadText reads text that a person saved: UTF-8, unless a byte order mark says UTF-16.
func ReadText(r io.Reader) (string, error) {
	raw, err := io.ReadAll(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	return string(raw), err
}

// LineAt returns the number of the line that holds a byte.
func LineAt(text []byte, offset int) int {
	return 1 + bytes.Count(text[:min(offset, len(text))], []byte("\n"))
}
