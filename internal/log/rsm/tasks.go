package rsm

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
)

const (
	// retryAfter is the pause after a task has failed.
	retryAfter = 500 * time.Millisecond
	// maxParallel is how many of a task's items run at once.
	maxParallel = 512
)

// Task is something that a leader does when an event wakes it, or when the task last asked to run again.
type Task struct {
	Name    string
	WakesOn func(event []byte) bool
	Gap     func() time.Duration // the least time between two runs
	Run     func(context.Context) (again time.Duration, err error)

	bell pace.Bell
}

// Every returns a Gap that never changes.
func Every(gap time.Duration) func() time.Duration { return func() time.Duration { return gap } }

// Tasks runs a service's tasks, term after term.
type Tasks struct {
	Logger *slog.Logger
	// LongestSleep bounds the time between two runs of a task.
	LongestSleep time.Duration

	running atomic.Pointer[[]Task]
}

// Run repeats each task until ctx ends. It is for Log.Lead.
func (t *Tasks) Run(ctx context.Context, tasks ...Task) {
	for i := range tasks {
		tasks[i].bell = pace.NewBell()
	}
	t.running.Store(&tasks)
	defer t.running.CompareAndSwap(&tasks, nil)
	var all sync.WaitGroup
	for _, task := range tasks {
		all.Go(func() { t.repeat(ctx, task) })
	}
	all.Wait()
}

func (t *Tasks) repeat(ctx context.Context, task Task) {
	for failing := false; ; {
		again, err := task.Run(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			t.Logger.Warn("the cell's leader will keep trying", "to", task.Name, "error", err)
		}
		if failing = err != nil; failing {
			again = retryAfter
		}
		due := time.NewTimer(min(again, t.LongestSleep))
		if !pace.Sleep(ctx, task.Gap()) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-task.bell:
		case <-due.C:
		}
	}
}

// Notice wakes the tasks that wait for an event, or all if some were missed. It is for Log.Watch.
func (t *Tasks) Notice(event []byte) {
	if tasks := t.running.Load(); tasks != nil {
		for _, task := range *tasks {
			if event == nil || task.WakesOn(event) {
				task.bell.Ring()
			}
		}
	}
}

// InParallel does every item within a timeout, whatever becomes of the others, and returns the first error.
func InParallel[T any](ctx context.Context, timeout time.Duration, items []T, do func(context.Context, T) error) error {
	var group errgroup.Group
	group.SetLimit(maxParallel)
	for _, item := range items {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			return do(ctx, item)
		})
	}
	return group.Wait()
}
