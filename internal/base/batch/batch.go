// Package batch joins concurrent requests into one, for group commit.
//
// A batch starts as soon as its limits allow, and holds whatever queued up meanwhile.
// So a lone request does not wait, and a crowd shares the cost.
package batch

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/stack"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// Limits bounds a Batcher. Weights are in whatever unit the caller gives to Do.
type Limits struct {
	InFlight    int // batches that run at once
	BatchWeight int // a batch takes no further request past this
	QueueWeight int // requests past this are refused as Busy
	// FullBeside says that only a full batch starts beside another. Any other waits until none is running.
	FullBeside bool
	// Gap is the least time between the starts of two batches in a crowd, which would otherwise crumble into many small
	// ones. It holds up no batch that is full. There is a crowd if crowdSize requests have met others within crowdSpan.
	Gap time.Duration
	// Linger is the least time between the starts of two batches that run at once, crowd or not. Requests that one event
	// has woken then share two batches, where each might have started its own.
	Linger time.Duration
}

const (
	crowdSize = 64
	crowdSpan = 250 * time.Millisecond
)

// Batcher runs requests in batches. It has no goroutine while idle.
type Batcher[In, Out any] struct {
	limits Limits
	run    func([]In) ([]Out, error)
	gather func(full func() bool)

	mu      sync.Mutex
	queue   []*group[In, Out]
	leaving *group[In, Out] // has a slot, but still takes requests
	queued  int             // weight in queue
	running int

	// These serve Gap.
	arrivals     int // since counted
	counted      time.Time
	crowdedUntil time.Time
	lastStart    time.Time
	resting      bool // a timer will call start
}

type group[In, Out any] struct {
	ins    []In
	weight int
	outs   []Out
	err    error
	done   chan struct{}
}

// New returns a Batcher. run answers every request, in order, or fails them all.
// It must bound its own time, since no single caller's context can cancel it.
func New[In, Out any](limits Limits, run func([]In) ([]Out, error)) *Batcher[In, Out] {
	return &Batcher[In, Out]{limits: limits, run: run}
}

// NewGathering is New for batches that wait for company. Each takes further requests until gather returns, which it
// should do soon after full reports true.
func NewGathering[In, Out any](limits Limits, gather func(full func() bool), run func([]In) ([]Out, error)) *Batcher[In, Out] {
	return &Batcher[In, Out]{limits: limits, run: run, gather: gather}
}

// Ticket is a queued request's claim on its answer.
type Ticket[In, Out any] struct {
	group *group[In, Out]
	at    int
	err   error
}

// Do queues a request and waits for its answer. A member of a Cohort first waits for the others.
func (b *Batcher[In, Out]) Do(ctx context.Context, in In, weight int) (Out, error) {
	return b.addFor(ctx, in, weight).Wait(ctx)
}

// Add queues a request without waiting, so that one goroutine can use several
// Batchers at once. The Batcher keeps in until the batch has run.
func (b *Batcher[In, Out]) Add(in In, weight int) Ticket[In, Out] {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.start()
	return b.enqueue(in, weight)
}

// AddAll is Add for several requests, which share as few batches as their weights allow.
func (b *Batcher[In, Out]) AddAll(ins []In, weigh func(In) int) []Ticket[In, Out] {
	return b.addEach(ins, func(i int) int { return weigh(ins[i]) })
}

func (b *Batcher[In, Out]) addEach(ins []In, weightOf func(i int) int) []Ticket[In, Out] {
	tickets := make([]Ticket[In, Out], len(ins))
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, in := range ins {
		tickets[i] = b.enqueue(in, weightOf(i))
	}
	b.start()
	return tickets
}

// SetBatchWeight changes that limit for the requests that come from now on.
func (b *Batcher[In, Out]) SetBatchWeight(weight int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limits.BatchWeight = weight
}

// enqueue starts nothing. The caller holds mu.
func (b *Batcher[In, Out]) enqueue(in In, weight int) Ticket[In, Out] {
	if b.queued > 0 && b.queued+weight > b.limits.QueueWeight {
		return Ticket[In, Out]{err: vault.Errorf(vault.Busy, "the node is overloaded")}
	}
	b.countArrival()
	if g := b.leaving; g != nil && len(b.queue) == 0 && g.weight+weight <= b.limits.BatchWeight {
		g.ins, g.weight = append(g.ins, in), g.weight+weight
		return Ticket[In, Out]{group: g, at: len(g.ins) - 1}
	}
	if n := len(b.queue); n == 0 || b.queue[n-1].weight+weight > b.limits.BatchWeight {
		b.queue = append(b.queue, &group[In, Out]{done: make(chan struct{})})
	}
	g := b.queue[len(b.queue)-1]
	g.ins = append(g.ins, in)
	g.weight += weight
	b.queued += weight
	return Ticket[In, Out]{group: g, at: len(g.ins) - 1}
}

// Refusal says why the request was not queued, if it was not.
func (t Ticket[In, Out]) Refusal() error { return t.err }

// Wait returns the request's answer. If ctx ends first, the request may still run.
func (t Ticket[In, Out]) Wait(ctx context.Context) (out Out, err error) {
	if t.err != nil {
		return out, t.err
	}
	select {
	case <-ctx.Done():
	case <-t.group.done:
	}
	select {
	case <-t.group.done: // an answer that is there counts, even if ctx has ended too
	default:
		return out, vault.Errorf(vault.Unknown, "gave up waiting: %w", context.Cause(ctx))
	}
	if t.group.err != nil {
		return out, t.group.err
	}
	pace.Advance(ctx)
	return t.group.outs[t.at], nil
}

// start launches what the limits allow. The caller holds mu.
func (b *Batcher[In, Out]) start() {
	for len(b.queue) > 0 && b.running < b.limits.InFlight {
		g := b.queue[0]
		full := len(b.queue) > 1 || g.weight >= b.limits.BatchWeight
		if b.limits.FullBeside && b.running > 0 && !full {
			return
		}
		now := time.Now()
		if left := b.limits.Gap - now.Sub(b.lastStart); left > 0 && !full && now.Before(b.crowdedUntil) {
			b.startAfter(left)
			return
		}
		if left := b.limits.Linger - now.Sub(b.lastStart); left > 0 && !full && b.running > 0 {
			b.startAfter(left)
			return
		}
		b.lastStart = now
		b.queue[0] = nil
		b.queue = b.queue[1:]
		b.queued -= g.weight
		b.running++
		b.leaving = g
		go b.finish(g)
	}
}

// countArrival counts only the requests that meet others, so that one caller is no crowd however fast it goes.
func (b *Batcher[In, Out]) countArrival() {
	if b.running == 0 && len(b.queue) == 0 {
		return
	}
	b.arrivals++
	if b.arrivals < crowdSize {
		return
	}
	now := time.Now()
	if now.Sub(b.counted) < crowdSpan {
		b.crowdedUntil = now.Add(crowdSpan)
	}
	b.arrivals, b.counted = 0, now
}

func (b *Batcher[In, Out]) startAfter(wait time.Duration) {
	if b.resting {
		return
	}
	b.resting = true
	time.AfterFunc(wait, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.resting = false
		b.start()
	})
}

func (b *Batcher[In, Out]) finish(g *group[In, Out]) {
	stack.Grow()
	if b.gather != nil {
		b.gather(func() bool {
			b.mu.Lock()
			defer b.mu.Unlock()
			return b.leaving != g || len(b.queue) > 0 || g.weight >= b.limits.BatchWeight
		})
	}
	b.mu.Lock()
	if b.leaving == g {
		b.leaving = nil
	}
	b.mu.Unlock()
	defer b.release(g)
	g.err = errCutShort // run may end its goroutine, as a read of a store that has closed does
	g.outs, g.err = b.run(g.ins)
	if g.err == nil && len(g.outs) != len(g.ins) {
		g.err = vault.Errorf(vault.Unknown, "%d answers came back for %d requests", len(g.outs), len(g.ins))
	}
}

var errCutShort = vault.Errorf(vault.Unknown, "the node stopped during the request")

// release answers a group's requests, and frees its slot.
func (b *Batcher[In, Out]) release(g *group[In, Out]) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.running--
	close(g.done)
	b.start()
}
