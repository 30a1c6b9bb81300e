package report

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// unknownCause is every missed source's if the agents' word cannot be had.
const unknownCause = "unknown"

// outOfReach is the cause of a machine whose agent has stopped calling.
const outOfReach = "out-of-reach"

// A job is overdue if its last run ended more than this before the window, or if it was given then and none has.
// It may wait behind another that never ends.
const overdueAfter = 24 * time.Hour

// Cause counts the missed sources whose agents give one reason. See client.Machine.Cause.
type Cause struct {
	Cause   string `json:"cause"`
	Sources int    `json:"sources"`
}

// JobSummary is a job, and how its machines' last runs went.
type JobSummary struct {
	*client.Job
	Machines, Running, Failed int
}

// readMachines gets the agents' word. The report stands without it, as it must while a site is alone.
func (t *tally) readMachines(ctx context.Context, cluster Cluster) {
	machines, err := cluster.Machines(ctx)
	if err == nil {
		t.machines = map[string]*client.Machine{}
		for _, m := range machines {
			t.machines[m.Source] = m
		}
	}
	jobs, jobsErr := cluster.Jobs(ctx)
	if jobsErr == nil {
		for _, m := range machines {
			dropFormerJobs(m, jobs)
			t.expectRuns(m)
		}
	}
	if c := t.Catalogue; c != nil {
		c.Lacks.Machines = c.noteUnread("The agents", err)
		c.Lacks.Jobs = c.noteUnread("The jobs", jobsErr)
		c.Machines = t.machines
		c.sumUpJobs(jobs)
	}
}

// expectRuns notes a source whose agent has run a job. Under a shared credential, nothing else tells of one whose first backup has failed.
func (t *tally) expectRuns(m *client.Machine) {
	for _, job := range m.Jobs {
		if job.Cause != "" {
			t.source(m.Source).saw(job.Ended)
		}
	}
}

// dropFormerJobs removes those that have ceased to cover a machine since its agent last called.
func dropFormerJobs(m *client.Machine, jobs []*client.Job) {
	m.Jobs = slices.DeleteFunc(m.Jobs, func(state client.JobState) bool {
		return !slices.ContainsFunc(jobs, func(job *client.Job) bool {
			return job.Name == state.Job && policy.Matches(job.Sources, m.Source)
		})
	})
}

// failureOf returns why some job of a source's machine has not saved everything, or "".
// A parked backup does not count, since the agent never hears of its commit. The report counts those by themselves.
func (t *tally) failureOf(source string) string {
	m := t.machines[source]
	if m == nil || len(m.Jobs) == 0 {
		return ""
	}
	silentThroughWindow := time.Since(m.LastContact) > t.Made.Sub(t.Window.From)
	if silentThroughWindow && m.Cause() == outOfReach {
		return outOfReach
	}
	for _, job := range m.Jobs {
		if job.Cause != "" && job.Cause != api.CauseParked {
			return job.Cause
		}
	}
	for _, job := range m.Jobs {
		if since := cmp.Or(job.Ended, job.Given); !since.IsZero() && time.Since(since) > t.Made.Sub(t.Window.From)+overdueAfter {
			return m.Cause()
		}
	}
	return ""
}

// explainMisses gives each missed source its cause.
func (t *tally) explainMisses(r *Report) {
	counts := map[string]int{}
	for i := range r.Missed {
		missed := &r.Missed[i]
		missed.Cause = t.causeOfMiss(missed)
		counts[missed.Cause]++
		if r.Catalogue != nil {
			r.Catalogue.Source(missed.Name).Cause = missed.Cause
		}
	}
	r.Causes = []Cause{}
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		r.Causes = append(r.Causes, Cause{cause, counts[cause]})
	}
	slices.SortStableFunc(r.Causes, func(a, b Cause) int { return cmp.Compare(b.Sources, a.Sources) })
}

func (t *tally) causeOfMiss(missed *Source) string {
	m := t.machines[missed.Name]
	switch {
	case m == nil && t.sources[missed.Name].parked:
		return api.CauseParked
	case t.machines == nil:
		return unknownCause
	case missed.CaughtUp && m.Cause() == "waiting": // that is of the run which caught up
		for _, job := range m.Jobs {
			if job.Failed.After(t.Window.From) {
				return job.Failure
			}
		}
		return unknownCause
	}
	return m.Cause()
}

func (c *Catalogue) sumUpJobs(jobs []*client.Job) {
	byName := map[string]*JobSummary{}
	for _, job := range jobs {
		byName[job.Name] = &JobSummary{Job: job}
		c.Jobs = append(c.Jobs, byName[job.Name])
	}
	for _, m := range c.Machines {
		for _, state := range m.Jobs {
			if job := byName[state.Job]; job != nil {
				job.count(state)
			}
		}
	}
}

func (j *JobSummary) count(state client.JobState) {
	j.Machines++
	if state.Running {
		j.Running++
	}
	if state.Cause != "" && state.Cause != api.CauseParked {
		j.Failed++
	}
}
