package wire

import (
	"sync"
	"time"
)

const (
	maxRestingWorkers = 1024
	workerRest        = 2 * time.Second
)

// workers runs each job on a goroutine of its own, and reuses goroutines whose
// stacks have already grown. The zero value is ready to use.
type workers struct {
	running sync.WaitGroup

	mu      sync.Mutex
	resting []chan func()
	timer   *time.Timer // set while any rest
	stopped bool
}

func (w *workers) run(job func()) {
	w.mu.Lock()
	if last := len(w.resting) - 1; last >= 0 {
		next := w.resting[last]
		w.resting = w.resting[:last]
		w.mu.Unlock()
		next <- job
		return
	}
	w.mu.Unlock()
	w.running.Go(func() {
		for next := make(chan func(), 1); job != nil; job = w.rest(next) {
			job()
		}
	})
}

func (w *workers) rest(next chan func()) (job func()) {
	w.mu.Lock()
	if w.stopped || len(w.resting) >= maxRestingWorkers {
		w.mu.Unlock()
		return nil
	}
	w.resting = append(w.resting, next)
	if w.timer == nil {
		w.timer = time.AfterFunc(workerRest, func() { w.dismiss(false) })
	}
	w.mu.Unlock()
	return <-next
}

func (w *workers) dismiss(forGood bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, next := range w.resting {
		close(next)
	}
	if w.timer != nil {
		w.timer.Stop()
	}
	w.resting, w.timer, w.stopped = nil, nil, w.stopped || forGood
}
