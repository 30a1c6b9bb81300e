package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The causes of a miss, beside those for which a run can fail.
const (
	causeUnknown    = "unknown"
	causeSilent     = "silent"
	causeNoAgent    = "no-agent"
	causeNoJob      = "no-job"
	causeOutOfReach = "out-of-reach"
	causeRunning    = "running"
	causeWaiting    = "waiting"
	// causeDamaged means that a backup was made, and has since lost data at both sites.
	causeDamaged = "damaged"
)

// longestSilence is how long an agent that is in reach may go without calling.
const longestSilence = 3 * api.LongestAgentPause

// anyJob stands for all of a machine's jobs.
const anyJob = ""

// Cause counts the missed sources that have one cause.
type Cause struct {
	Cause   string `json:"cause"`
	Sources int    `json:"sources"`
}

// causeOfAbsence says why a source has no backup at all in the window.
func (c *circumstances) causeOfAbsence(f *facts, failures []Job) string {
	if len(failures) > 0 && failures[0].Central {
		return failures[0].Cause
	}
	return c.causeOfMiss(c.window, f, anyJob, &f.record)
}

// causeOfMiss says why a job saved nothing in a span. It goes by what happened then, and never by what has happened since.
func (c *circumstances) causeOfMiss(s span, f *facts, job string, r *record) string {
	switch failure := c.failureIn(s, f, job); {
	case r.parked:
		return api.CauseParked
	case failure != "":
		return failure
	case c.agentsUnknown:
		return causeUnknown
	case f.agent == nil:
		return causeNoAgent
	case c.end(s).Sub(f.lastCall) > longestSilence:
		return causeOutOfReach
	case len(f.central) == 0 && !c.jobsUnknown:
		return causeNoJob
	}
	states := f.statesOf(job)
	ranSince := slices.ContainsFunc(states, func(state client.JobState) bool { return state.Ended.After(s.to) })
	switch {
	case slices.ContainsFunc(states, func(state client.JobState) bool { return state.Cause == api.CauseOldAgent }):
		return api.CauseOldAgent
	case ranSince, s.precedes(r.newest), c.now.Sub(f.lastCall) > longestSilence:
		return causeUnknown
	case slices.ContainsFunc(states, func(state client.JobState) bool { return state.Running }):
		return causeRunning
	}
	return causeWaiting
}

// failureIn returns the cause of the last failure in a span that a source's agent has told of, or "".
// An agent never hears of a parked backup's commit, so "parked" counts only while one may still be waiting.
func (c *circumstances) failureIn(s span, f *facts, job string) (cause string) {
	var latest time.Time
	for _, state := range f.statesOf(job) {
		for _, spell := range failuresOf(state) {
			inSpan := !spell.Last.Before(s.from) && !spell.First.After(s.to)
			stands := spell.Cause != api.CauseParked || f.parked || c.siteUnheard
			if inSpan && stands && !spell.First.Before(latest) {
				cause, latest = spell.Cause, spell.First
			}
		}
	}
	return cause
}

// stillFails reports whether a job failed in a span, and its last run saved nothing either.
func (c *circumstances) stillFails(s span, f *facts, job string) bool {
	return c.failureIn(s, f, job) != "" && slices.ContainsFunc(f.statesOf(job), func(state client.JobState) bool {
		return (&api.JobState{Ended: state.Ended.UnixMilli(), Cause: state.Cause}).SavedNothing()
	})
}

// failuresOf returns all that the nodes remember of a job's failures on one machine. Below level 4 that is two runs.
func failuresOf(state client.JobState) []client.FailureSpell {
	if len(state.Spells) > 0 {
		return state.Spells
	}
	runs := []client.FailureSpell{
		{Cause: state.Failure, First: state.Failed, Last: state.Failed},
		{Cause: state.Cause, First: state.Ended, Last: state.Ended},
	}
	return slices.DeleteFunc(runs, func(run client.FailureSpell) bool { return run.Cause == "" || run.Last.IsZero() })
}

// statesOf returns what a source's agent last said of a job.
func (f *facts) statesOf(job string) []client.JobState {
	if f.agent == nil {
		return nil
	}
	if job == anyJob {
		return f.agent.Jobs
	}
	if at := slices.IndexFunc(f.agent.Jobs, func(state client.JobState) bool { return state.Job == job }); at >= 0 {
		return f.agent.Jobs[at : at+1]
	}
	return nil
}

// countCauses groups missed sources, the commonest cause first.
func countCauses(missed []Source) []Cause {
	counts := map[string]int{}
	for _, s := range missed {
		counts[s.Cause]++
	}
	causes := []Cause{}
	for _, cause := range slices.Sorted(maps.Keys(counts)) {
		causes = append(causes, Cause{cause, counts[cause]})
	}
	slices.SortStableFunc(causes, func(a, b Cause) int { return cmp.Compare(b.Sources, a.Sources) })
	return causes
}
