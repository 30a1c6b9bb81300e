package report

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// WriteText writes the report as tables, with at most limit sources in each. w keeps its own errors.
func (r *Report) WriteText(w io.Writer, limit int) {
	human.Printf(w, "From %s to %s (%s)\n", human.Time(r.Window.From), human.Time(r.Window.To), Length(r.Window.Length()))
	rehearsal := "none"
	if r.Rehearsal != nil {
		rehearsal = rehearsalText(r.Rehearsal)
	}
	overran := ""
	if r.Window.Overran > 0 {
		overran = fmt.Sprintf("; %s overran it, until %s", comma(r.Window.Overran), human.Time(r.Window.Last))
	}
	human.Table(w, []string{"Sources", comma(r.Sources) + ": " + counts(len(r.Missed), len(r.Incomplete), len(r.Unknown))}, [][]string{
		{"Jobs", comma(r.Jobs[OK]) + " saved, " + counts(r.Jobs[Missed], r.Jobs[Incomplete], r.Jobs[Unknown])},
		{"In the window", human.Count(r.Window.Backups, "backup") + " of " + human.Bytes(r.Window.LogicalBytes) + " in " + Length(r.Window.Used()) + overran},
		{"In all", human.Count(r.Space.Backups, "backup") + " of " + human.Bytes(r.Space.LogicalBytes)},
		{"Deduplication", r.Space.Saving()},
		{"Protected", fmt.Sprintf("%s locked (%s ending within 7 days), %s held", comma(r.Locks.Locked), comma(r.Locks.EndingSoon), comma(r.Locks.Held))},
		{"Restores running", comma(int(r.Restores))},
		{"Last rehearsal", rehearsal},
	})
	for _, failed := range r.earlierFailures() {
		human.Printf(w, "\nA failed rehearsal still stands: %s.\n", rehearsalText(failed))
	}
	if r.HeldBack > 0 {
		human.Printf(w, "\nHeld back at one site, and not counted above: %s. Run \"lockvault status\" to see what to reinstate.\n",
			human.Count(r.HeldBack, "backup"))
	}
	if r.Parked > 0 {
		human.Printf(w, "\nParked at one site, so neither saved nor counted above: %s. See \"lockvault list --parked\".\n",
			human.Count(r.Parked, "backup"))
	}
	for _, line := range slices.Concat(r.Partial, r.Unread) {
		human.Printf(w, "\n%s.\n", human.Line(line))
	}
	var rows [][]string
	for _, e := range r.Erasures {
		state := e.State
		if !e.RetainedUntil.IsZero() {
			state += " until " + human.Time(e.RetainedUntil)
		}
		if e.Unchecked {
			state += ", when last checked"
		}
		rows = append(rows, []string{e.Reference, human.Time(e.Deadline), state})
	}
	section(w, "Open erasure requests", []string{"CASE", "DEADLINE", "STATE"}, rows)
	r.writeArchives(w)
	rows = nil
	for _, c := range r.Causes {
		rows = append(rows, []string{c.Cause, comma(c.Sources)})
	}
	section(w, "Why sources missed the window", []string{"CAUSE", "SOURCES"}, rows)
	for _, finding := range r.Findings() {
		rows = nil
		header := []string{"SOURCE", "BACKUP", "CREATED", "SIZE", "GROWTH"}
		for _, s := range finding.Sources[:min(len(finding.Sources), limit)] {
			switch {
			case s.Alarm != nil:
				header[3], header[4] = "CHANGED", "LAST NORMAL"
				rows = append(rows, []string{s.Name, s.Backup, human.Time(s.Created.Time), s.Alarm.Change(), cmp.Or(s.Alarm.LastNormal, "none")})
			case s.Backup == "":
				rows = append(rows, []string{s.Name, "none", "-", "-", "-"})
			default:
				rows = append(rows, []string{s.Name, s.Backup, human.Time(s.Created.Time), human.Bytes(s.LogicalBytes), s.Growth()})
			}
			if s.Cause != "" {
				header[4], rows[len(rows)-1][4] = "CAUSE", s.Cause
			}
		}
		section(w, finding.Title, header, rows)
		andMore(w, len(finding.Sources)-limit)
	}
	r.writeJobs(w, limit)
	rows = nil
	for _, day := range r.Days {
		if day.Backups > 0 || len(rows) > 0 {
			rows = append(rows, []string{day.Date, comma(day.Backups), human.Bytes(day.LogicalBytes)})
		}
	}
	section(w, "Backups kept, by day", []string{"DAY", "BACKUPS", "SIZE"}, rows)
}

// writeJobs lists the jobs that are to blame, unless their source's row has said all.
func (r *Report) writeJobs(w io.Writer, limit int) {
	writeJobsOf(w, "Jobs of incomplete and unknown sources", slices.Concat(r.Incomplete, r.Unknown), limit)
	mixed := slices.DeleteFunc(slices.Clone(r.Missed), func(s Source) bool { return !s.HasSeveralCauses() })
	writeJobsOf(w, "Jobs of sources that missed for several causes", mixed, limit)
}

// HasSeveralCauses reports whether a source's jobs have failed in different ways, so that its own Cause is only one of them.
func (s Source) HasSeveralCauses() bool {
	failed := slices.DeleteFunc(slices.Clone(s.Jobs), func(job Job) bool { return job.Cause == "" })
	return slices.ContainsFunc(failed, func(job Job) bool { return job.Cause != failed[0].Cause })
}

func writeJobsOf(w io.Writer, title string, sources []Source, limit int) {
	var rows [][]string
	someUnnamed := false
	for _, s := range sources {
		for _, job := range s.Jobs {
			state, last, size := job.State, "-", "-"
			if job.CaughtUp {
				state += ", caught up"
			}
			if job.Backup != "" {
				last, size = human.Time(job.Created.Time), human.Bytes(job.LogicalBytes)
			}
			someUnnamed = someUnnamed || job.Name == ""
			rows = append(rows, []string{s.Name, cmp.Or(job.Name, "-"), state, cmp.Or(job.Cause, "-"), cmp.Or(job.Backup, "none"), last, size})
		}
	}
	section(w, title, []string{"SOURCE", "JOB", "STATE", "CAUSE", "NEWEST BACKUP", "CREATED", "SIZE"}, rows[:min(len(rows), limit)])
	andMore(w, len(rows)-limit)
	if someUnnamed {
		human.Printf(w, "For a job with no name, \"lockvault ls BACKUP\" shows what it saves, to whoever may restore it.\n")
	}
}

func andMore(w io.Writer, more int) {
	if more > 0 {
		human.Printf(w, "and %s more: --all lists them\n", comma(more))
	}
}

func counts(missed, incomplete, unknown int) string {
	text := fmt.Sprintf("%s missed, %s incomplete", comma(missed), comma(incomplete))
	if unknown > 0 {
		text += fmt.Sprintf(", %s not known", comma(unknown))
	}
	return text
}

func rehearsalText(r *health.Rehearsal) string {
	return fmt.Sprintf("%s, of %s from %s. %s", human.Time(r.Finished), human.Name(r.Plan), human.Name(r.Site), r.Verdict())
}

func (r *Report) earlierFailures() []*health.Rehearsal {
	return (&health.Cluster{Rehearsal: r.Rehearsal, FailedRehearsals: r.FailedRehearsals}).EarlierFailures()
}

func section(w io.Writer, title string, header []string, rows [][]string) {
	if len(rows) > 0 {
		human.Printf(w, "\n%s\n", title)
		human.Table(w, header, rows)
	}
}

// Length prints a length of time to the minute.
func Length(d time.Duration) string {
	if d < time.Minute {
		return "under a minute"
	}
	minutes := int(d.Round(time.Minute) / time.Minute)
	switch {
	case minutes < 60:
		return fmt.Sprintf("%d min", minutes)
	case minutes%60 == 0:
		return fmt.Sprintf("%d h", minutes/60)
	}
	return fmt.Sprintf("%d h %d min", minutes/60, minutes%60)
}

func comma(n int) string { return humanize.Comma(int64(n)) }

// Saving puts the deduplication into words.
func (s Space) Saving() string {
	if s.ChunkBytes == 0 {
		return "not known"
	}
	return fmt.Sprintf("%.1f to 1, in %s of chunks", s.Ratio, human.Bytes(s.ChunkBytes))
}

// Growth prints GrowthBytes with its sign.
func (s Source) Growth() string {
	switch {
	case s.GrowthBytes > 0:
		return "+" + human.Bytes(s.GrowthBytes)
	case s.GrowthBytes < 0:
		return "-" + human.Bytes(-s.GrowthBytes)
	}
	return "-"
}

// WriteCSV writes the whole report as one table, whose first column says what each row is.
func (r *Report) WriteCSV(w io.Writer) error {
	rows := [][]string{{"kind", "name", "date", "backup", "count", "bytes", "growth_bytes", "job", "cause"}}
	total := func(kind, date string, count int, bytes any) {
		rows = append(rows, []string{kind, "", date, "", strconv.Itoa(count), fmt.Sprint(bytes)})
	}
	total("window", stamp(r.Window.From), r.Window.Backups, r.Window.LogicalBytes)
	total("sources", "", r.Sources, "")
	total("backups", stamp(r.Made), r.Space.Backups, r.Space.LogicalBytes)
	rows = append(rows, []string{"chunks", "", "", "", "", fmt.Sprint(r.Space.ChunkBytes)})
	total("locked", stamp(r.Locks.LastEnds), r.Locks.Locked, "")
	total("held", "", r.Locks.Held, "")
	if r.HeldBack > 0 {
		total("held-back", "", int(r.HeldBack), "")
	}
	if r.Parked > 0 {
		total("parked", "", int(r.Parked), "")
	}
	for _, line := range r.Partial {
		rows = append(rows, []string{"partial", cell(line)})
	}
	for _, line := range r.Unread {
		rows = append(rows, []string{"unread", cell(line)})
	}
	rehearsals := r.earlierFailures()
	if r.Rehearsal != nil {
		rehearsals = append(rehearsals, r.Rehearsal)
	}
	for _, last := range rehearsals {
		kind := map[bool]string{true: "rehearsal-met", false: "rehearsal-missed"}[last.Met]
		rows = append(rows, []string{kind, cell(last.Plan), stamp(last.Finished), "", fmt.Sprint(last.Sources), fmt.Sprint(last.Bytes)})
	}
	for _, e := range r.Erasures {
		rows = append(rows, []string{"erasure-" + e.State, cell(e.Reference), stamp(cmp.Or(e.RetainedUntil, e.Deadline))})
	}
	for _, a := range r.Archives {
		rows = append(rows, []string{"archive-" + a.State, cell(a.Name), stamp(a.Created), "", fmt.Sprint(a.Backups)})
	}
	for _, finding := range r.Findings() {
		for _, s := range finding.Sources {
			rows = append(rows, []string{finding.Kind, cell(s.Name), stamp(s.Created.Time), s.Backup, "", fmt.Sprint(s.LogicalBytes), fmt.Sprint(s.GrowthBytes), "", cell(s.Cause)})
			for _, job := range s.Jobs {
				rows = append(rows, []string{"job-" + job.State, cell(s.Name), stamp(job.Created.Time), job.Backup, "", "", "", cell(job.Name), cell(job.Cause)})
			}
		}
	}
	for _, c := range r.Causes {
		rows = append(rows, []string{"cause", cell(c.Cause), "", "", strconv.Itoa(c.Sources)})
	}
	for _, day := range r.Days {
		total("day", day.Date, day.Backups, day.LogicalBytes)
	}
	for i, row := range rows {
		rows[i] = append(row, make([]string, len(rows[0])-len(row))...)
	}
	return csv.NewWriter(w).WriteAll(rows)
}

func stamp(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(time.RFC3339)
}

// cell escapes a name so that no spreadsheet finds a formula in it, with human.Name's escapes alone.
// In many countries a spreadsheet splits at semicolons, where a new cell could begin.
func cell(name string) string {
	text := strings.ReplaceAll(human.Name(name), ";", `\x3b`)
	for _, start := range []string{"=", "+", "-", "@", " ", `"`, "'", "＝", "＋", "－", "＠"} {
		if strings.HasPrefix(text, start) {
			var escaped strings.Builder
			for _, b := range []byte(start) {
				fmt.Fprintf(&escaped, `\x%02x`, b)
			}
			return escaped.String() + text[len(start):]
		}
	}
	return text
}
