// Package jobs keeps the jobs, tells each machine's agent its own, and remembers what the agents say.
//
// Jobs are two-site records, and requests for a run are records that one site may add. An agent's word goes to one node of cell 0, and the others copy it
// from there. Each keeps it in a file too. The agent repeats all of it at each call.
package jobs

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
)

// Config is what the calls need.
type Config struct {
	Peers  site.Peers
	Server wire.Registrar
	Store  *recordstore.Store
	Log    rsm.Log
	Guard  api.Guard
	FS     vfs.FS
	Dir    string
	Logger *slog.Logger
	// CheckLock refuses a lock that is too long for a credential.
	CheckLock func(*vault.Identity, *api.Span) error
	Clock     Clock
	// Compared reports whether the cell has compared itself with its twin since it started (R16).
	Compared func() bool
}

// Clock gives dates in Unix milliseconds.
type Clock interface {
	// OwnDate is this node's.
	OwnDate() int64
	// OwnClocks gives the date of most of this cell's nodes, at the cost of a log entry.
	OwnClocks(context.Context) (date, reached int64, err error)
}

type service struct {
	Config
	orders orders
	roster roster
	// hasCopied says that the node has asked the others for their rosters since its cell compared itself with its twin.
	hasCopied atomic.Bool
}

// Register has a node answer the calls. The node must run the result.
func Register(config Config) (keepRoster func(context.Context)) {
	s := &service{Config: config}
	s.roster.changed = pace.NewBell()
	s.loadRoster()
	api.ChangeJob.Handle(s.Server, s.change)
	api.ListJobs.Handle(s.Server, s.list)
	api.CheckIn.Handle(s.Server, s.checkIn)
	api.ListMachines.Handle(s.Server, s.listMachines)
	rosterCall.Handle(s.Server, s.serveRoster)
	catchUpCall.Handle(s.Server, s.serveCatchUp)
	return func(ctx context.Context) {
		var copying sync.WaitGroup
		if s.Peers.Self().Cell == 0 {
			copying.Go(func() { s.copyRosters(ctx) })
		}
		s.keepRoster(ctx)
		copying.Wait()
	}
}

// ServedAlone reports whether a cell that has yet to compare itself with its twin may take a request (R16).
// It cannot vouch for its jobs, but it can pass a request for a run to agents that know to keep their own.
func ServedAlone(request wire.Message) bool {
	switch request := request.(type) {
	case *api.JobChange:
		return request.Alone
	case *api.Machine:
		return !api.IsOldAgent(request.Release)
	}
	return false
}

func (s *service) atLineLevel() bool { return s.Peers.Map().Level() >= vault.LineLevel }

// jobIn returns nil for a job that does not exist. Of several values, a job counts before a removal.
func jobIn(r *record.Record) *api.Job {
	if !r.Exists() {
		return nil
	}
	values, job := r.Values(), new(api.Job)
	_ = job.UnmarshalVT(values[len(values)-1]) // only set writes them
	return job
}

func jobsIn(all iter.Seq[*record.Record]) (jobs []*api.Job) {
	for r := range all {
		if job := jobIn(r); job != nil {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// jobsInForce has every job park unless it opts out, those of earlier releases too: none can be changed once a site is away.
func (s *service) jobsInForce(state rsm.Reader) []*api.Job {
	jobs := jobsIn(records.List(state, record.Job, nil))
	if s.atLineLevel() {
		for _, job := range jobs {
			job.Park = !job.NoPark
		}
	}
	return jobs
}

func (s *service) list(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.JobList, error) {
	list := new(api.JobList)
	err := s.Store.Read(ctx, func(state rsm.Reader) error {
		list.Jobs, list.Removed, list.Retired = s.jobsInForce(state), removedIn(state), s.retiredIn(state)
		return nil
	})
	return list, err
}

func (s *service) change(ctx context.Context, from *vault.Identity, change *api.JobChange) (*api.JobChanged, error) {
	request, err := requests.For(from, change)
	switch {
	case err != nil:
		return nil, err
	case change.Retire != nil:
		return new(api.JobChanged), s.retire(ctx, from, request, change)
	case change.Set == nil && change.Remove == "":
		return s.askToRun(ctx, from, request, change)
	case change.Alone:
		return nil, vault.Errorf(vault.Invalid, "a change to a job needs both sites")
	}
	name, job := change.Remove, change.Set.CloneVT()
	if job != nil {
		name, job.Periods, job.Officer = job.Name, nil, ""
	}
	return new(api.JobChanged), s.Store.Change(ctx, request, func(tx *records.Tx) (err error) {
		old := jobIn(tx.Get(record.Job, []byte(name)))
		if job != nil {
			err = s.check(tx, job)
		} else if old == nil {
			err = vault.Errorf(vault.NotFound, "there is no job %.64q", name)
		}
		if err == nil && job != nil && !change.SameData {
			err = checkInput(tx, old, job)
		}
		if err != nil {
			return err
		}
		if err := s.authorise(ctx, from, request, old, job); err != nil {
			return err
		}
		event := &catalog.Event{Action: "job", By: from.Name, Detail: fmt.Sprintf("%q: removed", name)}
		request.Events = []*catalog.Event{event}
		s.keepInput(tx, old, job)
		if job == nil {
			return s.remove(ctx, tx, name)
		}
		if event.Detail, err = s.set(ctx, from, tx, job); change.SameData {
			event.Detail += ", vouched for as the same data"
		}
		return err
	})
}

// set returns what the audit trail says of the job. The trail holds no paths, so a sum stands for the rest.
func (s *service) set(ctx context.Context, from *vault.Identity, tx *records.Tx, job *api.Job) (detail string, _ error) {
	value, err := job.MarshalVT()
	if err != nil {
		return "", err
	}
	detail = fmt.Sprintf("%q: sources %.200s, window %q, keep %q, lock %q, sum %.8x",
		job.Name, fmt.Sprintf("%q", job.Sources), jobfile.ScheduleOf(job), job.Keep, job.Lock, sha256.Sum256(value))
	if s.atLineLevel() {
		date, _, err := s.Clock.OwnClocks(ctx)
		if err != nil {
			return "", vault.NoEffect(err)
		}
		job = job.CloneVT()
		job.Periods = jobfile.Periods(jobIn(tx.Get(record.Job, []byte(job.Name))), job, date)
		if job.Lock != "" {
			job.Officer = from.Name
		}
		if value, err = job.MarshalVT(); err != nil {
			return "", err
		}
	}
	tx.Put(record.Job, []byte(job.Name), value)
	return detail, nil
}

// check refuses a job that is wrong whoever sets it.
func (s *service) check(tx *records.Tx, job *api.Job) error {
	terms, err := jobfile.Check(job)
	if err == nil && job.Lock != "" {
		err = s.CheckLock(&vault.Identity{Roles: vault.RoleSource}, terms.Lock.API())
	}
	switch {
	case err != nil:
		return vault.Rekind(vault.Invalid, err)
	case !s.atLineLevel() && (job.NeedsNewAgent() || job.NoPark || job.TrustSyncs):
		return vault.Errorf(vault.Unavailable, `"every", "days", "trust-syncs" and "park: false" need "lockvault upgrade finish": until then a job parks only if it says so`)
	case !tx.Get(record.Job, []byte(job.Name)).Exists() && len(jobsIn(tx.List(record.Job))) >= api.MaxJobs:
		return vault.Errorf(vault.Failed, "there are already %d jobs, which is the limit: use patterns", api.MaxJobs)
	}
	return nil
}
