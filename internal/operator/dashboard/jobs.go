package dashboard

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func jobs(page *listPage, made *report.Report, r *http.Request) bool {
	page.Title, page.SearchedBy, page.Partial = "Jobs", "job's name", made.Catalogue.Lacks.Jobs
	page.Jobs = turn(page, r, search(page, made.Catalogue.Jobs, func(j *report.JobSummary) []string { return []string{j.Name} }))
	return true
}

// withJob keeps the sources that the query's central job covers, if it names one, and in the query's state.
func withJob(page *listPage, r *http.Request, all []report.Summary) (kept []report.Summary) {
	if r.FormValue("job") == "" {
		return all
	}
	page.Title, page.Partial = "Sources of the job", page.Partial || page.Report.Value.Catalogue.Lacks.Jobs
	name, state := page.narrowBy(r, "job"), page.narrowBy(r, "state")
	wanted := func(j report.Job) bool { return j.Central && j.Name == name && (state == "" || j.State == state) }
	for _, s := range all {
		if slices.ContainsFunc(s.Jobs, wanted) {
			kept = append(kept, s)
		}
	}
	return kept
}

// failedJobs returns those of a source's jobs that were not saved whole, if it has several.
func failedJobs(all []report.Job) (failed []report.Job) {
	for _, job := range all {
		if job.Cause != "" && len(all) > 1 {
			job.Name = cmp.Or(job.Name, "a job with no name")
			failed = append(failed, job)
		}
	}
	return failed
}

// agentState returns what a source's agent last said of a job, or nil. It is for the page of that source.
func agentState(page *listPage, job report.Job) *client.JobState {
	if page.Agent == nil || !job.Central {
		return nil
	}
	at := slices.IndexFunc(page.Agent.Jobs, func(state client.JobState) bool { return state.Job == job.Name })
	if at < 0 {
		return nil
	}
	state := page.Agent.Jobs[at]
	// An agent never hears that a parked backup was committed. The page lists the parked ones first.
	stillParked := page.Partial || len(page.Backups) > 0 && page.Backups[0].Parked
	if state.Cause == api.CauseParked && !stillParked {
		state.Cause = ""
	}
	return &state
}

func stateName(state string) string {
	switch state {
	case report.Unknown:
		return "not known"
	case report.Waiting:
		return "not due yet"
	}
	return state
}

// took says how long a backup ran. Programs up to 0.4.0 did not record that.
func took(d time.Duration) string {
	switch {
	case d == 0:
		return "-"
	case d < time.Minute:
		return fmt.Sprintf("%.1f s", d.Seconds())
	}
	return report.Length(d)
}
