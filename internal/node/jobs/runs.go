package jobs

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A request for a run must never back up a machine that has been rebuilt since, or the blank machine would become "latest".
// So it expires, it passes over credentials that are newer than it, and it passes over an agent that has since lost its state.

const (
	// enrolmentSkew is how far ahead the clock may be that dated a credential, for a later request to reach it all the same.
	enrolmentSkew = time.Hour
	// A site that is alone can only add values, and a record takes few. So a pattern has up to maxRunRecords.
	maxRunRecords = 256
)

func (s *service) askToRun(ctx context.Context, from *vault.Identity, request *requests.Request, change *api.JobChange) (*api.JobChanged, error) {
	if err := catalog.CheckName("source", change.Run); err != nil {
		return nil, err
	}
	event := &catalog.Event{Action: "job", By: from.Name, Source: change.Run, Detail: "asked to run now"}
	request.Events = []*catalog.Event{event}
	if !s.atLineLevel() {
		return new(api.JobChanged), s.askBelowLineLevel(ctx, request, change)
	}
	run, err := s.newRunRequest(ctx, change)
	if err != nil {
		return nil, vault.NoEffect(err)
	}
	value, err := run.MarshalVT()
	if err != nil {
		return nil, err
	}
	event.Detail += fmt.Sprintf(", as request %x", run.Id)
	commit, put := s.Store.Change, replaceRuns
	if change.Alone {
		commit, put = s.Store.Add, addRun
	}
	return &api.JobChanged{Run: run}, commit(ctx, request, func(tx *records.Tx) error {
		if err := checkCovered(tx, run.Sources); err != nil {
			return err
		}
		return put(tx, run.Sources, value)
	})
}

func (s *service) newRunRequest(ctx context.Context, change *api.JobChange) (*api.RunRequest, error) {
	date, _, err := s.Clock.OwnClocks(ctx)
	if err != nil {
		return nil, err
	}
	run := &api.RunRequest{Id: change.Ticket.GetRequest(), Sources: change.Run, Expires: date + api.RunRequestLife.Milliseconds(), Order: uint64(date)}
	return run, s.Store.Read(ctx, func(state rsm.Reader) error {
		run.Made = max(date, enrol.LastDate(state, date+enrolmentSkew.Milliseconds()))
		for _, earlier := range runsIn(state) {
			run.Order = max(run.Order, earlier.Order+1)
		}
		return nil
	})
}

func checkCovered(tx *records.Tx, pattern string) error {
	overlaps := func(other string) bool { return includes(pattern, other) || includes(other, pattern) }
	if !slices.ContainsFunc(jobsIn(tx.List(record.Job)), func(job *api.Job) bool { return slices.ContainsFunc(job.Sources, overlaps) }) {
		return vault.Errorf(vault.NotFound, "no job covers source %q", pattern)
	}
	return nil
}

func runKey(pattern string, number int) []byte { return append([]byte(pattern), 0, byte(number)) }

// replaceRuns makes a request the only one for its pattern.
func replaceRuns(tx *records.Tx, pattern string, value []byte) error {
	tx.Put(record.RunRequest, runKey(pattern, 0), value)
	for number := 1; number < maxRunRecords && tx.Get(record.RunRequest, runKey(pattern, number)).Exists(); number++ {
		tx.Put(record.RunRequest, runKey(pattern, number), nil)
	}
	return nil
}

func addRun(tx *records.Tx, pattern string, value []byte) error {
	for number := range maxRunRecords {
		if key := runKey(pattern, number); len(tx.Get(record.RunRequest, key).GetVersions()) < records.MaxVersions {
			tx.Put(record.RunRequest, key, value)
			return nil
		}
	}
	return vault.Errorf(vault.Failed, "one site alone takes %d requests to run %q, which is the limit", maxRunRecords*records.MaxVersions, pattern)
}

// runs has the newest request for each pattern.
type runs map[string]*api.RunRequest

func runsIn(state rsm.Reader) runs {
	all := runs{}
	for r := range records.List(state, record.RunRequest, nil) {
		for _, value := range r.Values() {
			if run := new(api.RunRequest); len(value) > 0 && run.UnmarshalVT(value) == nil {
				all[run.Sources] = newer(all[run.Sources], run)
			}
		}
	}
	return all
}

// newestFor returns the one request that a source's agent needs to hear of, or nil. A run for it serves the earlier ones too.
func (all runs) newestFor(source string) *api.RunRequest {
	newest := all[source]
	for end := range len(source) + 1 {
		newest = newer(newest, all[source[:end]+"*"])
	}
	return newest
}

func newer(a, b *api.RunRequest) *api.RunRequest {
	if a.GetOrder() > b.GetOrder() || a.GetOrder() == b.GetOrder() && a.GetMade() > b.GetMade() {
		return a
	}
	return b
}

// standingRun returns the request that reaches a caller, or nil.
func (s *service) standingRun(from *vault.Identity, run *api.RunRequest) *api.RunRequest {
	if run == nil || s.Clock.OwnDate() >= run.Expires {
		return nil
	}
	var cameAfter bool
	s.Log.View(func(state rsm.Reader) { cameAfter = enrol.CameAfter(state, from, run) })
	if cameAfter {
		return nil
	}
	return run
}

// hasLostState reports whether a machine's agent has lost the state that it had at its last call, which may be nil.
// Its first call without state may have gone to nodes that this one cannot ask, so later calls must show the loss too.
func hasLostState(last, said *api.Machine) bool {
	had := last.GetDelivery()
	switch {
	case len(said.Jobs) == 0:
		return had.GetHasState()
	case api.IsOldAgent(said.Release): // it has no ID, and the nodes cannot remind it of its runs
		forgot := func(job *api.JobState) bool { return stateOf(last, job.GetJob()).GetEnded() != 0 }
		return had.GetHasRun() && !tellsOfRun(said) && slices.ContainsFunc(said.Jobs, forgot)
	}
	return had.GetStateId() != 0 && said.StateId != 0 && said.StateId != had.GetStateId()
}

func tellsOfRun(said *api.Machine) bool {
	return slices.ContainsFunc(said.Jobs, func(job *api.JobState) bool { return job.GetEnded() != 0 })
}

// deliver puts a standing request into a machine's orders, unless it is spent, and returns what to remember of that.
// Only an agent that names its jobs is given one. So if it later names none, it has lost its state, and not just an answer.
func deliver(last, said *api.Machine, run *api.RunRequest, orders *api.Orders) *api.Delivery {
	had, lost := last.GetDelivery(), hasLostState(last, said)
	next := &api.Delivery{Given: had.GetGiven(), Spent: had.GetSpent(), HasState: len(said.Jobs) > 0 && len(orders.Jobs) > 0, HasRun: tellsOfRun(said)}
	if len(said.Jobs) > 0 {
		next.StateId = cmp.Or(said.StateId, had.GetStateId()) // the first call after a restart has none
	}
	if lost || len(said.Jobs) == 0 {
		next.Spent = max(next.Spent, next.Given)
	}
	if run == nil {
		return next
	}
	if lost || len(orders.Jobs) == 0 {
		next.Spent = max(next.Spent, run.Order)
	}
	if run.Order <= next.Spent {
		orders.Spent = run.Id
	} else if next.HasState {
		orders.Run, next.Given = run.Id, max(next.Given, run.Order)
	}
	return next
}

// joinDeliveries returns what two reports of a machine know together. Either may be nil.
func joinDeliveries(later, earlier *api.Delivery) *api.Delivery {
	if earlier == nil {
		return later
	}
	return &api.Delivery{
		Given: max(later.GetGiven(), earlier.Given), Spent: max(later.GetSpent(), earlier.Spent),
		HasState: later.GetHasState(), StateId: later.GetStateId(), HasRun: later.GetHasRun(),
	}
}

// askBelowLineLevel writes the record that nodes of 0.7.0 read, which has no date.
func (s *service) askBelowLineLevel(ctx context.Context, request *requests.Request, change *api.JobChange) error {
	if change.Alone || strings.HasSuffix(change.Run, "*") {
		return vault.Errorf(vault.Unavailable, `until "lockvault upgrade finish", a run is for one source and needs both sites`)
	}
	return s.Store.Change(ctx, request, func(tx *records.Tx) error {
		tx.Put(record.JobRun, []byte(change.Run), change.Ticket.GetRequest())
		return checkCovered(tx, change.Run)
	})
}
