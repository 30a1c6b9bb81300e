package client

import (
	"context"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

// Job says what some machines back up, and when.
type Job = api.Job

// ReadJob returns the job that a file describes, under a name.
func ReadJob(name, file string) (_ *Job, failure error) {
	defer giveKind(&failure)
	return jobfile.Read(name, file)
}

// SetJob adds a job, or replaces the one of its name. It refuses another command or image for a file that the job has saved.
func (c *Client) SetJob(ctx context.Context, job *Job) (failure error) {
	defer giveKind(&failure)
	return c.setJob(ctx, job, false)
}

// SetJobOfSameData is SetJob for a new command or image that gives the same database or disk. Its backups expire the earlier ones.
func (c *Client) SetJobOfSameData(ctx context.Context, job *Job) (failure error) {
	defer giveKind(&failure)
	return c.setJob(ctx, job, true)
}

func (c *Client) setJob(ctx context.Context, job *Job, sameData bool) error {
	if err := checkExclusions(job); err != nil {
		return err
	}
	if err := c.checkNotGlobs(ctx, job.Sources...); err != nil {
		return err
	}
	return c.changeJob(ctx, &api.JobChange{Set: job, SameData: sameData})
}

// checkExclusions refuses the patterns that the job's machines would. Those may run another system than this one.
func checkExclusions(job *Job) error {
	patterns := slices.Clone(job.Exclude)
	if onWindows := len(job.Paths) > 0 && !strings.HasPrefix(job.Paths[0], "/"); onWindows {
		for i, pattern := range patterns {
			patterns[i] = strings.ReplaceAll(pattern, `\`, "/")
		}
	}
	_, err := source.ParsePatterns(patterns)
	return err
}

// RemoveJob removes a job, and none of its backups.
func (c *Client) RemoveJob(ctx context.Context, name string) (failure error) {
	defer giveKind(&failure)
	return c.changeJob(ctx, &api.JobChange{Remove: name})
}

// RunJobs is RequestRun without its result.
func (c *Client) RunJobs(ctx context.Context, sources string) (failure error) {
	defer giveKind(&failure)
	_, err := c.RequestRun(ctx, sources)
	return err
}

// RunRequest is a request for a run. Below format level 4 it has no ID, and does not expire.
type RunRequest struct {
	Sources string    `json:"source"`
	ID      string    `json:"id,omitempty"`
	Expires time.Time `json:"expires,omitzero"`
}

// RequestRun has the agents of a source, or of all that match a pattern, run their jobs once when they next call. It does not
// wait for that, and passes over machines that enrol later. With a site away, it returns the request and an error of kind OneSite.
func (c *Client) RequestRun(ctx context.Context, sources string) (_ *RunRequest, failure error) {
	defer giveKind(&failure)
	if err := c.checkNotGlobs(ctx, sources); err != nil {
		return nil, err
	}
	var request *RunRequest
	ask := func(route remote.Route, judge remote.Judge, alone bool) error {
		change := &api.JobChange{Run: sources, Alone: alone}
		reply, err := judged(ctx, route, judge, api.ChangeJob, change, &change.Ticket)
		if err == nil {
			request = &RunRequest{Sources: sources, ID: hex.EncodeToString(reply.Run.GetId()), Expires: dateOf(reply.Run.GetExpires())}
		}
		return err
	}
	atBoth := func() error { return ask(c.anywhere(0), mapJudge, false) }
	err := c.orAlone(ctx, c.anywhere(0), 0, atBoth, func(at vault.Site) error {
		if c.cluster.Map().Level() < vault.LineLevel {
			return atBoth()
		}
		if err := ask(c.anywhere(0).At(at), remote.Judge{Site: at}, true); err != nil {
			return err
		}
		sites := c.cluster.Map().Sites
		return vault.Errorf(OneSite, "the request is in force at %s, and %s gets it when it is back", sites[at].Name, sites[at.Other()].Name)
	})
	return request, err
}

func (c *Client) changeJob(ctx context.Context, change *api.JobChange) error {
	_, err := judged(ctx, c.anywhere(0), mapJudge, api.ChangeJob, change, &change.Ticket)
	return err
}

// Jobs returns all jobs, in order of name.
func (c *Client) Jobs(ctx context.Context) (_ []*Job, failure error) {
	defer giveKind(&failure)
	list, err := c.listJobs(ctx)
	return append([]*Job{}, list.GetJobs()...), err
}

// RetireJob says that a job which no agent runs has been stopped on purpose, so that the report no longer expects it.
// It takes the job's newest backup, and returns that. The job is expected again once it makes another.
func (c *Client) RetireJob(ctx context.Context, newest BackupID) (_ *Listing, failure error) {
	defer giveKind(&failure)
	given, err := c.Describe(ctx, newest)
	if err != nil {
		return nil, err
	}
	if c.cluster.Map().Level() < vault.LineLevel { // earlier releases do not know the field
		return nil, vault.Errorf(Unavailable, `to retire a job needs "lockvault upgrade finish"`)
	}
	last := given
	for l, err := range c.List(ctx, given.Source) {
		if err != nil {
			return nil, err
		} else if l.SameLine(given) {
			last = l
		}
	}
	if last.ID != newest {
		return nil, vault.Errorf(Invalid, "that job has made a later backup, %s: give that one, if the job has stopped", last.ID)
	}
	return given, c.changeJob(ctx, &api.JobChange{Retire: newest[:]})
}

// EndedJobs are those that are meant to run no more.
type EndedJobs struct {
	// Removed has the date on which each central job was removed. That is zero if it was below format level 4.
	Removed map[string]time.Time
	// Retired has the backups that RetireJob was given within RunningWindow.
	Retired map[BackupID]bool
}

// EndedJobs returns the jobs that have been removed or retired.
func (c *Client) EndedJobs(ctx context.Context) (_ EndedJobs, failure error) {
	defer giveKind(&failure)
	list, err := c.listJobs(ctx)
	ended := EndedJobs{map[string]time.Time{}, map[BackupID]bool{}}
	for name, date := range list.GetRemoved() {
		ended.Removed[name] = dateOf(date)
	}
	for _, id := range list.GetRetired() {
		if len(id) == len(BackupID{}) {
			ended.Retired[BackupID(id)] = true
		}
	}
	return ended, err
}

func (c *Client) listJobs(ctx context.Context) (*api.JobList, error) {
	return api.ListJobs.Call(ctx, c.anywhere(0).With(remote.Query), new(api.Empty))
}

// CheckIn is an agent's call. It tells the cluster how the machine's jobs stand, and returns what they now are.
func (c *Client) CheckIn(ctx context.Context, machine *api.Machine) (_ *api.Orders, failure error) {
	defer giveKind(&failure)
	return api.CheckIn.Call(ctx, c.anywhere(0).With(remote.Query).Usual(machine.Source), machine)
}

// Machine is what an agent last said.
type Machine struct {
	Source      string     `json:"source"`
	Release     string     `json:"release"`
	LastContact time.Time  `json:"last_contact"`
	Jobs        []JobState `json:"jobs"`
	// UTCOffset is the seconds by which the machine's clock was ahead of UTC, if its agent says.
	UTCOffset *int32 `json:"utc_offset,omitempty"`
}

// Zone returns the zone by which a machine reads its jobs' windows, or else the one given. A nil Machine has that too.
func (m *Machine) Zone(otherwise *time.Location) *time.Location {
	if m == nil || m.UTCOffset == nil {
		return otherwise
	}
	if _, offset := m.LastContact.In(otherwise).Zone(); offset == int(*m.UTCOffset) {
		return otherwise // which also knows of summer time
	}
	return time.FixedZone("", int(*m.UTCOffset))
}

// JobState is how one of a machine's jobs stands.
type JobState struct {
	Job       string `json:"job"`
	Running   bool   `json:"running"`
	DoneBytes uint64 `json:"done_bytes"`
	// Given is when the machine got the job, if no run of it has ended yet.
	Given time.Time `json:"given,omitzero"`
	// The rest is of the last run that ended. Cause is empty if that saved everything.
	Ended time.Time `json:"ended,omitzero"`
	Cause string    `json:"cause,omitempty"`
	// Error may name paths, so only those who may read the source's backups get it.
	Error string `json:"error,omitempty"`
	// Failed and Failure are the end and the cause of the last run before that which failed, if a node has heard of one.
	Failed  time.Time `json:"failed,omitzero"`
	Failure string    `json:"failure,omitempty"`
	// Spells are the last few times in which its runs had a cause, oldest first. Nodes keep them from format level 4.
	Spells []FailureSpell `json:"spells,omitempty"`
}

// FailureSpell is one or more runs in a row that had one cause. First and Last are when they ended, by the machine's clock.
type FailureSpell struct {
	Cause string    `json:"cause"`
	First time.Time `json:"first"`
	Last  time.Time `json:"last"`
}

// Cause says in a word why a machine's source may lack a backup. A nil Machine is one that no node has heard of.
func (m *Machine) Cause() string {
	switch {
	case m == nil:
		return "no-agent"
	case time.Since(m.LastContact) > 3*api.LongestAgentPause:
		return "out-of-reach"
	case len(m.Jobs) == 0:
		return "no-job"
	}
	if failed := slices.IndexFunc(m.Jobs, func(j JobState) bool { return j.Cause != "" }); failed >= 0 {
		return m.Jobs[failed].Cause
	}
	if slices.ContainsFunc(m.Jobs, func(j JobState) bool { return j.Running }) {
		return "running"
	}
	return "waiting"
}

// Machines returns the machines whose agents have called, in order of source.
func (c *Client) Machines(ctx context.Context) (_ []*Machine, failure error) {
	defer giveKind(&failure)
	all, request := []*Machine{}, new(api.MachinesRequest)
	for more := true; more; {
		page, err := api.ListMachines.Call(ctx, c.anywhere(0).With(remote.Query), request)
		if err != nil {
			return nil, err
		}
		for _, m := range page.Machines {
			all, request.After = append(all, machineFrom(m)), m.Source
		}
		more = page.More
	}
	return all, nil
}

func machineFrom(m *api.Machine) *Machine {
	out := &Machine{Source: m.Source, Release: m.Release, LastContact: time.Now().Add(-time.Duration(m.SilentFor)), Jobs: []JobState{}}
	out.UTCOffset = m.UtcOffset
	for _, j := range m.Jobs {
		state := JobState{Job: j.Job, Running: j.Running, DoneBytes: j.DoneBytes, Cause: j.Cause, Error: j.Error}
		state.Failed, state.Failure = dateOf(j.Failed), j.Failure
		state.Ended, state.Given = dateOf(j.Ended), dateOf(j.Given)
		for _, spell := range j.Spells {
			state.Spells = append(state.Spells, FailureSpell{spell.Cause, dateOf(spell.First), dateOf(spell.Last)})
		}
		out.Jobs = append(out.Jobs, state)
	}
	return out
}
