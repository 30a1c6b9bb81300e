package dashboard

import (
	"bytes"
	"context"
	"errors"
	"html/template"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/protocol/show"
	"github.com/lockvault/lockvault/internal/tools/report"
)

const (
	// pagePatience is how long a page waits for fresh readings before it shows the last ones.
	pagePatience = time.Second
	overviewRows = 6
	pageRows     = 100
	maxErasures  = 50
)

type readings struct {
	Status view[client.Status]
	Report view[report.Report]
}

func (d *Dashboard) read(r *http.Request) readings {
	ctx, cancel := context.WithTimeout(r.Context(), pagePatience)
	defer cancel()
	d.report.freshen()
	now := readings{d.status.get(ctx), d.report.get(ctx)}
	// Health is read more often, so it learns of a revocation first.
	if errors.Is(now.Status.Failure, vault.Denied) {
		now.Report = view[report.Report]{Failure: now.Status.Failure}
	}
	return now
}

func (d *Dashboard) overview(w http.ResponseWriter, r *http.Request) {
	d.render(w, http.StatusOK, "overview.html", d.read(r))
}

// sourcesPage is one page of one list. Previous and Next are 0 where there is no such page.
type sourcesPage struct {
	readings
	report.Finding
	Search                string
	Found, Previous, Next int
}

func (d *Dashboard) sources(w http.ResponseWriter, r *http.Request) {
	page := sourcesPage{readings: d.read(r), Search: r.FormValue("q")}
	if page.Report.Value == nil {
		http.Redirect(w, r, "/", http.StatusSeeOther)
		return
	}
	findings := page.Report.Value.Findings()
	at := slices.IndexFunc(findings, func(f report.Finding) bool { return f.Kind == r.PathValue("kind") })
	if at < 0 {
		http.NotFound(w, r)
		return
	}
	page.Finding = findings[at]
	if wanted := strings.ToLower(page.Search); wanted != "" {
		page.Sources = slices.DeleteFunc(slices.Clone(page.Sources), func(s report.Source) bool { return !strings.Contains(strings.ToLower(s.Name), wanted) })
	}
	page.Found = len(page.Sources)
	number, _ := strconv.Atoi(r.FormValue("page")) // anything else means the first
	last := max((page.Found+pageRows-1)/pageRows, 1)
	if number = min(max(number, 1), last); number < last {
		page.Next = number + 1
	}
	page.Previous, page.Sources = number-1, first(page.Sources[(number-1)*pageRows:], pageRows)
	d.render(w, http.StatusOK, "sources.html", page)
}

func (d *Dashboard) download(w http.ResponseWriter, r *http.Request) {
	made := d.read(r).Report.Value
	if made == nil {
		http.Error(w, "There is no report yet.", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("Content-Disposition", `attachment; filename="lockvault-report.csv"`)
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
		"name": show.Name, "line": show.Line, "bytes": show.Bytes[uint64], "count": show.Count[int], "date": d.date,
		"windowChart": d.windowChart, "spaceChart": d.spaceChart,
		"zone":      func(t time.Time) string { return t.In(d.config.Zone).Format("MST") },
		"number":    func(n int) string { return humanize.Comma(int64(n)) },
		"minus":     func(a, b int) int { return a - b },
		"plus":      func(a, b uint64) uint64 { return a + b },
		"daysUntil": func(then, now time.Time) int { return int(max(then.Sub(now), 0) / (24 * time.Hour)) },
		"age": func(s health.Seconds) string {
			return strings.TrimSpace(humanize.RelTime(time.Time{}, time.Time{}.Add(max(s.Duration(), time.Second)), "", ""))
		},
		"nearlyFull":   func(room uint64) uint64 { return room / 100 * 85 },
		"someSources":  func(list []report.Source) []report.Source { return first(list, overviewRows) },
		"someErasures": func(list []report.Erasure) []report.Erasure { return first(list, maxErasures) },
		"urgent": func(list []report.Erasure) int {
			return len(slices.DeleteFunc(slices.Clone(list), func(e report.Erasure) bool { return e.State == "open" }))
		},
	}
}
