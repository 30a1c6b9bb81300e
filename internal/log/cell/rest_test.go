package cell

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// proposeLarge logs a command that makes every replica busy.
func proposeLarge(t *testing.T, through *Cell) {
	_, err := through.Propose(context.Background(), rsm.Catalog, make([]byte, busyBytes))
	require.NoError(t, err)
}

func TestABusyFollowerAppliesInLongRunsUntilItIsAsked(t *testing.T) {
	scenario(t, 3, nil, func(t *testing.T, c *cluster) {
		leader := c.leader()
		follower := c.hosts[slices.IndexFunc(c.hosts, func(h *host) bool { return h != leader })].cell()
		const commands = 100
		seen := map[uint64]bool{}
		for range commands {
			proposeLarge(t, leader.cell())
			time.Sleep(longestRest / 10)
			seen[follower.Applied()] = true
		}
		require.InDelta(t, commands/10, len(seen), 2)

		for _, ask := range []func(){
			func() { require.NoError(t, follower.Barrier(context.Background())) },
			func() { proposeLarge(t, follower) },
		} {
			proposeLarge(t, leader.cell())
			logged, began := leader.cell().Applied(), time.Now()
			ask()
			require.GreaterOrEqual(t, follower.Applied(), logged)
			require.Less(t, time.Since(began), longestRest/4)
		}
	})
}

func TestAFlushWaitsUntilIdleButNotForEver(t *testing.T) {
	const commandsPerFlush = 10
	scenario(t, 3, func(config *Config) { config.flushBytes = commandsPerFlush * busyBytes }, func(t *testing.T, c *cluster) {
		leader := c.leader().cell()
		flushesAfter := func(commands int, pause time.Duration) bool {
			before := leader.disk.state.Durable()
			for range commands {
				proposeLarge(t, leader)
				time.Sleep(pace.IdleAfter / 2)
			}
			time.Sleep(pause)
			return leader.disk.state.Durable() > before
		}
		require.False(t, flushesAfter(commandsPerFlush+1, 0))
		require.True(t, flushesAfter(0, 2*pace.IdleAfter))
		require.False(t, flushesAfter(1, 2*pace.IdleAfter))
		require.True(t, flushesAfter(2*commandsPerFlush, 0))
	})
}

// A twin that must serve alone asks such a node what it knows.
func TestR16_ANodeWithoutALeaderKnowsTheLastCommandOfAnIdleCell(t *testing.T) {
	scenario(t, 3, func(config *Config) { config.flushBytes = 1 << 20 }, func(_ *testing.T, c *cluster) {
		time.Sleep(2 * commitDelay)
		c.crash(c.hosts...)
		c.start(c.hosts[1])
		c.requireHolds(c.hosts[1].cell(), c.ackedSoFar())
		c.start(c.hosts...)
	})
}
