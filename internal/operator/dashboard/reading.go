package dashboard

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// retryAfter spaces the attempts at a reading that fails.
	retryAfter = 10 * time.Second
	// A reading takes a hundredth of the cluster's time at most, or a tenth if it would then be older than slowLife.
	restFactor, slowRestFactor = 100, 10
	slowLife                   = 5 * time.Minute
	readingLife                = 10 * time.Second
	takePatience               = 30 * time.Minute
)

// reading is a value that is taken again, once at a time, when it is wanted and too old.
type reading[T any] struct {
	ctx  context.Context
	take func(context.Context) (*T, error)
	// oldest, if set, is how long a slow reading may rest.
	oldest time.Duration

	mu      sync.Mutex // guards the rest
	value   *T
	failure error
	taken   time.Time
	due     time.Time
	ended   time.Time     // the last attempt
	soonest time.Time     // to which hurry may bring due forward
	taking  chan struct{} // closed when the attempt under way ends; nil if there is none
}

// view is a reading as a page shows it.
type view[T any] struct {
	Value   *T            // nil if there is none yet
	Failure error         // of the last attempt
	Busy    bool          // a newer one is being taken
	Age     time.Duration // of Value
}

// freshen starts an attempt if one is due.
func (r *reading[T]) freshen() (taking <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taking == nil && !time.Now().Before(r.due) {
		r.taking = make(chan struct{})
		go r.attempt()
	}
	return r.taking
}

// hurry has a value that is known to be out of date taken again as soon as the cluster can afford it.
func (r *reading[T]) hurry() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.due = r.soonest
}

// retry has a value taken again as if its attempt had failed. One that waited for a silent site was slow without
// costing the cluster much, and so has earned no long rest.
func (r *reading[T]) retry() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if again := r.ended.Add(retryAfter); again.Before(r.soonest) {
		r.soonest = again
	}
	r.due = r.soonest
}

func (r *reading[T]) attempt() {
	ctx, cancel := context.WithTimeout(r.ctx, takePatience)
	defer cancel()
	began := time.Now()
	value, err := r.take(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	rest, leastRest := retryAfter, retryAfter
	if err == nil {
		took := time.Since(began)
		r.value, r.taken, rest = value, began, max(readingLife, min(restFactor*took, slowLife), slowRestFactor*took)
		rest, leastRest = min(rest, cmp.Or(r.oldest, rest)), slowRestFactor*took
	} else if errors.Is(err, vault.Denied) {
		r.value = nil // a revoked credential shows nothing more
	}
	r.ended = time.Now()
	r.failure, r.due, r.soonest = err, r.ended.Add(rest), r.ended.Add(min(rest, leastRest))
	close(r.taking)
	r.taking = nil
}

// get returns a fresh value, or the last one if ctx ends first.
func (r *reading[T]) get(ctx context.Context) view[T] {
	if taking := r.freshen(); taking != nil {
		select {
		case <-taking:
		case <-ctx.Done():
		}
	}
	return r.last()
}

func (r *reading[T]) last() view[T] {
	r.mu.Lock()
	defer r.mu.Unlock()
	return view[T]{r.value, r.failure, r.taking != nil, time.Since(r.taken)}
}
