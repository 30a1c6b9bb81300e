package cell

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

func (c *Cell) token() uint64 { return c.ownStanding().Life.GetTerm() }

// image returns what crashes the hosts, and gives them the disks that they have now. What is acknowledged in between is then let go.
func (c *cluster) image(hosts ...*host) (putBack func()) {
	time.Sleep(time.Second)
	disks, acked := map[*host]*disktest.Disk{}, map[any]any{}
	for _, h := range hosts {
		disks[h] = h.copyDisk()
	}
	for command, result := range c.acked.Range {
		acked[command] = result
	}
	return func() {
		c.crash(hosts...)
		for h, disk := range disks {
			h.fs = disk.CrashClone(vfs.CrashCloneCfg{})
		}
		c.acked.Clear()
		for command, result := range acked {
			c.acked.Store(command, result)
		}
	}
}

func noTwin(config *Config) {
	config.MayAbandon = func(context.Context) error { return vault.Errorf(vault.Unavailable, "the twin is gone") }
}

func TestR16_ALifeOutlastsTheRestartOfAnyThreeVoters(t *testing.T) {
	scenario(t, 8, nil, func(t *testing.T, c *cluster) {
		token := c.leader().cell().token()
		for first := range 5 {
			some := c.voters()[first:][:3]
			c.crash(some...)
			c.start(some...)
			c.verify()
		}
		require.Equal(t, token, c.leader().cell().token())
		require.Zero(t, c.restarts.Load())
	})
}

func TestR16_ANodeThatRanAllAlongCarriesNoLifeOverOldDisks(t *testing.T) {
	for _, missesTheEnd := range []bool{true, false} {
		scenario(t, 8, nil, func(t *testing.T, c *cluster) {
			stale := without(c.voters(), c.leader())[0]
			before, rest := stale.cell(), without(c.hosts, stale)
			token, putBack := before.token(), c.image(rest...)
			if missesTheEnd {
				stale.side.Store(1)
			}
			c.writeThrough(rest[0], 20)
			all := c.ackedSoFar()
			c.until("it has what it can", func() bool { return missesTheEnd || before.Applied() >= rest[0].cell().Applied() })
			putBack()
			stale.side.Store(0)
			c.start(rest...)
			c.settle()
			require.Error(t, before.Barrier(t.Context()))
			c.until("it has started again", func() bool { return stale.cell() != before })
			c.settle()
			require.NotEqual(t, token, stale.cell().token())
			if !missesTheEnd {
				c.requireHolds(c.leader().cell(), all)
			}
		})
	}
}

func (c *cluster) writeThrough(through *host, commands int) {
	for range commands {
		require.NoError(c.t, c.try(through.cell()))
	}
}

func TestR16_AnUnsureVoterHelpsToCommitAndReadNothing(t *testing.T) {
	scenario(t, 7, nil, func(t *testing.T, c *cluster) {
		leader := c.leader()
		others := without(c.hosts, leader)
		unsure, cell := others[0], leader.cell()
		c.muzzled.Store(unsure)
		c.crash(unsure)
		c.start(unsure)
		c.until("it follows the leader", func() bool { id, _ := unsure.cell().Leader(); return id != 0 })
		c.writeThrough(leader, 5)
		for _, h := range others[1:4] {
			h.side.Store(1)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var calls sync.WaitGroup
		calls.Go(func() { require.Error(t, cell.Barrier(ctx)) })
		_, err := cell.Propose(ctx, rsm.Catalog, []byte("lost"))
		calls.Wait()
		require.Error(t, err)

		c.crash(leader)
		others[1].side.Store(0)
		time.Sleep(time.Minute)
		require.Empty(t, c.where((*api.NodeReport).GetLeader), "three sure voters and an unsure one have elected a leader")
		c.muzzled.Store((*host)(nil))
		(&nemesis{cluster: c}).mend()
		c.start(leader)
	})
}

// fork leaves one host down with a history that the others have given up for a longer or a shorter one.
func (c *cluster) fork(late *host, elections, after int) {
	rest := without(c.hosts, late)
	putBack := c.image(rest...)
	for range elections + 1 {
		c.crash(c.hosts...)
		c.start(c.hosts...)
		c.settle()
		c.write(10)
	}
	c.crash(late)
	putBack()
	c.start(rest...)
	c.settle()
	c.write(after)
}

func TestR16_ANodeWithAHistoryThatTheCellHasLeftCopiesTheCells(t *testing.T) {
	for _, unnamed := range []bool{false, true} {
		for _, together := range []bool{false, true} {
			for elections, after := range []int{30, 2, 100} {
				t.Run(fmt.Sprint("from 0.4.0 ", unnamed, ", together ", together, ", elections ", elections), func(t *testing.T) {
					t.Parallel()
					var old atomic.Bool
					old.Store(unnamed)
					tune := func(config *Config) {
						if old.Load() {
							config.leap = func(term uint64) uint64 { return term + 1 }
						}
					}
					scenario(t, 8, tune, func(_ *testing.T, c *cluster) {
						late := c.hosts[0]
						c.fork(late, elections, after)
						old.Store(false)
						if c.crash(c.hosts...); !together {
							c.start(without(c.hosts, late)...)
							c.settle()
						}
						c.start(late)
						c.start(c.hosts...)
					})
				})
			}
		}
	}
}

func TestR16_ARunningNodeGivesUpAHistoryThatTheCellHasLeft(t *testing.T) {
	scenario(t, 8, nil, func(_ *testing.T, c *cluster) {
		stale := c.leader()
		rest := without(c.hosts, stale)
		putBack := c.image(rest...)
		c.write(20)
		stale.side.Store(1)
		putBack()
		c.start(rest...)
		c.until("the rest serve", func() bool { return len(c.where((*api.NodeReport).GetCaughtUp)) == len(rest) && !stale.report().Leader })
		c.writeThrough(rest[0], 40)
		stale.side.Store(0)
	})
}

func TestR16_VotersOnOldDisksCopyACurrentLearner(t *testing.T) {
	for _, runs := range []bool{false, true} {
		scenario(t, 8, noTwin, func(_ *testing.T, c *cluster) {
			voters := c.voters()
			learner, putBack := without(c.hosts, voters...)[0], c.image(voters...)
			c.write(21)
			all := c.ackedSoFar()
			c.write(1)
			time.Sleep(time.Second)
			c.alone.Store(true)
			if putBack(); !runs {
				c.crash(learner)
			}
			c.start(learner)
			c.start(voters...)
			c.settle()
			c.requireHolds(c.leader().cell(), all)
		})
	}
}

// With the twin gone, the disks that come back are all that there is.
func TestR16_ALifeThatIsNotConfirmedGivesWayToDisksPutForward(t *testing.T) {
	scenario(t, 8, noTwin, func(_ *testing.T, c *cluster) {
		putBack := c.image(c.hosts...)
		c.write(20)
		all := c.ackedSoFar()
		c.write(1)
		putForward := c.image(c.hosts[3])
		c.alone.Store(true)
		putBack()
		c.start(c.hosts...)
		c.settle()
		c.write(50)
		putForward()
		c.start(c.hosts...)
		c.settle()
		c.requireHolds(c.leader().cell(), all)
	})
}

func TestF57_ANewLifeWaitsForTheEndOfOneThatItOutdoes(t *testing.T) {
	scenario(t, 12, noTwin, func(t *testing.T, c *cluster) {
		old := c.voters()[:5]
		rest, putBack := without(c.hosts, old...), c.image(old...)
		for _, h := range old {
			c.crash(h)
			time.Sleep(15 * time.Second) // another node takes its vote
		}
		c.writeThrough(rest[0], 5)
		all := c.ackedSoFar()
		c.crash(rest...)
		c.alone.Store(true)
		putBack()
		c.start(old...)
		time.Sleep(10 * time.Second)

		// The first to return makes the old ones poll, so they are resting from that when the others come.
		c.start(rest[0])
		time.Sleep(lastPollPause / 2)
		c.start(rest[1:]...)
		c.settle()
		require.Less(t, int(c.restarts.Load()), 2*len(c.hosts))
		c.requireHolds(c.leader().cell(), all)
	})
}

func TestR16_ANodeKeepsWhatTheCellHasLostUntilALifeIsConfirmed(t *testing.T) {
	scenario(t, 8, noTwin, func(t *testing.T, c *cluster) {
		late := c.hosts[0]
		c.fork(late, 0, 5)
		c.alone.Store(true)
		c.crash(c.hosts...)
		c.start(c.hosts...)
		time.Sleep(time.Minute)
		require.Len(t, c.where((*api.NodeReport).GetCaughtUp), 7)
		require.Contains(t, late.report().Problems[0], "keeps them")
		c.alone.Store(false)
	})
}

func TestR16_AForcedStartThatIsBegunEnds(t *testing.T) {
	var force atomic.Uint32
	scenario(t, 8, func(config *Config) { config.ForceFromSurvivors = config.Peers.Self().Id == force.Load() }, func(_ *testing.T, c *cluster) {
		survivors := c.voters()[:4]
		c.crash(c.hosts...)
		force.Store(survivors[2].node.Id)
		c.start(survivors...)
		time.Sleep(6 * time.Second)
		force.Store(0)
		c.start(c.hosts...)
	})
}

func TestR16_OldDisksStartThoughThreeOfTheirVotersWereReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 11, noTwin)
		first, gone := c.hosts[:8], c.hosts[:3]
		c.setMembers(first...)
		c.start(first...)
		c.settle()
		c.write(10)
		putBack := c.image(without(first, gone...)...)
		c.crash(gone...)
		c.setMembers(without(c.hosts, gone...)...)
		putBack()
		c.start(without(c.hosts, gone...)...)
		c.verify()
	})
}

// Any number of disks go back and forward, and messages outlive their senders. A life must still lose
// nothing that it has acknowledged, and in the end all nodes must have one state.
func TestR16_NoLifeLosesACommandWhateverHappensToDisks(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tune := func(config *Config) { config.MayAbandon = func(context.Context) error { return nil } }
			scenario(t, []int{8, 8, 5, 10}[seed%4], tune, func(t *testing.T, c *cluster) {
				n := &nemesis{cluster: c, random: rand.New(rand.NewPCG(seed, 1))}
				stop, images := c.loadByLife(), map[*host][]*disktest.Disk{}
				for range 60 {
					n.strikeDisks(images)
					time.Sleep(time.Duration(n.random.IntN(1<<(4+n.random.IntN(9)))) * time.Millisecond)
				}
				n.mend()
				c.late.Store(0)
				c.start(c.hosts...)
				stop()
				time.Sleep(time.Minute)
				c.acked.Clear()
			})
		})
	}
}

func (n *nemesis) strikeDisks(images map[*host][]*disktest.Disk) {
	some := without(n.hosts)
	n.random.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	some = some[:1+n.random.IntN(1+n.random.IntN(len(some)))]
	if leaders := n.where((*api.NodeReport).GetLeader); n.random.IntN(3) == 0 && len(leaders) > 0 {
		some = append(without(some, leaders[0]), leaders[0])
	}
	switch n.random.IntN(10) {
	case 0:
		n.crash(some...)
	case 1:
		for _, h := range some {
			h.side.Store(1)
		}
	case 2:
		n.noise.Store(n.random.Int32N(5))
		n.late.Store(n.random.Int32N(15))
	case 3, 4, 5:
		n.mend()
		n.start(n.hosts...)
		for _, h := range n.hosts {
			images[h] = append(images[h], h.copyDisk())
		}
	default:
		n.crash(some...)
		for _, h := range some {
			if past := images[h]; len(past) == 0 || n.random.IntN(12) == 0 {
				h.fs = disktest.New()
			} else {
				h.fs = past[len(past)-1-n.random.IntN(1+n.random.IntN(len(past)))].CrashClone(vfs.CrashCloneCfg{})
			}
		}
		n.start(some...)
	}
}

// loadByLife writes and reads through every node, and checks that no read misses an earlier write of its life.
func (c *cluster) loadByLife() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var (
		clients sync.WaitGroup
		mu      sync.Mutex
		acked   = map[uint64][]string{} // by life
	)
	for _, h := range c.hosts {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(200 * time.Millisecond)) {
				p := h.process.Load()
				if p == nil || !isClosed(p.cell.CaughtUp()) {
					continue
				}
				life, command := p.cell.running().life.Term, fmt.Sprintf("%08d", c.serial.Add(1))
				_, err := p.cell.Propose(ctx, rsm.Catalog, []byte(command))
				mu.Lock()
				if err == nil {
					acked[life] = append(acked[life], command)
				}
				before := acked[life]
				mu.Unlock()
				if rand.N(4) == 0 && p.cell.Barrier(ctx) == nil {
					p.whileOpen(func() { c.requireHolds(p.cell, before) })
				}
			}
		})
	}
	return func() { cancel(); clients.Wait() }
}
