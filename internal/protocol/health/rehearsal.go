package health

import (
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// Rehearsal is the result of reading all that a recovery plan names, from one site.
type Rehearsal struct {
	Finished time.Time `json:"finished"`
	By       string    `json:"by"`
	Plan     string    `json:"plan"`
	Site     string    `json:"site"`
	// Met means that every source was read whole, and that DueTook is within the deadline.
	Met             bool   `json:"met"`
	Sources         uint32 `json:"sources"`
	CriticalSources uint32 `json:"critical_sources"`
	Failed          uint32 `json:"failed"`
	Bytes           uint64 `json:"logical_bytes"`
	// Took is the time for all sources, and DueTook for the critical ones, or for all if none is.
	Took     Seconds `json:"seconds"`
	DueTook  Seconds `json:"due_seconds"`
	Deadline Seconds `json:"deadline_seconds"`
	// Limit says what limited the speed.
	Limit string `json:"limit"`
}

// RehearsalOf converts a message.
func RehearsalOf(r *api.Rehearsal) *Rehearsal {
	return &Rehearsal{
		Finished: time.UnixMilli(r.Finished).UTC(), By: r.By, Plan: r.Plan, Site: r.Site, Met: r.Passed(),
		Sources: r.Sources, CriticalSources: r.CriticalSources, Failed: r.Failed, Bytes: r.Bytes,
		Took: seconds(r.Took), DueTook: seconds(r.DueTook), Deadline: seconds(r.Deadline), Limit: r.Limit,
	}
}

// Verdict says in one sentence whether the deadline would be met.
func (r *Rehearsal) Verdict() string {
	due := human.Count(int(r.Sources), "source")
	if r.CriticalSources > 0 {
		due = human.Count(int(r.CriticalSources), "critical source")
	}
	times := fmt.Sprintf("%s took %v of the %v allowed", due, r.DueTook.Duration().Round(time.Second/10), r.Deadline.Duration())
	switch {
	case r.Met:
		return "The deadline would be met: " + times
	case r.Failed > 0:
		return fmt.Sprintf("The deadline would be missed: %d of %s could not be read", r.Failed, human.Count(int(r.Sources), "source"))
	}
	return "The deadline would be missed: " + times
}

// lastRehearsal takes the newer of the two sites', since one may have been away.
func lastRehearsal(reply *api.StatusReply) *Rehearsal {
	var last *api.Rehearsal
	for report := range reply.Reports() {
		if r := report.GetCell().GetRehearsal(); r != nil && (last == nil || r.Finished > last.Finished) {
			last = r
		}
	}
	if last == nil {
		return nil
	}
	return RehearsalOf(last)
}

// noteFailedRehearsals lists the failures that stand at either site. It warns of each but the last result, which is shown anyway.
func (j *judge) noteFailedRehearsals(reply *api.StatusReply) {
	j.FailedRehearsals = []*Rehearsal{}
	for report := range reply.Reports() {
		for _, failure := range report.GetCell().GetRehearsal().Failures() {
			j.FailedRehearsals = append(j.FailedRehearsals, RehearsalOf(failure))
		}
	}
	for _, r := range j.EarlierFailures() {
		j.Warnings = append(j.Warnings, fmt.Sprintf("for the plan %q, the last rehearsal that read %s failed. %s", r.Plan, r.Site, r.Verdict()))
	}
}

// EarlierFailures returns the failed rehearsals that stand, but for the last rehearsal.
func (s *Cluster) EarlierFailures() []*Rehearsal {
	return slices.DeleteFunc(slices.Clone(s.FailedRehearsals), func(r *Rehearsal) bool { return *r == *s.Rehearsal })
}
