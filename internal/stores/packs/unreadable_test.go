package packs_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// withoutWest keeps east from repairing itself.
func withoutWest(c *packstest.Cluster) {
	for _, n := range c.Nodes[packstest.West:] {
		n.Halt()
	}
}

func unreadable(c *packstest.Cluster, via int, s packstest.Stored) int {
	return c.Nodes[via].Unreadable(c.Context(), refset.Of(s.Refs...)).Len()
}

func TestR19_FourNodesMustAnswerAndTwoDelayNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 10, 1000)
		holders, began := c.Holders(0, s), time.Now()
		c.Nodes[holders[0]].Halt()
		defer c.Nodes[holders[1]].Hang()()
		require.Zero(t, unreadable(c, holders[5], s))
		require.Equal(t, began, time.Now())
		c.Nodes[holders[2]].Halt()
		require.Equal(t, len(s.Refs), unreadable(c, holders[5], s))
	})
}

func TestR19_FilesThatWereRemovedUnnoticedHoldNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 10, 1000)
		withoutWest(c)
		for _, i := range c.Holders(0, s)[:3] {
			n := c.Nodes[i]
			names, err := n.FS.List(n.Dir)
			require.NoError(t, err)
			for _, name := range names {
				if strings.HasSuffix(name, ".seg") {
					require.NoError(t, n.FS.Remove(n.FS.PathJoin(n.Dir, name)))
				}
			}
		}
		require.Equal(t, len(s.Refs), unreadable(c, 0, s))
	})
}

// harmSegments applies a harm to each of a node's segments.
func harmSegments(t *testing.T, n *packstest.Node, harm func(path string) error) {
	names, err := n.FS.List(n.Dir)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".seg") {
			require.NoError(t, harm(n.FS.PathJoin(n.Dir, name)))
		}
	}
}

func TestR19_AStampFromAnEarlierPollHidesNoLoss(t *testing.T) {
	for name, lose := range map[string]func(*testing.T, *packstest.Cluster, int){
		"halted":    func(_ *testing.T, c *packstest.Cluster, i int) { c.Nodes[i].Halt() },
		"wiped":     func(_ *testing.T, c *packstest.Cluster, i int) { c.Wipe(i) },
		"forgotten": func(_ *testing.T, c *packstest.Cluster, i int) { c.Nodes[i].Disk().Remove(c.Nodes[i].Disk().List()) },
		"removed":   func(t *testing.T, c *packstest.Cluster, i int) { harmSegments(t, c.Nodes[i], c.Nodes[i].FS.Remove) },
		"cut short": func(t *testing.T, c *packstest.Cluster, i int) {
			harmSegments(t, c.Nodes[i], func(path string) error {
				empty, err := c.Nodes[i].FS.Create(path, "")
				require.NoError(t, err)
				return empty.Close()
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := packstest.New(t, 1)
				s := c.Store(0, 10, 1000)
				withoutWest(c)
				holders := c.Holders(0, s)
				require.Zero(t, unreadable(c, holders[5], s))
				synctest.Wait()
				c.Nodes[holders[0]].Halt()
				c.Nodes[holders[1]].Halt()
				require.Zero(t, unreadable(c, holders[5], s))
				lose(t, c, holders[2])
				require.Equal(t, len(s.Refs), unreadable(c, holders[5], s))
			})
		})
	}
}

func TestR19_TwoNodesThatHangHardlyDelayAPollByStamps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 10, 1000)
		holders := c.Holders(0, s)
		for first := range 4 {
			require.Zero(t, unreadable(c, holders[5], s))
			synctest.Wait()
			began, wakeOne, wakeOther := time.Now(), c.Nodes[holders[first]].Hang(), c.Nodes[holders[first+1]].Hang()
			require.Zero(t, unreadable(c, holders[5], s))
			require.LessOrEqual(t, time.Since(began), 25*time.Millisecond)
			wakeOne()
			wakeOther()
		}
	})
}

// Each of the cut shards has more slots than are asked for, so a count would pass them.
func TestR19_PiecesAreCountedForEachSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 10, 1000)
		withoutWest(c)
		id, holders := s.Refs[0].Pack, c.Holders(0, s)
		c.Wipe(holders...)
		synctest.Wait()
		for index, i := range holders {
			left := s.Only(func(slot int) bool { return slot != index && (slot != 9 || index >= 3) })
			cut := pack.Narrow.Split(nil, id, refset.Of(left.Refs...)[id], left.Chunks)[index]
			require.NoError(t, c.Nodes[i].Disk().Put(t.Context(), cut, c.Nodes[i].Log.Applied(), true))
		}
		for range 2 { // the second time from the tables that the nodes remember
			require.Equal(t, refset.Of(s.Refs[9]).Encode(), c.Nodes[0].Unreadable(t.Context(), refset.Of(s.Refs[0], s.Refs[4], s.Refs[9])).Encode())
		}
	})
}

func TestR19_MembersOfAMergedPackAreFoundThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		var all packstest.Stored
		for range 64 {
			all = all.With(c.Store(0, 10, 1000))
		}
		live := all.Only(func(i int) bool { return i%3 != 1 })
		c.Reclaim(live.Refs...)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, c.Report(0).Cell.Packs)
		require.Zero(t, unreadable(c, 0, live))
		require.Equal(t, len(all.Refs)-len(live.Refs), unreadable(c, 0, all))

		holders := c.Holders(0, live)
		for _, i := range holders[:vault.PackParityShards+1] {
			c.Nodes[i].Halt()
		}
		require.Equal(t, len(live.Refs), unreadable(c, holders[5], live))
	})
}
