// Package agent runs the jobs of one machine. It only calls out, and runs no program that the machine does not already have.
//
// Each job is idle, owed or running. A window's opening makes it owed from this machine's place in that window, and
// "job run" at once. It stays owed, through sleep, restarts and failures, until a run has saved a backup. Jobs run one at a time.
// For example, a laptop's place in 22:00-06:00 is 23:40. It sleeps until 08:00, starts at 08:07, fails, and saves at 08:12.
package agent

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

const (
	// longestSleep is how often the clock is read. No timer counts the time that a machine sleeps.
	longestSleep = 5 * time.Second
	// unansweredPause follows a call that the cluster did not answer.
	unansweredPause = time.Minute
	// renewalPause follows a renewal that failed. Each try may add to the audit trail.
	renewalPause = time.Hour
	keptRequests = 8
)

// Config is what an agent needs.
type Config struct {
	Source string
	// Connect makes a client for one call or backup, so that an idle agent holds no connection.
	Connect func() (*client.Client, error)
	// ConfigFile, if set, is the one that Connect reads. The agent keeps its credential and its list of nodes current.
	ConfigFile string
	// StateDir keeps the jobs and how they stand. CommandDir has the programs that a job may name.
	StateDir, CommandDir string
	// CoveredFile, if set, exists while jobs save paths of this machine, and all of TimerPaths.
	CoveredFile string
	TimerPaths  []string
	// TrustRestarts is as in client.BackupOptions.
	TrustRestarts bool
	Logger        *slog.Logger
}

type agent struct {
	Config
	ordered, ran  pace.Bell
	renewalFailed time.Time // only checkIn uses it

	mu sync.Mutex // guards the rest
	*state
	// known has every task since the start by its job's name, those of removed jobs too.
	known map[string]*task
}

// Run runs the machine's jobs until ctx ends.
func Run(ctx context.Context, config Config) error {
	a := &agent{Config: config, ordered: pace.NewBell(), ran: pace.NewBell(), known: map[string]*task{}}
	unlock, err := a.open()
	if err != nil {
		return err
	}
	defer unlock()
	var calling sync.WaitGroup
	calling.Go(func() {
		for pause := time.Duration(0); pace.Await(ctx, a.ran, pause); {
			pause = a.checkIn(ctx)
			pause -= rand.N(pause / 4) // so that machines which started together drift apart
			a.mu.Lock()
			a.tellTimer() // a run may be stuck
			a.mu.Unlock()
		}
	})
	for ctx.Err() == nil {
		if t := a.nextDue(); t != nil {
			a.run(ctx, t)
		} else {
			pace.Await(ctx, a.ordered, longestSleep)
		}
	}
	calling.Wait()
	return nil
}

// wallClock has no monotonic reading, which would stand still while the machine sleeps.
func wallClock() time.Time { return time.Now().Round(0).In(machineZone()) }

func (a *agent) nextDue() (due *task) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := wallClock()
	for _, t := range a.Tasks {
		terms, _ := jobfile.Check(t.Job) // a job that fails this fails its run, and is reported
		t.plan(terms.Schedule.Window, placeOf(a.Source), now)
		if t.isDue(now) && (due == nil || t.notBefore.Before(due.notBefore)) {
			due = t
		}
	}
	return due
}

// checkIn returns how long to pause before the next.
func (a *agent) checkIn(ctx context.Context) time.Duration {
	c, err := a.Connect()
	var orders *api.Orders
	if err == nil {
		defer c.Close()
		orders, err = c.CheckIn(ctx, a.report())
	}
	if err != nil {
		if ctx.Err() == nil {
			a.Logger.Warn("cannot ask the cluster, so the last jobs stand", "error", err)
		}
		return unansweredPause
	}
	a.obey(orders)
	a.renew(ctx, c)
	return min(max(time.Duration(orders.Pause), time.Second), api.LongestAgentPause)
}

func (a *agent) renew(ctx context.Context, c *client.Client) {
	if a.ConfigFile == "" || time.Since(a.renewalFailed) < renewalPause {
		return
	}
	if _, err := c.RenewIfDue(ctx, a.ConfigFile); err != nil && ctx.Err() == nil {
		a.renewalFailed = time.Now()
		a.Logger.Warn("the config is due for renewal, which failed", "error", err)
	}
}

func (a *agent) report() *api.Machine {
	a.mu.Lock()
	defer a.mu.Unlock()
	m := &api.Machine{Source: a.Source, Release: vault.Release}
	for _, t := range a.Tasks {
		m.Jobs = append(m.Jobs, t.Last.CloneVT())
	}
	return m
}

// obey takes orders, which may be a moment older than the last if they come from another node.
// So no request counts twice, and a job that goes and comes back stands as it did.
func (a *agent) obey(orders *api.Orders) {
	a.mu.Lock()
	defer a.mu.Unlock()
	taken := slices.ContainsFunc(a.Requests, func(request []byte) bool { return bytes.Equal(request, orders.Run) })
	// A request waits for the run under way, which may have begun too soon for whoever asks.
	asked := len(orders.Run) > 0 && !taken && !slices.ContainsFunc(a.Tasks, func(t *task) bool { return t.Last.Running })
	if !asked && slices.EqualFunc(a.Tasks, orders.Jobs, func(t *task, job *api.Job) bool { return proto.Equal(t.Job, job) }) {
		return
	}
	for _, t := range a.Tasks {
		a.known[t.Job.Name] = t
	}
	tasks := make([]*task, len(orders.Jobs))
	for i, job := range orders.Jobs {
		t := a.taskOf(job)
		if !proto.Equal(t.Job, job) {
			t.Saved = nil
		}
		if asked || !proto.Equal(t.Job, job) { // a mended job need not wait out its failures
			t.Job, t.Asked, t.Failures, t.notBefore = job, t.Asked || asked || t.Failures > 0, 0, time.Time{}
		}
		tasks[i] = t
	}
	if a.Tasks = tasks; asked {
		a.Requests = append(a.Requests[max(len(a.Requests)+1-keptRequests, 0):], orders.Run)
	}
	a.Logger.Info("took new orders", "jobs", len(tasks), "run_now", asked)
	a.save()
	a.ordered.Ring()
}

func (a *agent) taskOf(job *api.Job) *task {
	if t := a.known[job.Name]; t != nil {
		return t
	}
	terms, _ := jobfile.Check(job)
	return newTask(job, terms.Schedule.Window, wallClock())
}
