package commit

import (
	"context"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A demoted node finishes its groups, and begins no more. The members in its queue have stored nothing yet, so
// their clients lose nothing by going elsewhere. If they waited, they would leave later, just as their chunks were being stored.

// seat is a member's place in the queue. Either a group takes it, or the member gives it up.
type seat struct{ state atomic.Int32 }

const (
	seatFree int32 = iota
	seatTaken
	seatGivenUp
)

func (s *seat) take() bool {
	return s.state.CompareAndSwap(seatFree, seatTaken) || s.state.Load() == seatTaken
}

func (s *seat) giveUp() bool { return s.state.CompareAndSwap(seatFree, seatGivenUp) }

// TurnQueueAway is called when this node is demoted.
func (c *Committer) TurnQueueAway() { c.demotions.Raise() }

// awaitGroup returns once done is closed or the seat is given up. If ctx ends first, it reports false.
func (c *Committer) awaitGroup(ctx context.Context, s *seat, done <-chan struct{}) (ended bool, err error) {
	for demotion := c.demotions.Next(); ; demotion = nil {
		select {
		case <-done:
			return true, nil
		case <-ctx.Done():
			return false, nil
		case <-demotion:
			if s.giveUp() {
				return true, wire.Demoted(c.Peers.Self().Name)
			}
		}
	}
}
