package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
)

// rows prints a result that may be too long for memory: a line for each row, or with --json an array.
type rows struct {
	out     *bufio.Writer
	json    bool
	started bool
}

func (a *app) rows() *rows { return &rows{out: bufio.NewWriterSize(a.stdout, 64<<10), json: a.json} }

func (r *rows) add(row fmt.Stringer) error {
	if !r.json {
		_, err := fmt.Fprintln(r.out, row.String())
		return err
	}
	encoded, err := json.Marshal(row)
	if err != nil {
		return err
	}
	lead := ",\n"
	if !r.started {
		lead, r.started = "[\n", true
	}
	_, err = fmt.Fprintf(r.out, "%s%s", lead, encoded)
	return err
}

// end takes the outcome of the work. After a failure the array stays open, so
// that no program takes a part for the whole.
func (r *rows) end(err error) error {
	switch {
	case err != nil && r.started:
		_ = r.out.WriteByte('\n') // Flush repeats a failure
	case err != nil:
	case r.json && r.started:
		_, err = r.out.WriteString("\n]\n")
	case r.json:
		_, err = r.out.WriteString("[]\n")
	}
	return cmp.Or(err, r.out.Flush())
}

// printRows prints a row for each item. For people it puts header before them, or prints none if there are none.
func printRows[Item any](a *app, items iter.Seq2[Item, error], row func(Item) fmt.Stringer, header, none string) error {
	out, empty := a.rows(), true
	for item, err := range items {
		if err == nil && empty && !a.json {
			_, err = fmt.Fprintln(out.out, header)
		}
		if err == nil {
			empty, err = false, out.add(row(item))
		}
		if err != nil {
			return out.end(err)
		}
	}
	if empty && !a.json {
		_, err := fmt.Fprintln(out.out, none)
		return out.end(err)
	}
	return out.end(nil)
}
