package cell

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// busyFollower returns a follower that has just made its leader busy, and is the only node to have proposed lately.
func (c *cluster) busyFollower() *host {
	time.Sleep(2 * favourSpan)
	follower := without(c.voters(), c.leader())[0]
	for range 6 * busyRequests {
		time.Sleep(busySpan / (2 * busyRequests))
		require.NoError(c.t, c.try(follower.cell()))
	}
	return follower
}

func TestABusyLogCallsABareMajorityAndKeepsNobodyWaiting(t *testing.T) {
	scenario(t, 8, nil, func(t *testing.T, c *cluster) {
		const rounds = 100
		proposer := c.busyFollower().cell()
		calls, began := c.calls.Load(), time.Now()
		for range rounds {
			require.NoError(t, c.try(proposer))
		}
		require.LessOrEqual(t, c.calls.Load()-calls, int64(6*rounds), "a round needs five calls, and fifteen without thrift")

		for _, h := range c.hosts {
			require.NoError(t, c.try(proposer))
			require.NoError(t, h.cell().WaitApplied(t.Context(), proposer.Applied()))
			require.NoError(t, c.try(proposer))
			require.NoError(t, h.cell().Barrier(t.Context()))
			c.requireHolds(h.cell(), c.ackedSoFar())
		}
		require.Less(t, time.Since(began), longestHold)
	})
}

func TestALogThatExpectsARushIsBusyAtOnceAndNotForLong(t *testing.T) {
	scenario(t, 8, nil, func(t *testing.T, c *cluster) {
		time.Sleep(2 * favourSpan)
		const rounds, beat = 5, 7
		leader := c.leader().cell()
		for _, h := range c.hosts {
			h.cell().ExpectRush()
		}
		calls := c.calls.Load()
		for range rounds {
			require.NoError(t, c.try(leader))
		}
		require.LessOrEqual(t, c.calls.Load()-calls, int64(4*rounds+beat), "a round makes fourteen without thrift")

		time.Sleep(3 * busySpan)
		require.NoError(t, c.try(leader))
		time.Sleep(longestHold / 2)
		for _, h := range c.hosts {
			c.requireHolds(h.cell(), c.ackedSoFar())
		}
	})
}

func TestAQuietLogCallsABareMajorityForAReadButTellsAllOfACommit(t *testing.T) {
	scenario(t, 8, nil, func(t *testing.T, c *cluster) {
		time.Sleep(2 * favourSpan)
		const reads, beat = 5, 7
		leader, calls := c.leader().cell(), c.calls.Load()
		for range reads {
			require.NoError(t, leader.Barrier(t.Context()))
			time.Sleep(2 * longestHold)
		}
		require.LessOrEqual(t, c.calls.Load()-calls, int64(3*reads+beat))

		require.NoError(t, leader.Barrier(t.Context()))
		require.NoError(t, c.try(leader))
		time.Sleep(longestHold / 2)
		for _, h := range c.hosts {
			c.requireHolds(h.cell(), c.ackedSoFar())
		}
	})
}

func TestASilentVoterHoldsAReadUpOnlyOnce(t *testing.T) {
	for silent := range 6 {
		scenario(t, 8, nil, func(t *testing.T, c *cluster) {
			time.Sleep(2 * favourSpan)
			leader, victim := c.leader().cell(), without(c.voters(), c.leader())[silent]
			victim.side.Store(1)
			began := time.Now()
			for range 10 {
				require.NoError(t, leader.Barrier(t.Context()))
			}
			require.LessOrEqual(t, time.Since(began), longestHold+10*barrierLimits.Gap)
			victim.side.Store(0)
		})
	}
}

func TestTheQuickestVotersMakeTheMajority(t *testing.T) {
	now := time.Now()
	timed := func(node vault.NodeID, proposed time.Time, took time.Duration) *link {
		l := &link{node: node, proposed: proposed}
		for range 4 * timedCalls {
			l.called = time.Now().Add(-took)
			l.noteCall(true)
		}
		return l
	}
	synctest.Test(t, func(t *testing.T) {
		quick := timed(3, time.Time{}, 4*time.Millisecond)
		require.True(t, quick.servesBefore(timed(1, time.Time{}, 5*time.Millisecond), now))
		require.True(t, timed(4, now, 6*time.Millisecond).servesBefore(quick, now), "it is called anyway")
		require.True(t, quick.servesBefore(timed(2, now, 20*time.Millisecond), now), "though that one proposes, and is not late")
		failed := timed(1, now, time.Millisecond)
		failed.failed = true
		failed.noteCall(false)
		require.True(t, quick.servesBefore(failed, now))
	})
}

func TestHeldEntriesArriveUnasked(t *testing.T) {
	scenario(t, 8, nil, func(_ *testing.T, c *cluster) {
		c.busyFollower()
		time.Sleep(2*longestHold + longestRest)
		for _, h := range c.hosts {
			c.requireHolds(h.cell(), c.ackedSoFar())
		}
	})
}

func TestASilentVoterHoldsABusyLogUpOnlyOnce(t *testing.T) {
	for silent := range 5 {
		scenario(t, 8, nil, func(t *testing.T, c *cluster) {
			proposer := c.busyFollower()
			victim := without(c.voters(), c.leader(), proposer)[silent]
			victim.side.Store(1)
			began := time.Now()
			for range 50 {
				require.NoError(t, c.try(proposer.cell()))
			}
			require.LessOrEqual(t, time.Since(began), 2*longestHold)
			victim.side.Store(0)
		})
	}
}
