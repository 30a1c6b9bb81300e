package report

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/lockvault/lockvault/client"
)

// unknownCause is every missed source's if the agents' word cannot be had.
const unknownCause = "unknown"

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

// explainMisses gives each missed source its cause. The report stands without them, as it must while a site is alone.
func (r *Report) explainMisses(ctx context.Context, cluster Cluster) {
	machines, err := cluster.Machines(ctx)
	bySource := map[string]*client.Machine{}
	for _, m := range machines {
		bySource[m.Source] = m
	}
	counts := map[string]int{}
	for i := range r.Missed {
		missed := &r.Missed[i]
		missed.Cause = unknownCause
		if err == nil {
			missed.Cause = bySource[missed.Name].Cause()
		}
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
	if c := r.Catalogue; c != nil {
		c.noteUnread("The agents", err)
		c.Machines = bySource
		c.readJobs(ctx, cluster)
	}
}

func (c *Catalogue) readJobs(ctx context.Context, cluster Cluster) {
	jobs, err := cluster.Jobs(ctx)
	c.noteUnread("The jobs", err)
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
	if state.Cause != "" {
		j.Failed++
	}
}
