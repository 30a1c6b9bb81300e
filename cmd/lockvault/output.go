package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/lockvault/lockvault/internal/protocol/human"
)

// print writes a command's result: value with --json, and otherwise what forPeople writes.
func (a *app) print(value any, forPeople func(w io.Writer)) error {
	if a.json {
		encoder := json.NewEncoder(a.stdout)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	return human.Buffered(a.stdout, forPeople)
}

// printDone is print after a change. It cannot fail, since the exit code would say that nothing has changed.
func (a *app) printDone(value any, forPeople func(w io.Writer)) {
	a.shown(a.print(value, forPeople))
}

// shown takes the outcome of showing what a change has led to.
func (a *app) shown(err error) {
	if err != nil {
		a.note("it is done, but the result could not be printed: %v", err)
	}
}

// hideOutput comes before a secret is printed. A file that the shell has just made is usually open to all.
func (a *app) hideOutput() {
	if file, ok := a.stdout.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && file.Chmod(info.Mode()&0o700) != nil {
			a.note("warning: others may be able to read the file that this is written to")
		}
	}
}

// note writes one line to standard error.
func (a *app) note(format string, args ...any) {
	_, _ = fmt.Fprintln(a.stderr, "lockvault:", human.Line(fmt.Sprintf(format, args...)))
}
