package cell

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

type widePeers struct{ site.Peers }

var wideMap = &site.Map{Cells: make([]*site.Cell, 50)}

func (widePeers) Map() *site.Map { return wideMap }

func wide(c *Config) { c.Peers = widePeers{c.Peers} }

func TestR16_RandomFaultsLoseNothingInAWideCluster(t *testing.T) { randomFaults(t, wide) }

func TestAWideClusterCallsOnlyVotersForACommitAndTheRestFollow(t *testing.T) {
	const commands = 50
	scenario(t, 10, wide, func(t *testing.T, c *cluster) {
		time.Sleep(2 * askerLife)
		leader, before := c.leader().cell(), c.calls.Load()
		for range commands {
			require.NoError(t, c.try(leader))
			time.Sleep(5 * time.Millisecond)
		}
		require.Less(t, c.calls.Load()-before, int64(commands*len(c.voters())))
		time.Sleep(2 * lazyDelay)
		for _, h := range c.hosts {
			c.requireHolds(h.cell(), c.ackedSoFar())
		}

		// A node that reads does not wait for what was kept back.
		for _, h := range c.hosts {
			require.NoError(t, c.try(leader))
			began := time.Now()
			require.NoError(t, h.cell().Barrier(t.Context()))
			require.Less(t, time.Since(began), lazyDelay/10)
			c.requireHolds(h.cell(), c.ackedSoFar())
		}
	})
}

func TestAWideLeaderCallsOnlyAMajorityAndSoonPassesOverASilentVoter(t *testing.T) {
	const commands = 50
	scenario(t, 10, wide, func(t *testing.T, c *cluster) {
		time.Sleep(2 * askerLife)
		leader, voters, before := c.leader(), c.voters(), c.calls.Load()
		for range commands {
			require.NoError(t, c.try(leader.cell()))
			time.Sleep(time.Millisecond)
		}
		require.Less(t, c.calls.Load()-before, int64(commands*(len(voters)/2+1)))

		for _, h := range slices.DeleteFunc(voters, func(h *host) bool { return h == leader })[:3] {
			h.side.Store(1)
			var waited time.Duration
			for range commands {
				began := time.Now()
				require.NoError(t, c.try(leader.cell()))
				waited += time.Since(began)
				time.Sleep(50 * time.Millisecond)
			}
			require.Less(t, waited, spareAfter+2*busyTick)
		}
		for _, h := range c.hosts {
			h.side.Store(0)
		}
	})
}
