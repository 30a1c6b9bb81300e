// Package human writes text for people, and reads the durations and sizes that they write.
//
// Whatever bytes a name holds, it stays text: it never moves the cursor, starts a line or ends a column.
// Nothing that is read has overflowed, and the types that hold it are command-line flag values.
package human

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"
)

// Name escapes a name reversibly, for tables and JSON alike. A backslash is doubled,
// and each byte of anything that is not printable UTF-8 becomes \xHH, as in a Go string.
func Name(name string) string { return Line(strings.ReplaceAll(name, `\`, `\\`)) }

// Line makes a message safe to print as one line. Unlike Name it leaves
// backslashes alone, so it can be applied twice but not undone.
func Line(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, unprintable) {
		return text
	}
	var out strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		if unprintable(r) || r == utf8.RuneError && size == 1 {
			for _, b := range []byte(text[:size]) {
				fmt.Fprintf(&out, `\x%02x`, b)
			}
		} else {
			out.WriteString(text[:size])
		}
		text = text[size:]
	}
	return out.String()
}

func unprintable(r rune) bool { return !unicode.IsPrint(r) }

// Bytes prints a size, such as "1.5 GiB".
func Bytes[N ~int | ~int64 | ~uint64](n N) string { return humanize.IBytes(uint64(n)) }

// Count prints a number with its noun, such as "1 file" or "58,288 files".
func Count[N ~int | ~int64 | ~uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

// Time prints a date in the local time zone, or "-" for the zero time.
func Time(t time.Time) string {
	if t.IsZero() {
		return "-"
	}
	return t.Local().Format(time.DateTime)
}

// Buffered runs write on a buffer in front of w, and returns the first write error.
func Buffered(w io.Writer, write func(w io.Writer)) error {
	buffer := bufio.NewWriter(w)
	write(buffer)
	return buffer.Flush()
}

// Table writes rows in aligned columns under a header, passing each cell through
// Name. Write errors are left to w, which should come from Buffered.
func Table(w io.Writer, header []string, rows [][]string) {
	columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	Printf(columns, "%s\n", strings.Join(header, "\t"))
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = Name(cell)
		}
		Printf(columns, "%s\n", strings.Join(cells, "\t"))
	}
	_ = columns.Flush()
}

// Printf writes to a writer that keeps its own errors, such as Buffered's.
func Printf(w io.Writer, format string, args ...any) { _, _ = fmt.Fprintf(w, format, args...) }
