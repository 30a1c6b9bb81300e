package history

import (
	"slices"
	"sort"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Result is the verdict on a record, and what was in it.
type Result struct {
	Seconds    float64 `json:"seconds"`
	Operations int     `json:"operations"`
	// Answers counts the operations by verb and answer.
	Answers map[string]map[string]int `json:"answers"`
	Faults  int                       `json:"faults"`
	ByFault map[string]*FaultResult   `json:"by_fault"`
	// Needless are errors while the cluster was healthy or under a mild fault. They break
	// no promise of safety, and an overloaded machine causes them too.
	Needless   []*Event    `json:"needless_errors"`
	Violations []Violation `json:"violations"`
}

// FaultResult sums up one kind of fault.
type FaultResult struct {
	Count int  `json:"count"`
	Mild  bool `json:"mild"`
	// A fault's stall is the longest backup that it overlapped, in seconds. Only mild faults have one.
	MedianStall float64 `json:"median_stall"`
	WorstStall  float64 `json:"worst_stall"`
}

// Err says whether a promise was broken.
func (r *Result) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	first := r.Violations[0]
	return vault.Errorf(vault.Failed, "violations: %d; the first is of %q: %s", len(r.Violations), first.Promise, first.Why)
}

// isRefusal says whether an error is the right answer to some requests of its kind.
func isRefusal(e *Event) bool {
	return e.Answer == locked || e.Answer == notFound || e.Verb == verbOverstep && e.Answer == denied || e.Answer == failed && slices.Contains([]string{verbCloseCase, verbSetHold, verbSetPolicy}, e.Verb) ||
		e.Verb == verbTrespass && (e.Answer == failed || e.Answer == "full")
}

// summarize counts events, which are in the order of their ends.
func summarize(events []*Event) *Result {
	r := &Result{Answers: map[string]map[string]int{}, ByFault: map[string]*FaultResult{}}
	faults := slices.DeleteFunc(slices.Clone(events), func(e *Event) bool { return e.Verb != verbFault && e.Verb != verbIsolation })
	stalls := map[*Event]time.Duration{}
	for _, e := range events {
		r.Seconds = e.End.Seconds()
		if e.Verb == verbFault || e.Verb == verbIsolation || e.Verb == verbDemand {
			continue
		}
		r.Operations++
		if r.Answers[e.Verb] == nil {
			r.Answers[e.Verb] = map[string]int{}
		}
		r.Answers[e.Verb][e.Answer]++
		during := faults[sort.Search(len(faults), func(i int) bool { return faults[i].End >= e.Start }):]
		during = during[:sort.Search(len(during), func(i int) bool { return during[i].Start > e.End })]
		if len(faults) == 0 || e.Killed || e.Jammed || slices.ContainsFunc(during, func(f *Event) bool { return !f.Mild }) {
			continue
		}
		if e.Error != "" && !isRefusal(e) {
			r.Needless = append(r.Needless, e)
		}
		if e.Verb == verbBackup && !e.Slow {
			for _, f := range during {
				stalls[f] = max(stalls[f], e.End-e.Start)
			}
		}
	}
	byName := map[string][]time.Duration{}
	for _, f := range faults {
		if f.Verb == verbIsolation {
			continue
		}
		if r.ByFault[f.What] == nil {
			r.ByFault[f.What] = &FaultResult{Mild: f.Mild}
		}
		r.Faults++
		r.ByFault[f.What].Count++
		if stall, ok := stalls[f]; ok {
			byName[f.What] = append(byName[f.What], stall)
		}
	}
	for name, times := range byName {
		slices.Sort(times)
		r.ByFault[name].MedianStall, r.ByFault[name].WorstStall = times[len(times)/2].Seconds(), times[len(times)-1].Seconds()
	}
	return r
}
