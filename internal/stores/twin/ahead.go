package twin

import (
	"context"
	"time"
)

// Before its intent, an erasure needs this cell's clocks, the current map and the twin's clocks. Each answer need
// only be newer than the request, so the three are asked for at once and cross the link together.

// earlyReadingLife is how long the twin's answer serves. An erasure that has waited longer for something else, such as
// the guard, asks again, since the answer also brings the holds and revocations that the twin has taken alone (R26).
const earlyReadingLife = 250 * time.Millisecond

// early is the answer to a question that was asked before it was needed.
type early[T any] struct {
	done     chan struct{}
	value    T
	answered time.Time
}

func askEarly[T any](ask func() T) *early[T] {
	e := &early[T]{done: make(chan struct{})}
	go func() {
		defer close(e.done)
		e.value = ask()
		e.answered = time.Now()
	}()
	return e
}

func (e *early[T]) await() T {
	<-e.done
	return e.value
}

// probeTwinEarly starts probeTwin, and returns what waits for its answer.
func (s *Service) probeTwinEarly(ctx context.Context, request *ProbeRequest) (await func() (*Reading, error)) {
	var reading *Reading
	probed := askEarly(func() (err error) {
		reading, err = s.probeTwin(ctx, request)
		return err
	})
	return func() (*Reading, error) {
		if err := probed.await(); time.Since(probed.answered) <= earlyReadingLife {
			return reading, err
		}
		return s.probeTwin(ctx, request)
	}
}
