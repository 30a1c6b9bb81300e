// Package agent runs the jobs of one machine. It only calls out, and runs no program that the machine does not already have.
//
// Each job is idle, owed or running. A window's opening makes it owed from this machine's place in that window, and
// "job run" at once. It stays owed, through sleep, restarts and failures, until a run has saved a backup. Jobs take turns, one at a time.
// For example, a laptop's place in 22:00-06:00 is 23:40. It sleeps until 08:00, starts at 08:07, fails, and saves at 08:12.
package agent

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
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
	// TrustRestarts is as in client.BackupOptions.
	TrustRestarts bool
	Logger        *slog.Logger
	// CommandLog gets what a job's command prints on its standard error.
	CommandLog io.Writer
	// WatchHangUps, if set, returns a check that fails once the process has had a hang-up.
	// The agent outlives one, but it may have cut a dump short (R17).
	WatchHangUps func() (check func() error, stop func())
}

type agent struct {
	Config
	// ordered wakes the loop that runs jobs, and news the one that calls the cluster.
	ordered, news pace.Bell
	renewalFailed time.Time // only checkIn uses it
	commandLog    *os.File

	mu sync.Mutex // guards the rest
	*state
	// known has every task since the start by its job's name, those of removed jobs too.
	known map[string]*task
	// level is the cluster's, as it last said. Nodes of 0.7.0 refuse a report with a later field.
	level vault.Level
}

// Run runs the machine's jobs until ctx ends.
func Run(ctx context.Context, config Config) error {
	a := &agent{Config: config, ordered: pace.NewBell(), news: pace.NewBell(), known: map[string]*task{}}
	unlock, err := a.open()
	if err != nil {
		return err
	}
	defer unlock()
	closeLog, err := a.openCommandLog()
	if err != nil {
		return err
	}
	defer closeLog()
	var calling sync.WaitGroup
	calling.Go(func() {
		for pause := time.Duration(0); pace.Await(ctx, a.news, pause); {
			pause = a.checkIn(ctx)
			pause -= rand.N(pause / 4) // so that machines which started together drift apart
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

func (a *agent) nextDue() *task {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := wallClock()
	for _, t := range a.Tasks {
		t.plan(placeOf(a.Source), now)
	}
	return nextOf(a.Tasks, now)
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
	if a.level >= vault.LineLevel {
		_, offset := wallClock().Zone()
		m.UtcOffset, m.StateId = new(int32(offset)), a.ID
	}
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
	// A call without the state's ID may have passed for an earlier agent's. So a request is taken only from the next call, which has it.
	mustCallAgain := a.level < vault.LineLevel && vault.Level(orders.FormatLevel) >= vault.LineLevel
	if a.level = vault.Level(orders.FormatLevel); mustCallAgain {
		a.news.Ring()
	}
	changed := !orders.KeepJobs && a.takeJobs(orders)
	spent := a.takeRequest(orders.Spent)
	asked := !mustCallAgain && a.takeRequest(orders.Run)
	if !changed && !spent && !asked {
		return
	}
	if asked {
		for _, t := range a.Tasks {
			t.ask()
		}
	}
	a.Logger.Info("took new orders", "jobs", len(a.Tasks), "run_now", asked)
	a.save()
	a.ordered.Ring()
	a.news.Ring() // the nodes give a request only to an agent that names its jobs
}

// takeJobs reports whether they have changed.
func (a *agent) takeJobs(orders *api.Orders) bool {
	if slices.EqualFunc(a.Tasks, orders.Jobs, func(t *task, job *api.Job) bool { return proto.Equal(t.Job, job) }) {
		return false
	}
	for _, t := range a.Tasks {
		a.known[t.Job.Name] = t
	}
	now := wallClock()
	a.Tasks = make([]*task, len(orders.Jobs))
	for i, job := range orders.Jobs {
		t := a.known[job.Name]
		if t == nil {
			t = newTask(job, now)
			if at := slices.IndexFunc(orders.Forgotten, func(last *api.JobState) bool { return last.Job == job.Name }); at >= 0 {
				t.recall(orders.Forgotten[at])
			}
		} else if !proto.Equal(t.Job, job) {
			t.change(job, now)
		}
		a.Tasks[i] = t
	}
	return true
}

// takeRequest remembers the ID of a request for a run, and reports whether it is new.
func (a *agent) takeRequest(id []byte) bool {
	if len(id) == 0 || slices.ContainsFunc(a.Requests, func(taken []byte) bool { return bytes.Equal(taken, id) }) {
		return false
	}
	a.Requests = append(a.Requests[max(len(a.Requests)+1-keptRequests, 0):], id)
	return true
}
