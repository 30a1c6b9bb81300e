package jobs

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// An agent reports only each job's last run, and may lose even that with its state. The nodes keep the rest, by letting each
// report of a machine inherit from the one before it.

const (
	maxSpells    = 4
	maxUTCOffset = 24 * 60 * 60
)

// call is an agent's check-in, with what the node knows that bears on it.
type call struct {
	said  *api.Machine
	jobs  []*api.Job      // those that cover the machine
	run   *api.RunRequest // the request that reaches it, if any
	level vault.Level
}

func (c call) canRun(job *api.Job) bool {
	return !job.NeedsNewAgent() || !api.IsOldAgent(c.said.Release)
}

// answer keeps what a machine says of the jobs that it has, and returns its orders.
func (r *roster) answer(c call) *api.Orders {
	r.mu.Lock()
	defer r.mu.Unlock()
	last, _ := r.bySource.Get(c.said.Source)
	kept, orders := &api.Machine{Source: strings.Clone(c.said.Source), Release: strings.Clone(c.said.Release)}, new(api.Orders)
	for _, job := range c.jobs {
		if !c.canRun(job) {
			kept.Jobs = append(kept.Jobs, &api.JobState{Job: job.Name, Cause: api.CauseOldAgent})
			continue
		}
		said, before := stateOf(c.said, job.Name), stateOf(last.machine, job.Name)
		state := nextState(job.Name, said, before)
		if c.level >= vault.LineLevel {
			countFailure(state, before)
		}
		kept.Jobs, orders.Jobs = append(kept.Jobs, state), append(orders.Jobs, job)
	}
	if c.level >= vault.LineLevel {
		if offset := c.said.GetUtcOffset(); c.said.UtcOffset != nil && -maxUTCOffset < offset && offset < maxUTCOffset {
			kept.UtcOffset = &offset
		}
		kept.Delivery, orders.FormatLevel = deliver(last.machine, c.said, c.run, orders), uint32(c.level)
	}
	r.keep(heard{kept, time.Now(), true})
	for _, state := range kept.Jobs {
		if state.Ended != 0 && stateOf(c.said, state.Job) == nil {
			orders.Forgotten = append(orders.Forgotten, &api.JobState{Job: state.Job, Ended: state.Ended, Cause: state.Cause, Failures: state.Failures})
		}
	}
	orders.Pause = int64(pauseAmong(r.callers))
	return orders
}

// stateOf returns nil if the machine is nil, or says nothing of the job.
func stateOf(m *api.Machine, job string) *api.JobState {
	for _, state := range m.GetJobs() {
		if state.GetJob() == job {
			return state
		}
	}
	return nil
}

// nextState takes only those fields that are the agent's to set.
func nextState(job string, said, before *api.JobState) *api.JobState {
	state := &api.JobState{
		Job: job, Running: said.GetRunning(), DoneBytes: said.GetDoneBytes(), Ended: said.GetEnded(),
		Cause: strings.Clone(said.GetCause()), Error: strings.Clone(said.GetError()),
	}
	switch {
	case said == nil && before.GetRunning(): // the agent has gone down in a run, and taken its state with it
		state.Ended, state.Cause = time.Now().UnixMilli(), api.CauseKilled
	case state.Ended == 0:
		state.Given = time.Now().UnixMilli()
	}
	if state.Cause != "" && !slices.Contains(api.Causes, state.Cause) {
		state.Cause = api.CauseOther
	}
	return state
}

// countFailure notes a run that has ended since the report before.
func countFailure(state, before *api.JobState) {
	if state.Cause == "" || state.Ended == 0 || state.Ended == before.GetEnded() {
		return
	}
	if state.SavedNothing() {
		state.Failures = before.GetFailures() + 1
	}
	spell := &api.FailureSpell{Cause: state.Cause, First: state.Ended, Last: state.Ended}
	if before.GetCause() == state.Cause && before.Ended != 0 {
		spell.First = min(spell.First, before.Ended) // so that it joins the spell of that run
	}
	state.Spells = []*api.FailureSpell{spell}
}

// inherit gives a machine's report what only an earlier one has of the same jobs. That may be nil.
func inherit(later, earlier *api.Machine) {
	if earlier == nil {
		return
	}
	later.UtcOffset = cmp.Or(later.UtcOffset, earlier.UtcOffset)
	later.Delivery = joinDeliveries(later.Delivery, earlier.Delivery)
	for _, job := range later.Jobs {
		if old := stateOf(earlier, job.Job); old != nil {
			inheritJob(job, old)
		}
	}
}

func inheritJob(job, old *api.JobState) {
	if job.Ended == 0 && job.Cause == "" && old.Ended != 0 {
		job.Ended, job.Cause, job.Given = old.Ended, old.Cause, 0
	}
	failed, failure := old.Failed, old.Failure
	if job.Ended == old.Ended {
		job.Error, job.Failures = cmp.Or(job.Error, old.Error), max(job.Failures, old.Failures)
		if old.Given != 0 && (job.Given == 0 || old.Given < job.Given) {
			job.Given = old.Given
		}
	} else if old.Cause != "" {
		failed, failure = old.Ended, old.Cause
	}
	if failed > job.Failed {
		job.Failed, job.Failure = failed, failure
	}
	job.Spells = joinSpells(slices.Concat(old.Spells, job.Spells))
}

// joinSpells returns the last few, with those of one cause that overlap made into one. It changes none of those given.
func joinSpells(spells []*api.FailureSpell) (joined []*api.FailureSpell) {
	slices.SortStableFunc(spells, func(a, b *api.FailureSpell) int { return cmp.Compare(a.First, b.First) })
	for _, spell := range spells {
		if last := len(joined) - 1; last >= 0 && joined[last].Cause == spell.Cause && spell.First <= joined[last].Last {
			joined[last].Last = max(joined[last].Last, spell.Last)
		} else {
			joined = append(joined, spell.CloneVT())
		}
	}
	return joined[max(len(joined)-maxSpells, 0):]
}

// isNews reports whether a report differs from the one before in more than progress, so that the roster's file must have it.
func isNews(m, before *api.Machine) bool {
	sameOutcome := func(a, b *api.JobState) bool { return a.Job == b.Job && a.Ended == b.Ended && a.Cause == b.Cause }
	return !slices.EqualFunc(m.Jobs, before.Jobs, sameOutcome) || !proto.Equal(m.Delivery, before.Delivery)
}
