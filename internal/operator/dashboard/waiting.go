package dashboard

import (
	"net/http"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
)

func holds(page *listPage, made *report.Report, r *http.Request) bool {
	page.Title, page.SearchedBy, page.Export = "Legal holds", "hold's name", "/holds.csv"
	page.Partial = len(made.Partial) > 0 || made.Catalogue.Lacks.Holds
	page.Holds = turn(page, r, search(page, made.Catalogue.Holds, func(h report.NamedHold) []string { return []string{h.Name} }))
	return true
}

func approvals(page *listPage, made *report.Report, r *http.Request) bool {
	page.Title, page.SearchedBy = "Approvals", "request"
	page.Note = `An officer approves one with "lockvault approval grant REQUEST". The requester then repeats the command.`
	page.Partial = len(made.Partial) > 0 || made.Catalogue.Lacks.Approvals
	page.Approvals = turn(page, r, search(page, made.Catalogue.Approvals, func(a client.Approval) []string {
		return []string{a.ID, a.RequestedBy, a.Action}
	}))
	return true
}

func parked(page *listPage, made *report.Report, r *http.Request) bool {
	page.Title, page.SearchedBy = "Parked backups", "source's name"
	page.Note = "Only one site has these. They are not saved until the other is back."
	page.Partial = len(made.Partial) > 0
	page.Parked = turn(page, r, search(page, made.Catalogue.Parked, func(l *client.Listing) []string { return []string{l.Source} }))
	return true
}
