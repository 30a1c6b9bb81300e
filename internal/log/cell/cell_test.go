package cell

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// scenario runs on a healthy cell with some history, in simulated time.
func scenario(t *testing.T, nodes int, tune func(*Config), run func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, nodes, tune)
		c.start(c.hosts...)
		c.settle()
		c.write(100)
		run(t, c)
		c.verify()
	})
}

func without(hosts []*host, gone ...*host) []*host {
	return slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return slices.Contains(gone, h) })
}

func (c *cluster) requireStalled() {
	c.t.Helper()
	time.Sleep(time.Minute)
	require.Empty(c.t, c.where(func(r *api.NodeReport) bool { return r.Leader || r.CaughtUp || len(r.Problems) == 0 }))
}

func TestCellsOfEverySizeSurvivePowerLoss(t *testing.T) {
	for _, nodes := range []int{1, 2, 3, 6, 8} {
		scenario(t, nodes, nil, func(t *testing.T, c *cluster) {
			require.Len(t, c.voters(), min(nodes, vault.Voters))
			c.crash(c.hosts...)
			began := time.Now()
			c.start(c.hosts...)
			c.settle()
			require.Less(t, time.Since(began), 500*time.Millisecond)
		})
	}
}

func TestLosingTheLeaderStallsProposalsBriefly(t *testing.T) {
	for paused, longest := range map[bool]time.Duration{false: 200 * time.Millisecond, true: 1800 * time.Millisecond} {
		scenario(t, 8, nil, func(t *testing.T, c *cluster) {
			time.Sleep(time.Minute)
			leader, began := c.leader(), time.Now()
			if leader.side.Store(1); !paused {
				c.crash(leader)
			}
			require.NoError(t, c.try(c.hosts[7].cell()))
			t.Log("paused:", paused, "stall:", time.Since(began))
			require.Less(t, time.Since(began), longest)
			leader.side.Store(0)
		})
	}
}

func TestIdleCellIsQuietAndStable(t *testing.T) {
	scenario(t, 8, nil, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Second)
		_, before := c.hosts[0].cell().Leader()
		c.calls.Store(0)
		time.Sleep(100 * time.Second)
		require.LessOrEqual(t, c.calls.Load(), int64(7*51))
		_, after := c.hosts[0].cell().Leader()
		require.Equal(t, before, after)
	})
}

func TestDeadVotersAreReplaced(t *testing.T) {
	scenario(t, 10, nil, func(t *testing.T, c *cluster) {
		c.crash(c.voters()[:3]...)
		began := time.Now()
		c.until("seven vote again", func() bool { return len(c.voters()) == vault.Voters })
		require.Less(t, time.Since(began), 12*time.Second)
		c.settle()
		time.Sleep(time.Second)
		c.crash(c.voters()[:3]...)
		c.write(100)
		c.start(c.hosts...)
	})
}

func TestRosterFollowsTheMembersAndRacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 10, nil)
		for i, h := range c.hosts {
			h.node.Rack = fmt.Sprint(i / 2)
		}
		c.setMembers(c.hosts[:6]...)
		c.start(c.hosts[:6]...)
		c.write(100)
		c.setMembers(c.hosts...)
		c.start(c.hosts...)
		time.Sleep(20 * time.Second)
		racks := map[string]bool{}
		for _, h := range c.voters() {
			racks[h.node.Rack] = true
		}
		require.Len(t, racks, 5)
		gone := c.leader()
		c.setMembers(without(c.hosts, gone)...)
		time.Sleep(20 * time.Second)
		c.crash(gone)
		c.verify()
		require.Len(t, c.leader().cell().ownStanding().Charter.Roster.all(), 9)
	})
}

func TestLeadJobsAndWatchers(t *testing.T) {
	scenario(t, 3, nil, func(t *testing.T, c *cluster) {
		var running, events atomic.Int32
		for _, h := range c.hosts {
			require.NoError(t, h.cell().Barrier(t.Context()))
			h.cell().Lead(func(ctx context.Context, _ uint64) { running.Add(1); <-ctx.Done(); running.Add(-1) })
			h.cell().Watch(rsm.Catalog, func([]byte) { events.Add(1) })
		}
		c.write(5)
		c.until("all have seen all", func() bool { return events.Load() == 15 && running.Load() == 1 })
		old := c.leader()
		old.side.Store(1)
		require.ErrorIs(t, old.cell().Barrier(t.Context()), vault.Unavailable)
		require.ErrorIs(t, c.try(old.cell()), vault.Unavailable)
		require.NotEqual(t, old, c.leader())
		require.EqualValues(t, 1, running.Load())
		old.side.Store(0)
	})
}

func TestFullDiskIsNeverAcknowledged(t *testing.T) {
	var full atomic.Bool
	tune := func(config *Config) {
		config.flushBytes = 1 << 20
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileSyncData {
				return errorfs.ErrInjected
			}
			return nil
		}))
	}
	scenario(t, 3, tune, func(t *testing.T, c *cluster) {
		time.Sleep(time.Second)
		full.Store(true)
		require.Error(t, c.try(c.hosts[1].cell()))
		for _, h := range c.hosts {
			require.ErrorIs(t, <-h.process.Load().ended, errorfs.ErrInjected)
		}
		full.Store(false)
		c.crash(c.hosts...)
		c.start(c.hosts...)
	})
}

// slowLog delays each sync of a node's log.
func slowLog(delay func(node uint32) time.Duration) func(*Config) {
	return func(config *Config) {
		node := config.Peers.Self().Id
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") && strings.Contains(op.Path, "/log/") {
				time.Sleep(delay(node))
			}
			return nil
		}))
	}
}

func TestSlowDisksElectOnceAndKeepTheirLeader(t *testing.T) {
	for _, sync := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond} {
		var slow atomic.Int64
		scenario(t, 8, slowLog(func(uint32) time.Duration { return time.Duration(slow.Load()) }), func(t *testing.T, c *cluster) {
			slow.Store(int64(sync))
			old := c.leader()
			c.crash(old)
			leader := c.leader()
			_, elected := leader.cell().Leader()
			c.write(10)
			_, term := leader.cell().Leader()
			require.Equal(t, elected, term)
			slow.Store(0)
		})
	}
}

func TestLeaderWithAStuckDiskHandsOver(t *testing.T) {
	var stuck atomic.Uint32
	delay := func(node uint32) time.Duration {
		if node == stuck.Load() {
			return time.Minute
		}
		return 0
	}
	scenario(t, 8, slowLog(delay), func(t *testing.T, c *cluster) {
		old := c.leader()
		stuck.Store(old.node.Id)
		require.NoError(t, c.try(without(c.hosts, old)[0].cell()))
		time.Sleep(2 * time.Second)
		require.NotEqual(t, old.node.Id, c.leader().node.Id)
		stuck.Store(0)
		time.Sleep(time.Minute)
	})
}

func TestOverloadIsRefusedAsBusy(t *testing.T) {
	scenario(t, 3, nil, func(t *testing.T, c *cluster) {
		cutOff, command := c.hosts[2], make([]byte, rsm.MaxCommandBytes)
		cutOff.side.Store(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		kinds := make(chan vault.Kind)
		const commands = 100
		for range commands {
			go func() {
				_, err := cutOff.cell().Propose(ctx, rsm.Catalog, command)
				kinds <- vault.KindOf(err)
			}()
		}
		count := map[vault.Kind]int{}
		for range commands {
			count[<-kinds]++
		}
		require.Greater(t, count[vault.Busy], commands/2)
		require.Equal(t, commands, count[vault.Busy]+count[vault.Unknown])
		c.crash(cutOff)
	})
}

func TestR16_OldAndEmptyDisksRejoinARunningCell(t *testing.T) {
	scenario(t, 8, nil, func(t *testing.T, c *cluster) {
		for i, h := range c.hosts {
			old := h.copyDisk()
			if c.write(1 + 20*i); i%3 == 2 {
				old = disktest.New()
			}
			c.crash(h)
			h.fs = old
			c.start(h)
			c.until("it has caught up", func() bool { return isClosed(h.cell().CaughtUp()) })
			c.requireHolds(h.cell(), c.ackedSoFar())
			c.verify()
			require.Len(t, c.voters(), vault.Voters)
		}
	})
}

// loseLastWrites leaves the newest commands on a bare majority of the voters, cuts the
// power, and rolls one of those disks back. It returns that majority, the old disk last.
func (c *cluster) loseLastWrites() []*host {
	leader, voters := c.leader(), c.voters()
	holders := append([]*host{leader}, without(voters, leader)[:len(voters)/2]...)
	victim := holders[len(holders)-1]
	old := victim.copyDisk()
	c.crash(without(c.hosts, holders...)...)
	c.write(10)
	c.crash(c.hosts...)
	victim.fs = old
	return holders
}

func TestR16_CellRestartsWithADeadAndARolledBackDisk(t *testing.T) {
	for nodes, dead := range map[int]int{5: 1, 6: 2, 8: 2} {
		scenario(t, nodes, nil, func(_ *testing.T, c *cluster) {
			holders := c.loseLastWrites()
			c.start(without(c.hosts, holders[:dead+1]...)...)
			c.requireStalled()
			c.start(holders[dead])
		})
	}
}

func TestR16_OperatorStartsFromABareMajority(t *testing.T) {
	force := false
	scenario(t, 8, func(config *Config) { config.ForceFromSurvivors = force }, func(_ *testing.T, c *cluster) {
		kept := c.ackedSoFar()
		holders := c.loseLastWrites()
		force = true
		c.start(without(c.hosts, holders[:3]...)...)
		c.acked.Clear()
		c.verify()
		c.requireHolds(c.leader().cell(), kept)
		force = false
		c.start(c.hosts...) // these three hold commands that the cell has given up
	})
}

func TestR16_EmptyDisksNeverFoundOverAHistory(t *testing.T) {
	scenario(t, 6, nil, func(_ *testing.T, c *cluster) {
		c.crash(c.hosts...)
		last := c.hosts[5]
		for _, h := range c.hosts[:5] {
			h.fs = disktest.New()
		}
		c.start(c.hosts[:5]...)
		c.requireStalled()
		c.start(last)
		c.requireStalled()

		c.crash(last)
		old := last.fs
		last.fs = disktest.New()
		c.start(last)
		c.acked.Clear()
		c.verify()
		c.crash(last)
		last.fs = old
		c.start(last)
	})
}
