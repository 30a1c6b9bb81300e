package repair_test

import (
	"bytes"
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
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/repair"
	"github.com/lockvault/lockvault/internal/stores/shard"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestCompactTakesReclaimedBytesOffEveryDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 100, 2000)
		live, dead := s.Part(0, 90), s.Part(90, 100)
		require.True(t, bytes.Contains(c.EastDisks(), dead.Chunks[0].Sealed[:32]))
		c.Reclaim(live.Refs...)
		require.Positive(t, c.Report(0).Cell.OldestDeadByteAge)
		require.NoError(t, c.Nodes[3].Repair.Compact(t.Context()))

		disks, liveBytes := c.EastDisks(), 0
		for i, chunk := range dead.Chunks {
			require.False(t, bytes.Contains(disks, chunk.Sealed[:32]) || bytes.Contains(disks, chunk.ID[:8]))
			ref, _ := c.Index[0].Dropped.Load(chunk.ID)
			require.Equal(t, dead.Refs[i], ref)
		}
		for _, chunk := range live.Chunks {
			_, dropped := c.Index[0].Dropped.Load(chunk.ID)
			require.False(t, dropped)
			liveBytes += len(chunk.Sealed)
		}
		c.MustBeWhole(0, live)
		cell := c.Report(0).Cell
		require.EqualValues(t, [3]int{90, liveBytes, 0}, [3]int{int(cell.Chunks), int(cell.ChunkBytes), int(cell.OldestDeadByteAge)})
		ids, err := c.Nodes[1].Table(t.Context(), c.Nodes[1].Record(s.Refs[0].Pack))
		require.NoError(t, err)
		require.Equal(t, []vault.ChunkID{s.Chunks[89].ID, {}}, ids[89:91])
		lost, _, err := c.Nodes[0].Repair.Verify(t.Context(), refset.Of(s.Refs...), false)
		require.NoError(t, err)
		require.Equal(t, dead.Refs, slices.Collect(lost.All()))

		c.Reclaim()
		require.NoError(t, c.Nodes[3].Repair.Compact(t.Context()))
		require.Empty(t, c.EastDisks())
		require.Zero(t, c.Report(0).Cell.Packs)
	})
}

func TestDeadBytesGoByThemselvesWithinTheDeadlineDespiteRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1, func(n *packstest.Node) { n.Peer.Map().Settings.CompactionDeadline = int64(4 * time.Hour) })
		s := c.Store(0, 100, 2000)
		c.Reclaim(s.Refs[1:]...)
		time.Sleep(20 * time.Minute)
		require.True(t, bytes.Contains(c.EastDisks(), s.Chunks[0].Sealed[:32]), "one in a hundred is not worth it yet")
		require.Greater(t, c.Report(0).Cell.OldestDeadByteAge, int64(19*time.Minute))
		for range 8 {
			for _, i := range packstest.East[1:] {
				c.Nodes[i].Halt()
				c.Start(i)
			}
			time.Sleep(10 * time.Minute)
		}
		require.False(t, bytes.Contains(c.EastDisks(), s.Chunks[0].Sealed[:32]))
		require.Zero(t, c.Report(0).Cell.OldestDeadByteAge)
		c.MustBeWhole(0, s.Part(1, 100))
	})
}

func TestExpiredBytesWaitUntilAskedForOrAnErasedOneJoinsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1, func(n *packstest.Node) { n.Peer.Map().Settings.CompactionDeadline = int64(time.Hour) })
		s := c.Store(0, 100, 2000)
		stays := func(slot int) bool {
			disks := c.EastDisks()
			return bytes.Contains(disks, s.Chunks[slot].Sealed[:32]) || bytes.Contains(disks, s.Chunks[slot].ID[:8])
		}
		expire := func(slot int) {
			c.SweepTwice(packdir.Marks{Live: refset.Of(s.Refs[slot+1:]...), Expired: refset.Of(s.Refs...)})
			time.Sleep(2 * time.Hour)
			require.True(t, stays(slot))
			require.Zero(t, c.Report(0).Cell.OldestDeadByteAge, "nothing is overdue")
		}
		expire(0)
		c.SweepTwice(packdir.Marks{Live: refset.Of(s.Refs[2:]...), Erased: refset.Of(s.Refs[1])})
		time.Sleep(time.Hour / 2)
		require.False(t, stays(1))
		for _, i := range packstest.East {
			require.Less(t, c.Nodes[i].Disk().Compacted(), uint64(4000), "two pieces and a table")
		}
		expire(2)
		require.NoError(t, c.Nodes[0].Repair.Compact(t.Context()))
		require.False(t, stays(2))
		c.MustBeWhole(0, s.Part(3, 100))
	})
}

func TestANodeThatMissedACompactionWipesItsExpiredBytesLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1, func(n *packstest.Node) { n.Peer.Map().Settings.CompactionDeadline = int64(time.Hour) })
		s := c.Store(0, 100, 2000)
		c.SweepTwice(packdir.Marks{Live: refset.Of(s.Refs[1:]...), Expired: refset.Of(s.Refs...)})
		time.Sleep(time.Minute)
		holders := c.Nodes[0].Record(s.Refs[0].Pack).Stripe.Nodes
		away := int(slices.Max(holders[:vault.PackDataShards])) - 1 // not the leader
		quarter := len(vault.ChunkID{}) / vault.PackDataShards
		piece := s.Chunks[0].ID[slices.Index(holders, uint32(away+1))*quarter:][:quarter]
		require.True(t, bytes.Contains(c.EastDisks(), piece))
		c.Nodes[away].Halt()
		require.NoError(t, c.Nodes[0].Repair.Compact(t.Context()))
		c.Start(away)
		time.Sleep(time.Hour)
		require.False(t, bytes.Contains(c.EastDisks(), piece))
		c.MustBeWhole(0, s.Part(1, 100))
	})
}

func TestACellThatFillsUpTakesItsDeadSpaceBackUnasked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1, func(n *packstest.Node) { n.Capacity = 1 << 20 })
		var live, all []vault.Ref
		fill := func(most int) (err error) {
			for i := 0; err == nil && i < most; i++ {
				var s packstest.Stored
				if s, err = c.TryStore(0, packstest.RandomChunks(20, 4000)); err == nil {
					live, all = append(live, s.Refs[4:]...), append(all, s.Refs...)
				}
			}
			return err
		}
		require.NoError(t, fill(45))
		for _, via := range []int{0, packstest.CellNodes} {
			c.SweepTwiceAt(via, packdir.Marks{Live: refset.Of(live...), Expired: refset.Of(all...)})
		}
		time.Sleep(time.Minute)
		require.Equal(t, vault.Full, vault.KindOf(fill(100)))
		time.Sleep(time.Minute)
		require.NoError(t, fill(5))
	})
}

func TestDeadNodesShardsAreRebuiltAndItsOldOnesDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		var all []packstest.Stored
		for range 20 {
			all = append(all, c.Store(0, 10, 500))
		}
		c.Nodes[6].Halt()
		c.Nodes[7].Halt()
		cell := c.Report(0).Cell
		require.Positive(t, cell.DegradedPacks)
		require.EqualValues(t, 2, cell.WorstMissingShards)
		time.Sleep(repair.DeadGrace + 3*repair.AuditTick)
		c.MustBeWhole(0, all...)
		c.Start(6)
		synctest.Wait()
		require.Zero(t, c.Nodes[6].Disk().Space().Used)
	})
}

func TestLeavingNodeIsDrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 10, 500)
		gone := c.Holders(0, s)[1]
		for _, n := range c.Nodes {
			n.Halt()
		}
		c.Nodes[gone].Peer.Self().Leaving = true
		for i := range c.Nodes {
			c.Start(i)
		}
		time.Sleep(3 * repair.AuditTick)
		require.NotContains(t, c.Holders(0, s), gone)
		c.MustBeWhole(0, s)
	})
}

func TestR16_EmptyAndRolledBackDisksAreRefilled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		all := []packstest.Stored{c.Store(0, 10, 500)}
		old := c.Nodes[2].FS.(*disktest.Disk).CrashClone(vfs.CrashCloneCfg{})
		for range 10 {
			all = append(all, c.Store(0, 10, 500))
		}
		c.Net.Cut.Store(true) // the cell alone is enough
		c.Nodes[2].Halt()
		c.Nodes[2].FS = old
		c.Start(2)
		c.Wipe(5)
		time.Sleep(2 * repair.AuditTick)
		c.MustBeWhole(0, all...)
	})
}

func TestMoreThanTwoLostShardsComeFromTheTwin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 200, 64<<10)
		c.Net.Cut.Store(true)
		c.Wipe(packstest.East...)
		time.Sleep(time.Minute)
		report := c.Report(c.Holders(0, s)[0])
		require.NotEmpty(t, report.Problems)
		require.EqualValues(t, 6, report.Cell.WorstMissingShards)
		require.Zero(t, report.Cell.LostPacks, "the twin has not said so")
		c.Net.Cut.Store(false)
		time.Sleep(2 * repair.AuditTick)
		c.MustBeWhole(0, s)
	})
}

func TestRotIsNeverServedAndIsRepaired(t *testing.T) {
	for name, find := range map[string]func(*packstest.Cluster, packstest.Stored){
		"by a read": func(c *packstest.Cluster, s packstest.Stored) { c.MustRead(0, s) },
		"by a check": func(c *packstest.Cluster, s packstest.Stored) {
			lost, _, err := c.Nodes[0].Repair.Verify(c.Context(), refset.Of(s.Refs...), true)
			require.NoError(c, err)
			require.Empty(c, lost)
		},
		"by the scrub after a start": func(c *packstest.Cluster, s packstest.Stored) {
			for _, i := range c.Holders(0, s)[:2] {
				c.Nodes[i].Halt()
				c.Start(i)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := packstest.New(t, 1)
				s := c.Store(0, 50, 1000)
				c.Rot(c.Holders(0, s)[:2]...)
				find(c, s)
				time.Sleep(3 * repair.AuditTick)
				c.MustBeWhole(0, s)
			})
		})
	}
}

func TestChunkLostAtBothSitesIsMarkedAndTheRestStillReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 50, 1000)
		c.Rot(append(c.Holders(0, s)[:3], c.Holders(packstest.CellNodes, s)[:3]...)...)
		lost, _, err := c.Nodes[0].Repair.Verify(t.Context(), refset.Of(s.Refs...), true)
		require.NoError(t, err)
		require.Equal(t, 1, lost.Len())
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, c.Report(0).Cell.LostPacks)
		sealed, err := c.Nodes[0].Read(t.Context(), s.Refs, packs.Restore)
		require.NoError(t, err)
		var rest packstest.Stored
		for i, ref := range s.Refs {
			if require.Equal(t, lost.Has(ref), sealed[i] == nil); sealed[i] != nil {
				rest.Refs, rest.Chunks = append(rest.Refs, ref), append(rest.Chunks, s.Chunks[i])
			}
		}
		c.Reclaim(rest.Refs...)
		time.Sleep(time.Minute)
		c.MustBeWhole(0, rest)
	})
}

func TestOrphansGoOnlyOnceTheyCanNeverBeRegistered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		id, begun := vault.NewPackID(0, 1, 1), c.Nodes[0].Peer.Log.Applied()
		chunks := packstest.RandomChunks(1, 100)
		nodes, err := c.Nodes[0].Cell().Write(t.Context(), id, pack.Narrow, refset.Slots{1}, chunks, pack.Sum(0, chunks), begun)
		require.NoError(t, err)
		compacted := make(chan error)
		go func() { compacted <- c.Nodes[0].Repair.Compact(t.Context()) }()
		time.Sleep(repair.OrphanAge - time.Second)
		require.Len(t, c.Nodes[nodes[0]-1].Disk().List(), 1, "its writer may still be at work")
		require.NoError(t, <-compacted)
		require.Empty(t, c.EastDisks())
		late := &packdir.Pack{Id: id[:], Slots: 1, Stripe: &packdir.Stripe{Nodes: nodes, DataShards: 4, ParityShards: 2, Begun: begun}}
		_, err = (&packdir.Command{Register: &packdir.Register{Pack: late}}).Propose(t.Context(), c.Nodes[0].Peer.Log)
		require.ErrorIs(t, err, vault.Busy)
	})
}

func TestFullCellRefusesNewPacksAndWinsSpaceBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1, func(n *packstest.Node) {
			if n.Peer.Self().Site == 0 {
				n.Capacity = 200 << 10
			}
		})
		first := c.Store(0, 20, 4000)
		var err error
		for i := 0; err == nil && i < 100; i++ {
			_, err = c.TryStore(packstest.CellNodes*(i%2), packstest.RandomChunks(20, 4000))
		}
		require.Equal(t, vault.Full, vault.KindOf(err))
		c.MustRead(0, first)
		time.Sleep(2 * repair.OrphanAge)
		c.Reclaim(first.Refs...)
		require.NoError(t, c.Nodes[0].Repair.Compact(t.Context()))
		c.MustBeWhole(0, first, c.Store(0, 20, 4000))
	})
}

func TestR8_PullCopiesAPackWithoutItsReclaimedSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		id, chunks := vault.NewPackID(0, 1, 1), packstest.RandomChunks(3, 100)
		twin := c.Nodes[packstest.West]
		require.ErrorIs(t, twin.Pull(t.Context(), id), vault.NotFound)
		_, err := c.Nodes[0].StoreHere(t.Context(), id, pack.Narrow, chunks, pack.Sum(0, chunks))
		require.NoError(t, err)
		s := packstest.Stored{Chunks: chunks[1:], Refs: []vault.Ref{{Pack: id, Slot: 1}, {Pack: id, Slot: 2}}}
		c.Reclaim(s.Refs...)
		require.NoError(t, twin.Pull(t.Context(), id))
		c.Net.Cut.Store(true)
		c.MustBeWhole(packstest.CellNodes, s)
		require.EqualValues(t, 2, c.Report(packstest.CellNodes).Cell.Chunks)
	})
}

func TestFilesRemovedUnderARunningNodeAreReportedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 10, 500)
		via := c.Holders(0, s)[5]
		n := c.Nodes[via]
		synctest.Wait()
		names, err := n.FS.List(n.Dir)
		require.NoError(t, err)
		require.NoError(t, n.FS.Remove(n.FS.PathJoin(n.Dir, names[0])))
		for _, other := range c.Holders(0, s)[:3] {
			defer time.AfterFunc(time.Second, c.Nodes[other].Hang()).Stop()
		}
		require.NotEmpty(t, c.Report(via).Problems)
		time.Sleep(4 * repair.AuditTick)
		c.MustBeWhole(0, s)
	})
}

func TestChunkThatNeitherSiteCanReadIsRebuiltFromThePiecesOfBoth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 50, 1000)
		c.Wipe(append(c.Holders(0, s)[:4], c.Holders(packstest.CellNodes, s)[2:]...)...)
		time.Sleep(time.Minute)
		c.MustBeWhole(0, s)
		c.MustBeWhole(packstest.CellNodes, s)
	})
}

func TestPoolingAWholePackTakesNoCrossingForEachSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 1000, 100)
		c.Wipe(append(c.Holders(0, s)[:4], c.Holders(packstest.CellNodes, s)[2:]...)...)
		for _, node := range c.Nodes {
			node.Delay.Store(int64(100 * time.Millisecond))
		}
		time.Sleep(time.Minute)
		c.MustBeWhole(0, s)
	})
}

func TestALaggingNodeLeavesWholeAPackThatWasStoredAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 20, 1000)
		c.Reclaim(s.Refs[:10]...)
		require.NoError(t, c.Nodes[0].Repair.Compact(t.Context()))
		halfTrimmed, release := c.Nodes[0].Peer.Log.Snapshot()
		defer release()
		c.Reclaim()
		require.NoError(t, c.Nodes[0].Repair.Compact(t.Context()))
		id := s.Refs[0].Pack
		require.Nil(t, c.Nodes[0].Record(id))

		// The late call, and the same nodes draw the same shards.
		record := &packdir.Pack{Id: id[:], Slots: 20, Stripe: packdir.Get(halfTrimmed, id).Stripe}
		record.Stripe.Begun = c.Nodes[0].Log.Applied()
		for index, raw := range pack.Narrow.Split(nil, id, record.AllSlots(), s.Chunks) {
			require.NoError(t, c.Nodes[record.Stripe.Nodes[index]-1].Disk().Put(t.Context(), raw, record.Stripe.Begun, false))
		}
		_, err := (&packdir.Command{Register: &packdir.Register{Pack: record}}).Propose(t.Context(), &c.Nodes[0].Log)
		require.NoError(t, err)
		for _, i := range packstest.East {
			c.Nodes[i].Log.Old.Store(&halfTrimmed)
			_, err := c.Nodes[i].Repair.CompactDisk(t.Context(), shard.Thorough)
			require.NoError(t, err)
			c.Nodes[i].Log.Old.Store(nil)
		}
		c.MustBeWhole(0, s)
	})
}
