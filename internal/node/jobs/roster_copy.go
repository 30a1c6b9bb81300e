package jobs

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// An agent that has stopped must be reported even if the node that it called is lost. So each node of cell 0 asks the others,
// at both sites, what their callers have said since it last asked. At its start, and now and then, it takes all that they know.
const (
	copyEvery    = 5 * time.Second
	copyAllEvery = time.Hour
	copyPatience = 5 * time.Second // for one page
)

// copier copies from one node. Its times are those at which its last successful copy began, and its last whole one.
type copier struct{ last, lastWhole time.Time }

func (s *service) copyRosters(ctx context.Context) {
	copiers := map[vault.NodeID]*copier{}
	for pace.Sleep(ctx, copyEvery) {
		compared := s.Compared()
		if s.Peers.Map().Level() < vault.GuardLevel || !s.hasJobs() {
			s.hasCopied.Store(compared)
			continue
		}
		var all sync.WaitGroup
		for _, n := range s.keepers() {
			id := n.NodeID()
			if copiers[id] == nil {
				copiers[id] = new(copier)
			}
			if c := copiers[id]; id != s.Peers.Self().NodeID() {
				all.Go(func() { s.copyRoster(ctx, id, c) })
			}
		}
		all.Wait()
		s.hasCopied.Store(compared)
	}
}

func (s *service) hasJobs() (has bool) {
	s.Log.View(func(state rsm.Reader) {
		for range records.List(state, record.Job, nil) {
			has = true
			break
		}
	})
	return has
}

func (s *service) copyRoster(ctx context.Context, from vault.NodeID, c *copier) {
	began, whole := time.Now(), time.Since(c.lastWhole) > copyAllEvery
	request := &api.MachinesRequest{Sources: vault.AnySource}
	for more := true; more; {
		asked := time.Now()
		if !whole {
			request.HeardWithin = int64(asked.Sub(c.last) + copyPatience) // the request may take that long to arrive
		}
		patient, cancel := context.WithDeadline(ctx, asked.Add(copyPatience))
		page, err := rosterCall.Call(patient, s.Peers.Node(from), request)
		cancel()
		if err != nil {
			return // the next copy reaches as far back
		}
		for _, m := range page.Machines {
			s.roster.takeCopy(m, asked)
			request.After = m.Source
		}
		more = page.More
	}
	if c.last = began; whole {
		c.lastWhole = began
	}
}

// catchUpCall has a node copy the caller's report of the sources that it names, at once. Level 4.
var catchUpCall = wire.NewMethod[api.MachinesRequest, api.Empty]("jobs.catch-up", vault.RoleNode, wire.AnyMember)

// catchUpOn takes the latest report of a machine that any node has.
func (s *service) catchUpOn(ctx context.Context, source string) {
	asked := time.Now()
	for _, m := range s.gather(ctx, &api.MachinesRequest{Sources: source}).Machines {
		s.roster.takeCopy(m, asked)
	}
}

// spread returns once the nodes that answer have this one's report of a machine. The others copy it later.
func (s *service) spread(ctx context.Context, source string) {
	s.askKeepers(ctx, func(ctx context.Context, node wire.Caller) {
		_, _ = catchUpCall.Call(ctx, node, &api.MachinesRequest{Sources: source})
	})
}

func (s *service) serveCatchUp(ctx context.Context, from *vault.Identity, request *api.MachinesRequest) (*api.Empty, error) {
	asked := time.Now()
	page, err := rosterCall.Call(ctx, s.Peers.Node(from.Node), request)
	for _, m := range page.GetMachines() {
		s.roster.takeCopy(m, asked)
	}
	return new(api.Empty), err
}

// takeCopy dates another node's word from when it was asked for, so that copying never makes it seem fresher.
func (r *roster) takeCopy(sent *api.Machine, asked time.Time) {
	m := sent.CloneVT()
	for _, job := range m.Jobs {
		job.Error = "" // it may name files, and would never leave the nodes' memory
	}
	at := asked.Add(-time.Duration(m.SilentFor))
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(at) < forgetAfter || r.bySource.Len() < maxMachines/2 { // what makeRoom has dropped must not fill it again
		r.keep(heard{machine: m, at: at})
	}
}
