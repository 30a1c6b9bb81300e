package commit

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/stack"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// A group gathers when the one ahead is prepared, and leaves sooner if it is full.
var groupLimits = batch.Limits{InFlight: 4, BatchWeight: groupBytes, QueueWeight: 512 << 20, FullBeside: true}

const (
	// A round of the log that takes over slowRound shows that the cell is short of processors or disks.
	slowRound = 10 * time.Millisecond
	// longestGathering bounds how long a group is held back for company.
	longestGathering = 500 * time.Millisecond
	gatherPoll       = 5 * time.Millisecond
	// A group takes no more members than the last one's pace would prepare in timelyPreparation, since a late one is made again.
	timelyPreparation = twin.GroupLife / 4
	// A group that takes longestPreparation has outlasted all its deadlines, and must not hold up the later ones.
	longestPreparation = 2 * time.Minute
)

// queue gathers members into groups.
type queue struct {
	committer *Committer
	// commit gives each member of one group its outcome. It calls prepared once the next group may leave.
	commit      func(ctx context.Context, members []*member, prepared func())
	batches     *batch.Batcher[waiter, struct{}]
	arrivals    arrivals
	mostMembers atomic.Int64 // 0 for any number
	roundTime   atomic.Int64 // how long the last proposal took
	underWay    atomic.Int64 // the groups that have left, and not ended
}

type waiter struct {
	member *member
	done   chan struct{}
	joined time.Time
	// hasLeft reports whether its caller has gone without waiting for done.
	hasLeft func() bool
}

func newQueue(c *Committer, commit func(context.Context, []*member, func())) *queue {
	q := &queue{committer: c, commit: commit}
	q.batches = batch.NewGathering(groupLimits, q.gather, q.run)
	return q
}

// join returns once the member's group is through. After an error the group may still be using the member.
func (q *queue) join(ctx context.Context, m *member, weight int) error {
	seat := new(seat)
	w := waiter{m, make(chan struct{}), time.Now(), func() bool { return !seat.take() || ctx.Err() != nil && !WasCutOff(ctx) }}
	q.arrivals.add(m.Source, w.joined)
	if err := q.batches.Add(w, weight).Refusal(); err != nil {
		q.arrivals.leave(1)
		return err
	}
	if ended, err := q.committer.awaitGroup(ctx, seat, w.done); ended {
		return err
	}
	if WasCutOff(ctx) { // the group stops too, and knows whether it got as far as its commit
		select {
		case <-w.done:
			return nil
		case <-time.After(twin.GroupLife):
		}
	}
	return vault.Errorf(vault.Unknown, "backup %s may or may not be committed: %w", m.ID, context.Cause(ctx))
}

// run makes one group, or several in turn if one would not be prepared in time.
func (q *queue) run(batch []waiter) ([]struct{}, error) {
	q.arrivals.leave(len(batch))
	for waiters := slices.Clone(batch); ; {
		// The clients of those that have left have most likely saved through another node.
		if waiters = slices.DeleteFunc(waiters, func(w waiter) bool { return w.hasLeft() }); len(waiters) == 0 {
			return make([]struct{}, len(batch)), nil
		}
		count := len(waiters)
		if most := int(q.mostMembers.Load()); most > 0 {
			count = min(count, most)
		}
		left := time.Now()
		q.send(slices.Clone(waiters[:count]), left)
		q.mostMembers.Store(max(enoughMembers, int64(count)*int64(timelyPreparation)/int64(max(time.Since(left), time.Millisecond))))
		waiters = waiters[count:]
	}
}

// send returns when the group is prepared, so that the next one's chunks are stored while this one is logged.
func (q *queue) send(waiters []waiter, left time.Time) {
	members := make([]*member, len(waiters))
	var queued time.Duration
	for i, w := range waiters {
		members[i], queued = w.member, queued+left.Sub(w.joined)
	}
	q.committer.waits.add("queue", queued)
	ctx, stop := q.committer.UntilCutOff(context.Background())
	prepared := make(chan struct{})
	q.underWay.Add(1)
	go func() {
		defer stop()
		stack.Grow()
		q.commit(ctx, members, func() { close(prepared) })
		q.committer.confirmTogether(ctx, members)
		q.underWay.Add(-1)
		for _, w := range waiters {
			close(w.done)
		}
	}()
	pace.Await(context.Background(), prepared, longestPreparation)
}

// gather holds a small group back, since it costs much the same whatever its size. If the log is slow, that is
// until those ahead have ended. In a rush, it is for as long as others keep coming.
func (q *queue) gather(full func() bool) {
	for began := time.Now(); time.Since(began) < longestGathering && !full(); time.Sleep(gatherPoll) {
		heldUp := time.Duration(q.roundTime.Load()) > slowRound && q.underWay.Load() > 0
		if q.arrivals.areEnough() || !heldUp && !q.arrivals.worthWaiting(time.Now()) {
			return
		}
	}
}

// timeRound notes how long a proposal has taken.
func (q *queue) timeRound(began time.Time) { q.roundTime.Store(int64(time.Since(began))) }
