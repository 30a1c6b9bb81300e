package dashboard

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// retryAfter spaces the attempts at a reading that fails.
	retryAfter = 10 * time.Second
	// restFactor keeps a slow reading from taking more than a small share of the cluster's time.
	restFactor   = 10
	takePatience = 30 * time.Minute
)

// reading is a value that is taken again, once at a time, when it is wanted and too old.
type reading[T any] struct {
	ctx  context.Context
	life time.Duration
	take func(context.Context) (*T, error)

	mu     sync.Mutex // guards the rest
	last   view[T]
	due    time.Time
	taking chan struct{} // closed when the attempt under way ends; nil if there is none
}

// view is a reading as a page shows it.
type view[T any] struct {
	Value   *T    // nil if there is none yet
	Failure error // of the last attempt
	Busy    bool  // a newer one is being taken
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

func (r *reading[T]) attempt() {
	ctx, cancel := context.WithTimeout(r.ctx, takePatience)
	defer cancel()
	began := time.Now()
	value, err := r.take(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	rest := retryAfter
	if err == nil {
		r.last.Value, rest = value, max(r.life, restFactor*time.Since(began))
	} else if errors.Is(err, vault.Denied) {
		r.last.Value = nil // a revoked credential shows nothing more
	}
	r.last.Failure, r.due = err, time.Now().Add(rest)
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
	r.mu.Lock()
	defer r.mu.Unlock()
	return view[T]{r.last.Value, r.last.Failure, r.taking != nil}
}
