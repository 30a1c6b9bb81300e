package dashboard

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

const (
	pageRows = 100
	// A source's page lists its backups afresh, for so many viewers at once and for so long at most.
	maxListings     = 4
	listingPatience = 30 * time.Second
)

// listPage is one page of one list. Previous and Next are empty where there is no such page.
type listPage struct {
	readings
	Title, Search, Note string
	Focus               bool   // the search field takes the keyboard at once
	SearchedBy          string // what a search looks at
	Found               int
	Previous, Next      string
	Export              string // where all of the list is, as CSV
	// Partial says that the list may lack rows, so that its count is only the least, and an empty one proves nothing.
	Partial bool
	// Filter has the query's other conditions, which a search keeps.
	Filter map[string]string

	// The rows are in one of these.
	Sources   []report.Summary
	Protected []report.Protected
	Damaged   []report.Summary
	Erasures  []report.Erasure
	Backups   []report.Backup
	Alarms    []report.Source
	Holds     []report.NamedHold
	Approvals []client.Approval
	Parked    []*client.Listing
	Jobs      []*report.JobSummary

	// Causes is set on the list of missed sources.
	Causes []report.Cause

	// Name is set on a source's page, with Source if the last report knew it.
	Name    string
	Source  *report.Summary
	Agent   *client.Machine
	Failure error
	Unheard []string
}

// Doubtful reports whether an empty list would prove nothing. A source's backups are listed afresh, so they are never outdated.
func (page *listPage) Doubtful() bool { return page.Partial || page.Outdated && page.Name == "" }

// narrowBy returns the value of a condition in the query, and names it in the title.
func (page *listPage) narrowBy(r *http.Request, condition string) string {
	value := r.FormValue(condition)
	if value != "" {
		page.Title, page.Filter[condition] = page.Title+": "+human.Name(value), value
	}
	return value
}

// searchKey drops what people do not mean to type or to tell apart: case, spaces and the form of accents.
func searchKey(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) {
			return -1
		}
		return r
	}, norm.NFKC.String(cases.Fold().String(text)))
}

// search keeps the items with a name that holds the page's search, as it is or as it is shown. Whole matches come first.
func search[T any](page *listPage, items []T, namesOf func(T) []string) (found []T) {
	wanted := searchKey(page.Search)
	if wanted == "" {
		return items
	}
	isWhole := func(name string) bool { return searchKey(name) == wanted }
	holds := func(name string) bool {
		shown := human.Name(name)
		return strings.Contains(searchKey(name), wanted) || shown != name && strings.Contains(searchKey(shown), wanted)
	}
	var exact []T
	for _, item := range items {
		switch names := namesOf(item); {
		case !slices.ContainsFunc(names, holds):
		case slices.ContainsFunc(names, isWhole):
			exact = append(exact, item)
		default:
			found = append(found, item)
		}
	}
	return append(exact, found...)
}

// turn returns the items of the page that was asked for.
func turn[T any](page *listPage, r *http.Request, items []T) []T {
	query := r.URL.Query()
	number, _ := strconv.Atoi(query.Get("page")) // anything else means the first
	last := max((len(items)+pageRows-1)/pageRows, 1)
	link := func(to int) string {
		if to < 1 || to > last {
			return ""
		}
		query.Set("page", strconv.Itoa(to))
		return "?" + query.Encode()
	}
	number = min(max(number, 1), last)
	page.Found, page.Previous, page.Next = len(items), link(number-1), link(number+1)
	return first(items[(number-1)*pageRows:], pageRows)
}

// list serves a page that fill makes from the last report. Until there is one, the page waits in its place.
func (d *Dashboard) list(fill func(*listPage, *report.Report, *http.Request) (exists bool)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		page := &listPage{readings: d.read(r), Search: strings.TrimSpace(r.FormValue("q")), Focus: r.URL.Query().Has("find")}
		page.Filter = map[string]string{}
		if page.Report.Value == nil {
			page.Title = "No figures yet"
		} else if !fill(page, page.Report.Value, r) {
			http.NotFound(w, r)
			return
		}
		d.render(w, http.StatusOK, "list.html", page)
	}
}

// summaries shows each source with its latest backup, although a finding may name an earlier one.
func summaries(made *report.Report, sources []report.Source) []report.Summary {
	all := make([]report.Summary, len(sources))
	for i, s := range sources {
		if all[i] = *made.Catalogue.Source(s.Name); s.Backup == all[i].Backup && s.GrowthBytes < 0 {
			all[i].GrowthBytes = s.GrowthBytes // by how much it has shrunk
		}
	}
	return all
}

func sources(page *listPage, made *report.Report, r *http.Request) bool {
	all, kind := made.Catalogue.Sources, r.PathValue("kind")
	if page.Title = "All sources"; kind != "" {
		findings := made.Findings()
		at := slices.IndexFunc(findings, func(f report.Finding) bool { return f.Kind == kind })
		if at < 0 {
			return false
		}
		page.Title, all = findings[at].Title, summaries(made, findings[at].Sources)
	}
	page.SearchedBy = "source's name"
	page.Partial = len(made.Partial) > 0 || made.Catalogue.Lacks.Jobs && (kind == report.Missed || kind == report.Incomplete)
	if kind == "" {
		all = withJob(page, r, all)
	}
	if kind == "missed" {
		page.Causes = made.Causes
		if cause := page.narrowBy(r, "cause"); cause != "" {
			all = slices.DeleteFunc(all, func(s report.Summary) bool { return s.Cause != cause })
		}
	}
	if kind == "unusual" {
		page.Alarms = turn(page, r, search(page, made.Unusual, func(s report.Source) []string { return []string{s.Name} }))
		return true
	}
	rows := turn(page, r, search(page, all, func(s report.Summary) []string { return []string{s.Name} }))
	if kind == "damaged" {
		page.Damaged = rows
	} else {
		page.Sources = rows
	}
	return true
}

func protected(page *listPage, made *report.Report, r *http.Request) bool {
	var all []report.Protected
	var count int
	switch r.PathValue("kind") {
	case "locked":
		page.Title, page.Export, all = "Locked backups", "/locks.csv", made.Catalogue.Locked
		count = made.Locks.Locked
	case "held":
		page.Title, page.Export, all = "Backups on hold", "/holds.csv", made.Catalogue.Held
		count = made.Locks.Held
		page.Partial = len(made.Partial) > 0
	default:
		return false
	}
	if len(all) < count {
		page.Note = "These are the newest " + human.Count(len(all), "backup") + ". A source's page has all of its own."
	}
	if name := page.narrowBy(r, "hold"); name != "" {
		all = slices.DeleteFunc(slices.Clone(all), func(p report.Protected) bool {
			return !slices.ContainsFunc(p.Holds, func(hold client.Hold) bool { return hold.Name == name })
		})
	}
	page.SearchedBy = "source's or hold's name"
	page.Protected = turn(page, r, search(page, all, func(p report.Protected) []string {
		names := []string{p.Source}
		for _, hold := range p.Holds {
			names = append(names, hold.Name)
		}
		return names
	}))
	return true
}

func erasures(page *listPage, made *report.Report, r *http.Request) bool {
	page.Title, page.SearchedBy = "Erasure requests", "case's reference"
	page.Erasures = turn(page, r, search(page, made.Erasures, func(e report.Erasure) []string { return []string{e.Reference} }))
	return true
}

// sourceLink has the name in the query, where no slash or dot means anything.
func sourceLink(name string) string { return "/source?" + url.Values{"name": {name}}.Encode() }

func (d *Dashboard) source(w http.ResponseWriter, r *http.Request) {
	page := &listPage{readings: d.read(r), Name: r.FormValue("name")}
	if page.Name == "" {
		http.Redirect(w, r, "/sources", http.StatusSeeOther)
		return
	}
	if page.Title = human.Name(page.Name); page.Report.Value != nil {
		page.Source = page.Report.Value.Catalogue.Source(page.Name)
		page.Agent = page.Report.Value.Catalogue.Machines[page.Name]
	}
	var all []report.Backup
	all, page.Unheard, page.Failure = d.backupsOf(r.Context(), page.Name, page.Now())
	page.Backups, page.Partial = turn(page, r, all), len(page.Unheard) > 0
	code := http.StatusOK
	if page.Failure != nil {
		code, page.Source = http.StatusServiceUnavailable, nil // its last state may no longer hold
	} else if page.Source == nil && len(all) == 0 && !page.Partial {
		code, page.Note = http.StatusNotFound, "No source has this name."
	}
	d.render(w, code, "list.html", page)
}

// backupsOf returns a source's backups, the parked ones and then the newest first.
func (d *Dashboard) backupsOf(ctx context.Context, source string, now time.Time) (all []report.Backup, unheard []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, listingPatience)
	defer cancel()
	if d.listings.Acquire(ctx, 1) != nil {
		return nil, nil, vault.Errorf(vault.Busy, "too many sources are being listed")
	}
	defer d.listings.Release(1)
	err = d.config.Connect(ctx, func(c report.Cluster) error {
		unheard, err = report.EachBackup(ctx, c, source, now, func(b report.Backup) { all = append(all, b) })
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	slices.Reverse(all)
	return all, unheard, nil
}
