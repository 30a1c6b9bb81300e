package main

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/lockvault/lockvault/internal/show"
)

// print writes a command's result: value with --json, and otherwise what forPeople writes.
func (a *app) print(value any, forPeople func(w io.Writer)) error {
	if a.json {
		encoder := json.NewEncoder(a.stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	return show.Buffered(a.stdout, forPeople)
}

// note writes one line to standard error.
func (a *app) note(format string, args ...any) {
	_, _ = fmt.Fprintln(a.stderr, "lockvault:", show.Line(fmt.Sprintf(format, args...)))
}
