package dashboard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

const (
	// pagePatience is how long a page waits for fresh readings before it shows the last ones.
	pagePatience = 2 * time.Second
	// badNewsLife covers the minute between two refreshes, and a slow reading at each end.
	badNewsLife  = 2 * time.Minute
	overviewRows = 6
	maxDown      = 12
)

type readings struct {
	Status view[client.Status]
	Report view[report.Report]
	// Outdated says that the report may no longer be true, since the cluster has changed or does not answer.
	Outdated bool
	// Recovered says that the report was made in an outage, which is over.
	Recovered bool
}

// Unsure reports whether the last reading of the health may no longer be true.
// While a slow one is being taken, recent bad news stands, and good news does not.
func (r readings) Unsure() bool {
	s := r.Status
	return s.Value == nil || s.Failure != nil || s.Busy && (s.Value.Healthy || s.Age > badNewsLife)
}

// Silent reports whether no node answered the last attempt.
func (r readings) Silent() bool { return vault.Transient(r.Status.Failure) }

// Now returns the cluster's time, by the last reading and its age.
func (r readings) Now() time.Time {
	if r.Status.Value == nil {
		return time.Now()
	}
	return r.Status.Value.Time.Add(r.Status.Age)
}

func (d *Dashboard) read(r *http.Request) readings {
	ctx, cancel := context.WithTimeout(r.Context(), pagePatience)
	defer cancel()
	d.report.freshen()
	now := d.compare(d.status.get(ctx), d.report.get(ctx))
	if now.Outdated {
		if now.Recovered {
			d.report.retry()
		}
		if now.Report.Age > now.Status.Age {
			d.report.hurry()
		} else {
			d.status.hurry()
		}
		now = d.compare(d.status.get(ctx), d.report.get(ctx))
	}
	// Health is read more often, so it learns of a revocation first.
	if errors.Is(now.Status.Failure, vault.Denied) {
		now = readings{Status: now.Status, Report: view[report.Report]{Failure: now.Status.Failure}}
	}
	return now
}

// compare checks a report against the health that is to be shown beside it.
func (d *Dashboard) compare(status view[client.Status], made view[report.Report]) readings {
	r := readings{Status: status, Report: made}
	switch {
	case made.Value == nil:
	case made.Failure != nil, status.Failure != nil:
		r.Outdated = true
	case status.Value != nil:
		r.Recovered = status.Value.Writable && made.Value.MadeInOutage() && status.Age < made.Age
		r.Outdated = r.Recovered || made.Value.Situation != report.SituationOf(status.Value, d.config.Window, d.config.Zone)
	}
	return r
}

func (d *Dashboard) overview(w http.ResponseWriter, r *http.Request) {
	d.render(w, http.StatusOK, "overview.html", d.read(r))
}

func (d *Dashboard) download(w http.ResponseWriter, r *http.Request) {
	now := d.read(r)
	made := now.Report.Value
	if made == nil {
		http.Error(w, "There is no report yet.", http.StatusServiceUnavailable)
		return
	}
	if now.Outdated {
		made = new(*made)
		made.Unread = append(slices.Clone(made.Unread), "This report is out of date: the cluster has changed since, or does not answer")
	}
	sendAsCSV(w, "report")
	_ = made.WriteCSV(w) // it fails only if the browser has gone
}

func (d *Dashboard) render(w http.ResponseWriter, code int, name string, data any) {
	var page bytes.Buffer
	if err := d.pages.ExecuteTemplate(&page, name, data); err != nil {
		d.config.Logger.Error("cannot draw a page", "page", name, "error", err)
		http.Error(w, "The page cannot be drawn.", http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(code)
	_, _ = page.WriteTo(w)
}

func first[T any](list []T, n int) []T { return list[:min(len(list), n)] }

func (d *Dashboard) date(t time.Time) string { return t.In(d.config.Zone).Format("2 Jan 2006 15:04") }

func (d *Dashboard) formats() template.FuncMap {
	return template.FuncMap{
		"name": human.Name, "line": human.Line, "bytes": human.Bytes[uint64], "count": human.Count[int], "date": d.date,
		"length": report.Length, "sourceLink": sourceLink, "tone": tone, "flaws": flaws, "standing": d.standing,
		"schedule": jobfile.ScheduleOf, "stateName": stateName, "took": took, "failedJobs": failedJobs, "agentState": agentState,
		"windowChart": d.windowChart, "spaceChart": d.spaceChart,
		"zone":    func(t time.Time) string { return t.In(d.config.Zone).Format("MST") },
		"number":  func(n int) string { return humanize.Comma(int64(n)) },
		"minus":   func(a, b int) int { return a - b },
		"plus":    func(a, b uint64) uint64 { return a + b },
		"total":   func(n uint64) string { return humanize.Comma(int64(n)) },
		"count64": human.Count[uint64],
		"clock":   func(t time.Time) string { return t.In(d.config.Zone).Format("Mon 15:04") },
		"age": func(s health.Seconds) string {
			return strings.TrimSpace(humanize.RelTime(time.Time{}, time.Time{}.Add(max(s.Duration(), time.Second)), "", ""))
		},
		"nearlyFull": func(room uint64) uint64 { return room / 100 * 85 },
		"someSources": func(made *report.Report, list []report.Source) []report.Summary {
			return summaries(made, first(list, overviewRows))
		},
		"someAlarms":    func(list []report.Source) []report.Source { return first(list, overviewRows) },
		"someApprovals": func(list []client.Approval) []client.Approval { return first(list, overviewRows) },
		"someParked":    func(list []*client.Listing) []*client.Listing { return first(list, overviewRows) },
		"someErasures":  func(list []report.Erasure) []report.Erasure { return first(list, overviewRows) },
		"someDown":      func(list []health.DownNode) []health.DownNode { return first(list, maxDown) },
	}
}

// tone returns the class of a verdict, or of the state of a source, a backup or an erasure request.
func tone(state any) string {
	switch fmt.Sprint(state) {
	case "healthy", "ok":
		return "good"
	case "degraded", "missed", "incomplete", "unconfirmed", "parked", "shrunk", "near", "unknown", "doubtful":
		return "warn"
	case "impaired", "data-lost", "damaged", "overdue", "unusual":
		return "bad"
	}
	return ""
}

func flaws(l report.Backup) (all []string) {
	for _, flaw := range []struct {
		name string
		is   bool
	}{
		{"unusual", l.Unusual}, {"doubtful", l.Doubtful}, {"damaged", l.Damaged}, {"delete marker", l.DeleteMarker},
		{"incomplete", l.Incomplete}, {"shrunk", l.ShrunkFrom > 0}, {"unconfirmed", l.Unconfirmed}, {"parked", l.Parked},
	} {
		if flaw.is {
			all = append(all, flaw.name)
		}
	}
	return all
}

func (d *Dashboard) standing(e report.Erasure) string {
	const day = 24 * time.Hour
	switch {
	case e.State == "overdue":
		return e.State
	case e.State == "retained":
		return "retained until " + e.RetainedUntil.In(d.config.Zone).Format("2 Jan 2006")
	case e.Left < day:
		return "under a day left"
	}
	return human.Count(int(e.Left/day), "day") + " left"
}
