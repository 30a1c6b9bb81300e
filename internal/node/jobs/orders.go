package jobs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// ordersLast is how long a node answers agents from what it has read, so that a fleet costs its log one read a second.
const ordersLast = time.Second

// orders is a node's copy of the records.
type orders struct {
	mu      sync.Mutex
	read    time.Time
	current *standingOrders
}

// standingOrders never change once they are made.
type standingOrders struct {
	digest uint64
	level  vault.Level
	jobs   []*api.Job
	runs   runs
	// undated are the IDs of the requests below level 4, by source. They end with that level.
	undated map[string][]byte
}

func (s *service) checkIn(ctx context.Context, from *vault.Identity, said *api.Machine) (*api.Orders, error) {
	if err := checkMachine(said); err != nil {
		return nil, err
	}
	if !from.Owns(said.Source) {
		return nil, vault.Errorf(vault.Denied, "this credential may not act for source %q", said.Source)
	}
	compared := s.Compared()
	standing, err := s.standingOrders(ctx)
	if err != nil {
		return nil, err
	}
	c := call{said: said, level: standing.level, run: s.standingRun(from, standing.runs.newestFor(said.Source))}
	for _, job := range standing.jobs {
		if policy.Matches(job.Sources, said.Source) {
			c.jobs = append(c.jobs, job)
		}
	}
	// An agent of 0.7.0 does not remember which requests are spent, and a node that has just started may not know yet.
	mayBeSpent := api.IsOldAgent(said.Release) && !s.hasCopied.Load()
	// An agent may call another node each time, sooner than the nodes copy each other. That matters only if it has lost its state.
	isFresh := len(said.Jobs) == 0 || c.run != nil && hasLostState(s.roster.lastOf(said.Source), said)
	isFresh = isFresh && c.level >= vault.LineLevel && slices.ContainsFunc(c.jobs, c.canRun)
	if isFresh {
		s.catchUpOn(ctx, said.Source)
	}
	reply := s.roster.answer(c)
	if mayBeSpent {
		reply.Run = nil
	}
	if isFresh && s.roster.lastOf(said.Source).GetDelivery().GetSpent() > 0 {
		s.spread(ctx, said.Source)
	}
	switch {
	case !compared:
		reply.Jobs, reply.KeepJobs = nil, true
	case c.level < vault.LineLevel:
		reply.Run = standing.undated[said.Source]
	}
	return reply, nil
}

func (s *service) standingOrders(ctx context.Context) (*standingOrders, error) {
	o := &s.orders
	o.mu.Lock()
	asked, fresh, current := time.Now(), time.Since(o.read) < ordersLast, o.current
	o.mu.Unlock()
	if fresh {
		return current, nil
	}
	err := s.Store.Read(ctx, func(state rsm.Reader) error {
		o.mu.Lock()
		defer o.mu.Unlock()
		if !asked.Before(o.read) {
			o.read, o.current = asked, s.load(state, o.current)
		}
		current = o.current
		return nil
	})
	return current, err
}

// load returns last, which may be nil, if nothing has changed.
func (s *service) load(state rsm.Reader, last *standingOrders) *standingOrders {
	isOfJobs := func(k record.Kind) bool { return k == record.Job || k == record.JobRun || k == record.RunRequest }
	next := &standingOrders{digest: records.VectorOf(state).Only(isOfJobs).Digest(), level: s.Peers.Map().Level()}
	if last != nil && last.digest == next.digest && last.level == next.level {
		return last
	}
	next.jobs = s.jobsInForce(state)
	for _, job := range next.jobs {
		job.NoPark, job.Periods, job.Officer = false, nil, "" // agents need none, and one of 0.7.0 would see a change at each start
	}
	if next.level >= vault.LineLevel {
		next.runs = runsIn(state)
		return next
	}
	next.undated = map[string][]byte{}
	for r := range records.List(state, record.JobRun, nil) {
		next.undated[string(r.Key)] = slices.Concat(r.Values()...)
	}
	return next
}
