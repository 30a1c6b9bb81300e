// Package jobs keeps the jobs, tells each machine's agent its own, and remembers what the agents say.
//
// Jobs and requests for a run are two-site records. An agent's word goes to one node of cell 0, and the others copy it
// from there. Each keeps it in a file too. The agent repeats all of it at each call.
package jobs

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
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
}

type service struct {
	Config
	orders orders
	roster roster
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
	return func(ctx context.Context) {
		var copying sync.WaitGroup
		if s.Peers.Self().Cell == 0 {
			copying.Go(func() { s.copyRosters(ctx) })
		}
		s.keepRoster(ctx)
		copying.Wait()
	}
}

// jobsIn decodes records. Of several values, a job counts before a removal.
func jobsIn(all iter.Seq[*record.Record]) (jobs []*api.Job) {
	for r := range all {
		if r.Exists() {
			values, job := r.Values(), new(api.Job)
			_ = job.UnmarshalVT(values[len(values)-1]) // only set writes them
			jobs = append(jobs, job)
		}
	}
	return jobs
}

func jobsOf(source string, all []*api.Job) []*api.Job {
	return slices.DeleteFunc(slices.Clone(all), func(j *api.Job) bool { return !policy.Matches(j.Sources, source) })
}

func (s *service) list(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.JobList, error) {
	list := new(api.JobList)
	err := s.Store.Read(ctx, func(state rsm.Reader) error {
		list.Jobs = jobsIn(records.List(state, record.Job, nil))
		return nil
	})
	return list, err
}

func (s *service) change(ctx context.Context, from *vault.Identity, change *api.JobChange) (*api.Empty, error) {
	request, err := requests.For(from, change)
	if err != nil {
		return nil, err
	}
	return new(api.Empty), s.Store.Change(ctx, request, func(tx *records.Tx) (err error) {
		event := &catalog.Event{Action: "job", By: from.Name}
		request.Events = []*catalog.Event{event}
		switch {
		case change.Set != nil:
			if err = s.allow(ctx, from, request, tx, change.Set); err == nil {
				event.Detail, err = set(tx, change.Set)
			}
		case change.Remove != "":
			event.Detail, err = fmt.Sprintf("%q: removed", change.Remove), remove(tx, change.Remove)
		default:
			event.Source, event.Detail, err = change.Run, "asked to run now", askToRun(tx, change.Run, change.Ticket)
		}
		return err
	})
}

// allow judges a job that is to be set. Its keep overrides any policy, so a new one needs a second person as a policy would (R29).
func (s *service) allow(ctx context.Context, from *vault.Identity, request *requests.Request, tx *records.Tx, job *api.Job) error {
	terms, err := jobfile.Check(job)
	if err == nil && job.Lock != "" {
		err = s.CheckLock(&vault.Identity{Roles: vault.RoleSource}, terms.Lock.API())
	}
	if err != nil {
		return vault.Rekind(vault.Invalid, err)
	}
	all := jobsIn(tx.List(record.Job))
	at := slices.IndexFunc(all, func(old *api.Job) bool { return old.Name == job.Name })
	switch {
	case at < 0 && len(all) >= api.MaxJobs:
		return vault.Errorf(vault.Failed, "there are already %d jobs, which is the limit: use patterns", api.MaxJobs)
	case job.Keep == "", at >= 0 && describeKeep(all[at]) == describeKeep(job):
		return nil
	}
	return s.Guard.Check(ctx, &api.GuardedAct{
		By: api.CallerOf(from), FromOfficers: 2, Ticket: request.Ticket, Digest: request.Digest,
		Text: describeKeep(job),
	})
}

// describeKeep is what an officer approves. It names all that the job saves, or a short keep for scratch files would serve for any.
func describeKeep(job *api.Job) string {
	saved := fmt.Sprintf("the paths %q", job.Paths)
	switch {
	case job.Image != "":
		saved = fmt.Sprintf("the disk %q", job.Image)
	case job.Command != "":
		saved = fmt.Sprintf("the output of %q", job.Command)
	}
	if len(job.Exclude) > 0 {
		saved += fmt.Sprintf(" without %q", job.Exclude)
	}
	if job.ExcludeCaches {
		saved += " without caches"
	}
	if job.Lock != "" {
		saved += " locked for " + job.Lock
	}
	if job.OneFileSystem {
		saved += " within one file system"
	}
	return fmt.Sprintf("have the job %q keep new backups of %q for %s, whatever their policies say\n%s", job.Name, job.Sources, job.Keep, saved)
}

// set returns what the audit trail says of the job. The trail holds no paths, so a sum stands for the rest.
func set(tx *records.Tx, job *api.Job) (detail string, _ error) {
	value, err := job.MarshalVT()
	tx.Put(record.Job, []byte(job.Name), value)
	return fmt.Sprintf("%q: sources %.200s, window %q, keep %q, lock %q, sum %.8x",
		job.Name, fmt.Sprintf("%q", job.Sources), job.Window, job.Keep, job.Lock, sha256.Sum256(value)), err
}

func remove(tx *records.Tx, name string) error {
	if !tx.Get(record.Job, []byte(name)).Exists() {
		return vault.Errorf(vault.NotFound, "there is no job %.64q", name)
	}
	tx.Put(record.Job, []byte(name), nil)
	return nil
}

func askToRun(tx *records.Tx, source string, ticket *api.Ticket) error {
	if err := catalog.CheckName("source", source); err != nil {
		return err
	}
	if strings.HasSuffix(source, "*") {
		return vault.Errorf(vault.Invalid, "a run is for one source, and %q is a pattern", source)
	}
	if len(jobsOf(source, jobsIn(tx.List(record.Job)))) == 0 {
		return vault.Errorf(vault.NotFound, "no job covers source %q", source)
	}
	tx.Put(record.JobRun, []byte(source), ticket.GetRequest())
	return nil
}
