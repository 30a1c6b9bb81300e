package packs

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/shard"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// holders returns the nodes with the shards of the first pack, at the site of node via.
func (c *cluster) holders(via int, s stored) (nodes []int) {
	for _, id := range c.nodes[via].located(s.refs[0].Pack).Stripe.Nodes {
		nodes = append(nodes, int(id)-1)
	}
	return nodes
}

// reclaim runs two cycles in east's first cell, in which only the refs are marked.
func (c *cluster) reclaim(marked ...vault.Ref) {
	c.sweepTwice(packdir.Marks{Live: refset.Of(marked...)})
}

func (c *cluster) sweepTwice(marks packdir.Marks) {
	log := c.nodes[0].peer.Log
	for range 2 {
		state, release := log.Snapshot()
		for command := range packdir.Sweeps(state, packdir.Cycle(state)+1, marks, time.Now().UnixMilli()) {
			_, err := command.Propose(c.Context(), log)
			require.NoError(c, err)
		}
		release()
	}
}

// files rewrites each file on the nodes' disks with what change returns.
func (c *cluster) files(change func(raw []byte) []byte, nodes ...int) {
	for _, i := range nodes {
		n := c.nodes[i]
		names, err := n.disk.List(n.dir)
		require.NoError(c, err)
		for _, name := range names {
			file, err := n.disk.OpenReadWrite(n.disk.PathJoin(n.dir, name), vfs.WriteCategoryUnspecified)
			require.NoError(c, err)
			raw, err := io.ReadAll(file)
			require.NoError(c, err)
			_, err = file.WriteAt(change(raw), 0)
			require.NoError(c, err)
			require.NoError(c, file.Close())
		}
	}
}

var east = []int{0, 1, 2, 3, 4, 5, 6, 7}

func (c *cluster) eastDisks() (all []byte) {
	c.files(func(raw []byte) []byte { all = append(all, raw...); return nil }, east...)
	return all
}

func (c *cluster) rot(nodes ...int) {
	c.files(func(raw []byte) []byte { raw[len(raw)/2] ^= 1; return raw }, nodes...)
}

func (c *cluster) wipe(nodes ...int) {
	for _, i := range nodes {
		c.nodes[i].halt()
		c.nodes[i].disk = disktest.New()
	}
	for _, i := range nodes {
		c.start(i)
	}
}

func (c *cluster) report(via int) *api.NodeReport {
	synctest.Wait()
	report := &api.NodeReport{Cell: &api.CellReport{}}
	c.nodes[via].Report(report)
	return report
}

// mustBeWhole checks the report, and then that it is true: all six shards have every chunk.
func (c *cluster) mustBeWhole(via int, all ...stored) {
	c.Helper()
	report := c.report(via)
	require.Empty(c, report.Problems)
	require.Zero(c, report.Cell.DegradedPacks+report.Cell.LostPacks+uint64(report.Cell.WorstMissingShards))
	for _, s := range all {
		c.mustRead(via, s)
		for id, slots := range refset.Of(s.refs...) {
			wants := wantsOf([]*packdir.Pack{c.nodes[via].record(id)}, func(*packdir.Pack) refset.Slots { return slots })
			require.NoError(c, c.nodes[via].gather(c.Context(), wants, shard.Everything))
			for slot := range slots.All() {
				require.Equal(c, vault.TotalShards, wants[0].Shards.Holding(slot))
			}
		}
	}
}

func (s stored) part(from, to int) stored { return stored{s.chunks[from:to], s.refs[from:to]} }

func TestCompactTakesReclaimedBytesOffEveryDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		s := c.store(0, 100, 2000)
		live, dead := s.part(0, 90), s.part(90, 100)
		require.True(t, bytes.Contains(c.eastDisks(), dead.chunks[0].Sealed[:32]))
		c.reclaim(live.refs...)
		require.Positive(t, c.report(0).Cell.OldestDeadByteAge)
		require.NoError(t, c.nodes[3].Compact(t.Context()))

		disks, liveBytes := c.eastDisks(), 0
		for i, chunk := range dead.chunks {
			require.False(t, bytes.Contains(disks, chunk.Sealed[:32]) || bytes.Contains(disks, chunk.ID[:8]))
			ref, _ := c.index[0].dropped.Load(chunk.ID)
			require.Equal(t, dead.refs[i], ref)
		}
		for _, chunk := range live.chunks {
			_, dropped := c.index[0].dropped.Load(chunk.ID)
			require.False(t, dropped)
			liveBytes += len(chunk.Sealed)
		}
		c.mustBeWhole(0, live)
		cell := c.report(0).Cell
		require.EqualValues(t, [3]int{90, liveBytes, 0}, [3]int{int(cell.Chunks), int(cell.ChunkBytes), int(cell.OldestDeadByteAge)})
		ids, err := c.nodes[1].Table(t.Context(), c.nodes[1].record(s.refs[0].Pack))
		require.NoError(t, err)
		require.Equal(t, []vault.ChunkID{s.chunks[89].ID, {}}, ids[89:91])
		lost, _, err := c.nodes[0].Verify(t.Context(), refset.Of(s.refs...), false)
		require.NoError(t, err)
		require.Equal(t, dead.refs, slices.Collect(lost.All()))

		c.reclaim()
		require.NoError(t, c.nodes[3].Compact(t.Context()))
		require.Empty(t, c.eastDisks())
		require.Zero(t, c.report(0).Cell.Packs)
	})
}

func TestDeadBytesGoByThemselvesWithinTheDeadlineDespiteRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, func(n *testNode) { n.peer.Map().Settings.CompactionDeadline = int64(4 * time.Hour) })
		s := c.store(0, 100, 2000)
		c.reclaim(s.refs[1:]...)
		time.Sleep(20 * time.Minute)
		require.True(t, bytes.Contains(c.eastDisks(), s.chunks[0].Sealed[:32]), "one in a hundred is not worth it yet")
		require.Greater(t, c.report(0).Cell.OldestDeadByteAge, int64(19*time.Minute))
		for range 8 {
			for _, i := range east[1:] {
				c.nodes[i].halt()
				c.start(i)
			}
			time.Sleep(10 * time.Minute)
		}
		require.False(t, bytes.Contains(c.eastDisks(), s.chunks[0].Sealed[:32]))
		require.Zero(t, c.report(0).Cell.OldestDeadByteAge)
		c.mustBeWhole(0, s.part(1, 100))
	})
}

func TestExpiredBytesWaitUntilAskedForOrAnErasedOneJoinsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, func(n *testNode) { n.peer.Map().Settings.CompactionDeadline = int64(time.Hour) })
		s := c.store(0, 100, 2000)
		stays := func(slot int) bool {
			disks := c.eastDisks()
			return bytes.Contains(disks, s.chunks[slot].Sealed[:32]) || bytes.Contains(disks, s.chunks[slot].ID[:8])
		}
		expire := func(slot int) {
			c.sweepTwice(packdir.Marks{Live: refset.Of(s.refs[slot+1:]...), Expired: refset.Of(s.refs...)})
			time.Sleep(2 * time.Hour)
			require.True(t, stays(slot))
			require.Zero(t, c.report(0).Cell.OldestDeadByteAge, "nothing is overdue")
		}
		expire(0)
		c.sweepTwice(packdir.Marks{Live: refset.Of(s.refs[2:]...), Erased: refset.Of(s.refs[1])})
		time.Sleep(time.Hour / 2)
		require.False(t, stays(1))
		for _, i := range east {
			require.Less(t, c.nodes[i].store.Compacted(), uint64(4000), "two pieces and a table")
		}
		expire(2)
		require.NoError(t, c.nodes[0].Compact(t.Context()))
		require.False(t, stays(2))
		c.mustBeWhole(0, s.part(3, 100))
	})
}

func TestDeadNodesShardsAreRebuiltAndItsOldOnesDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		var all []stored
		for range 20 {
			all = append(all, c.store(0, 10, 500))
		}
		c.nodes[6].halt()
		c.nodes[7].halt()
		cell := c.report(0).Cell
		require.Positive(t, cell.DegradedPacks)
		require.EqualValues(t, 2, cell.WorstMissingShards)
		time.Sleep(deadGrace + 3*auditTick)
		c.mustBeWhole(0, all...)
		c.start(6)
		synctest.Wait()
		require.Zero(t, c.nodes[6].store.Space().Used)
	})
}

func TestLeavingNodeIsDrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		s := c.store(0, 10, 500)
		gone := c.holders(0, s)[1]
		for _, n := range c.nodes {
			n.halt()
		}
		c.nodes[gone].peer.Self().Leaving = true
		for i := range c.nodes {
			c.start(i)
		}
		time.Sleep(3 * auditTick)
		require.NotContains(t, c.holders(0, s), gone)
		c.mustBeWhole(0, s)
	})
}

func TestR16_EmptyAndRolledBackDisksAreRefilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		all := []stored{c.store(0, 10, 500)}
		old := c.nodes[2].disk.(*disktest.Disk).CrashClone(vfs.CrashCloneCfg{})
		for range 10 {
			all = append(all, c.store(0, 10, 500))
		}
		c.net.Cut.Store(true) // the cell alone is enough
		c.nodes[2].halt()
		c.nodes[2].disk = old
		c.start(2)
		c.wipe(5)
		time.Sleep(2 * auditTick)
		c.mustBeWhole(0, all...)
	})
}

func TestMoreThanTwoLostShardsComeFromTheTwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		s := c.store(0, 200, 64<<10)
		c.net.Cut.Store(true)
		c.wipe(east...)
		time.Sleep(time.Minute)
		report := c.report(c.holders(0, s)[0])
		require.NotEmpty(t, report.Problems)
		require.EqualValues(t, 6, report.Cell.WorstMissingShards)
		require.Zero(t, report.Cell.LostPacks, "the twin has not said so")
		c.net.Cut.Store(false)
		time.Sleep(2 * auditTick)
		c.mustBeWhole(0, s)
	})
}

func TestRotIsNeverServedAndIsRepaired(t *testing.T) {
	for name, find := range map[string]func(*cluster, stored){
		"by a read": func(c *cluster, s stored) { c.mustRead(0, s) },
		"by a check": func(c *cluster, s stored) {
			lost, _, err := c.nodes[0].Verify(c.Context(), refset.Of(s.refs...), true)
			require.NoError(c, err)
			require.Empty(c, lost)
		},
		"by the scrub after a start": func(c *cluster, s stored) {
			for _, i := range c.holders(0, s)[:2] {
				c.nodes[i].halt()
				c.start(i)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 1)
				s := c.store(0, 50, 1000)
				c.rot(c.holders(0, s)[:2]...)
				find(c, s)
				time.Sleep(3 * auditTick)
				c.mustBeWhole(0, s)
			})
		})
	}
}

func TestChunkLostAtBothSitesIsMarkedAndTheRestStillReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		s := c.store(0, 50, 1000)
		c.rot(append(c.holders(0, s)[:3], c.holders(cellNodes, s)[:3]...)...)
		lost, _, err := c.nodes[0].Verify(t.Context(), refset.Of(s.refs...), true)
		require.NoError(t, err)
		require.Equal(t, 1, lost.Len())
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, c.report(0).Cell.LostPacks)
		sealed, err := c.nodes[0].Read(t.Context(), s.refs, Restore)
		require.NoError(t, err)
		var rest stored
		for i, ref := range s.refs {
			if require.Equal(t, lost.Has(ref), sealed[i] == nil); sealed[i] != nil {
				rest.refs, rest.chunks = append(rest.refs, ref), append(rest.chunks, s.chunks[i])
			}
		}
		c.reclaim(rest.refs...)
		time.Sleep(time.Minute)
		c.mustBeWhole(0, rest)
	})
}

func TestOrphansGoOnlyOnceTheyCanNeverBeRegistered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		id, begun := vault.NewPackID(0, 1, 1), c.nodes[0].peer.Log.Applied()
		chunks := randomChunks(1, 100)
		nodes, err := c.nodes[0].cell.Write(t.Context(), id, refset.Slots{1}, chunks, pack.Sum(0, chunks), begun)
		require.NoError(t, err)
		compacted := make(chan error)
		go func() { compacted <- c.nodes[0].Compact(t.Context()) }()
		time.Sleep(orphanAge - time.Second)
		require.Len(t, c.nodes[nodes[0]-1].store.List(), 1, "its writer may still be at work")
		require.NoError(t, <-compacted)
		require.Empty(t, c.eastDisks())
		late := &packdir.Pack{Id: id[:], Slots: 1, Stripe: &packdir.Stripe{Nodes: nodes, DataShards: 4, ParityShards: 2, Begun: begun}}
		_, err = (&packdir.Command{Register: &packdir.Register{Pack: late}}).Propose(t.Context(), c.nodes[0].peer.Log)
		require.ErrorIs(t, err, vault.Busy)
	})
}

func TestFullCellRefusesNewPacksAndWinsSpaceBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, func(n *testNode) {
			if n.peer.Self().Site == 0 {
				n.capacity = 200 << 10
			}
		})
		first := c.store(0, 20, 4000)
		var err error
		for i := 0; err == nil && i < 100; i++ {
			_, err = c.tryStore(cellNodes*(i%2), randomChunks(20, 4000))
		}
		require.Equal(t, vault.Full, vault.KindOf(err))
		c.mustRead(0, first)
		time.Sleep(2 * orphanAge)
		c.reclaim(first.refs...)
		require.NoError(t, c.nodes[0].Compact(t.Context()))
		c.mustBeWhole(0, first, c.store(0, 20, 4000))
	})
}

func TestR8_PullCopiesAPackWithoutItsReclaimedSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		id, chunks := vault.NewPackID(0, 1, 1), randomChunks(3, 100)
		twin := c.nodes[west]
		require.ErrorIs(t, twin.Pull(t.Context(), id), vault.NotFound)
		_, err := c.nodes[0].storeHere(t.Context(), id, chunks, pack.Sum(0, chunks))
		require.NoError(t, err)
		s := stored{chunks[1:], []vault.Ref{{Pack: id, Slot: 1}, {Pack: id, Slot: 2}}}
		c.reclaim(s.refs...)
		require.NoError(t, twin.Pull(t.Context(), id))
		c.net.Cut.Store(true)
		c.mustBeWhole(cellNodes, s)
		require.EqualValues(t, 2, c.report(cellNodes).Cell.Chunks)
	})
}

func TestFilesRemovedUnderARunningNodeAreReportedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		s := c.store(0, 10, 500)
		via := c.holders(0, s)[5]
		n := c.nodes[via]
		synctest.Wait()
		names, err := n.disk.List(n.dir)
		require.NoError(t, err)
		require.NoError(t, n.disk.Remove(n.disk.PathJoin(n.dir, names[0])))
		for _, other := range c.holders(0, s)[:3] {
			defer time.AfterFunc(time.Second, c.nodes[other].hang()).Stop()
		}
		require.NotEmpty(t, c.report(via).Problems)
		time.Sleep(4 * auditTick)
		c.mustBeWhole(0, s)
	})
}

func TestChunkThatNeitherSiteCanReadIsRebuiltFromThePiecesOfBoth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		s := c.store(0, 50, 1000)
		c.wipe(append(c.holders(0, s)[:4], c.holders(cellNodes, s)[2:]...)...)
		time.Sleep(time.Minute)
		c.mustBeWhole(0, s)
		c.mustBeWhole(cellNodes, s)
	})
}

func TestALaggingNodeLeavesWholeAPackThatWasStoredAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		s := c.store(0, 20, 1000)
		c.reclaim(s.refs[:10]...)
		require.NoError(t, c.nodes[0].Compact(t.Context()))
		halfTrimmed, release := c.nodes[0].peer.Log.Snapshot()
		defer release()
		c.reclaim()
		require.NoError(t, c.nodes[0].Compact(t.Context()))
		id := s.refs[0].Pack
		require.Nil(t, c.nodes[0].record(id))

		// The late call, and the same nodes draw the same shards.
		record := &packdir.Pack{Id: id[:], Slots: 20, Stripe: packdir.Get(halfTrimmed, id).Stripe}
		record.Stripe.Begun = c.nodes[0].log.Applied()
		for index, raw := range pack.Split(nil, id, record.AllSlots(), s.chunks) {
			require.NoError(t, c.nodes[record.Stripe.Nodes[index]-1].store.Put(t.Context(), raw, record.Stripe.Begun, false))
		}
		_, err := (&packdir.Command{Register: &packdir.Register{Pack: record}}).Propose(t.Context(), &c.nodes[0].log)
		require.NoError(t, err)
		for _, i := range east {
			c.nodes[i].log.old.Store(&halfTrimmed)
			_, err := c.nodes[i].compactDisk(t.Context(), shard.Thorough)
			require.NoError(t, err)
			c.nodes[i].log.old.Store(nil)
		}
		c.mustBeWhole(0, s)
	})
}
