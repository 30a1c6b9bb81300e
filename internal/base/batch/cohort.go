package batch

import (
	"context"
	"slices"
	"sync"
	"time"
)

// cohortPatience is how long members wait at a step for others, which may have taken another path.
const cohortPatience = 10 * time.Millisecond

// Cohort is callers that take the same steps. At each Batcher they wait for each other, and so share one batch.
// Otherwise the first would start a batch by itself, and a dozen steps later each would be alone.
type Cohort struct {
	mu      sync.Mutex
	members int
	steps   []*step
}

// step is the members that are waiting for the others at one Batcher.
type step struct {
	batcher  any
	requests any // a *stepRequests of its types
	count    int
	patience *time.Timer
	queue    func()
}

type stepRequests[In, Out any] struct {
	ins     []In
	weights []int
	tickets []Ticket[In, Out]
	queued  chan struct{}
}

type cohortKey struct{}

// NewCohort returns one of so many members.
func NewCohort(members int) *Cohort { return &Cohort{members: members} }

// Join returns the context for one member's calls of Do. The member must call leave after its last.
func (c *Cohort) Join(ctx context.Context) (_ context.Context, leave func()) {
	return context.WithValue(ctx, cohortKey{}, c), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.members--
		c.release(c.isComplete)
	}
}

func (c *Cohort) isComplete(s *step) bool { return s.count >= c.members }

// release queues the requests of some steps. The caller holds mu.
func (c *Cohort) release(due func(*step) bool) {
	c.steps = slices.DeleteFunc(c.steps, func(s *step) bool {
		if !due(s) {
			return false
		}
		s.patience.Stop()
		s.queue()
		return true
	})
}

// addFor is Add, once the rest of the caller's cohort has come too.
func (b *Batcher[In, Out]) addFor(ctx context.Context, in In, weight int) Ticket[In, Out] {
	c, isMember := ctx.Value(cohortKey{}).(*Cohort)
	if !isMember {
		return b.Add(in, weight)
	}
	c.mu.Lock()
	s := b.stepOf(c)
	requests, place := s.requests.(*stepRequests[In, Out]), s.count
	requests.ins, requests.weights, s.count = append(requests.ins, in), append(requests.weights, weight), s.count+1
	c.release(c.isComplete)
	c.mu.Unlock()
	<-requests.queued
	return requests.tickets[place]
}

// stepOf returns the step that is open at b. The caller holds the cohort's lock.
func (b *Batcher[In, Out]) stepOf(c *Cohort) *step {
	if at := slices.IndexFunc(c.steps, func(s *step) bool { return s.batcher == any(b) }); at >= 0 {
		return c.steps[at]
	}
	requests := &stepRequests[In, Out]{queued: make(chan struct{})}
	s := &step{batcher: b, requests: requests, queue: func() {
		requests.tickets = b.addEach(requests.ins, func(i int) int { return requests.weights[i] })
		close(requests.queued)
	}}
	s.patience = time.AfterFunc(cohortPatience, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.release(func(other *step) bool { return other == s })
	})
	c.steps = append(c.steps, s)
	return s
}
