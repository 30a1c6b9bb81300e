package index_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/index"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// withoutPatrol stands for a store so large that the patrol finds nothing in time, unless it owes a round.
func withoutPatrol(t *testing.T, test func(t *testing.T, c *cluster, ids []vault.ChunkID, refs []vault.Ref)) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterWith(t, 1, 3, func(config *index.Config) {
			config.Standby, config.Turn, config.Ahead = true, 1000*time.Hour, 1
		})
		synctest.Wait()
		ids, refs := c.store(4000) // so many that no start checks them again
		time.Sleep(time.Hour)
		c.traffic.reset()
		test(t, c, ids, refs)
	})
}

func (c *cluster) firstSiteEntries() (entries int64) {
	for _, n := range c.nodes[:3] {
		entries += n.index.EntriesWithStandby()
	}
	return entries
}

func TestAMissedDropIsMadeUpWhoeverFails(t *testing.T) {
	restart := func(nodes ...*node) {
		for _, n := range nodes {
			n.crash()
		}
		for _, n := range nodes {
			n.start()
		}
	}
	away := func(are bool, nodes ...*node) {
		for _, n := range nodes {
			n.Down.Store(are)
		}
	}
	for name, story := range map[string]func(nodes []*node, drop func()){
		"both owners are out of reach": func(nodes []*node, drop func()) {
			away(true, nodes[1:]...)
			drop()
			away(false, nodes[1:]...)
		},
		"an owner is out of reach, and the sender crashes": func(nodes []*node, drop func()) {
			away(true, nodes[1])
			drop()
			settle()
			restart(nodes[0])
			settle()
			away(false, nodes[1])
		},
		"the site loses power before it has flushed": func(nodes []*node, drop func()) {
			drop()
			restart(nodes...)
		},
		"one owner is out of reach, and the other crashes": func(nodes []*node, drop func()) {
			away(true, nodes[1])
			drop()
			restart(nodes[2])
			settle()
			away(false, nodes[1])
		},
		"one owner crashes, and relies on the other before that hears what it missed": func(nodes []*node, drop func()) {
			nodes[0].cluster.onCall.Store(new(func(_, _ *node, _ string, request wire.Message) {
				if index.IsNudge(request) {
					time.Sleep(4 * time.Second)
				}
			}))
			away(true, nodes[1])
			drop()
			away(false, nodes[1])
			restart(nodes[2])
		},
		"the owners crash as they hear of it": func(nodes []*node, drop func()) {
			away(true, nodes[1:]...)
			drop()
			settle()
			away(false, nodes[1:]...)
			time.Sleep(time.Second)
			synctest.Wait()
			restart(nodes[1:]...)
		},
		"an owner is out of reach, and word of that is lost": func(nodes []*node, drop func()) {
			away(true, nodes[1])
			drop()
			settle()
			nodes[0].stop()
			require.NoError(t, errors.Join(nodes[0].disk.Remove("index/untold"), nodes[0].disk.Remove("index/standby/untold")))
			away(false, nodes[1])
			nodes[0].start()
			time.Sleep(time.Minute)
			nodes[1].index.Compare()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withoutPatrol(t, func(t *testing.T, c *cluster, ids []vault.ChunkID, refs []vault.Ref) {
				c.reclaimAll()
				story(c.nodes[:3], func() { require.NoError(t, c.nodes[0].index.Drop(t.Context(), ids, refs)) })
				time.Sleep(10 * time.Minute)
				require.Zero(t, c.firstSiteEntries())
			})
		})
	}
}

func TestDropsThatOneOwnerMissedCostNoRound(t *testing.T) {
	for name, story := range map[string]func(n *node, drop func()){
		"it is down": func(n *node, drop func()) { n.stop(); drop(); settle() },
		"it crashes": func(n *node, drop func()) { drop(); n.crash(); settle() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newClusterWith(t, 1, 3, func(config *index.Config) { config.Standby, config.Ahead = true, 1 })
				synctest.Wait()
				ids, refs := c.store(600)
				c.reclaimAll()
				c.store(3000)
				c.store(3000)
				time.Sleep(5 * time.Minute)
				c.traffic.reset()
				story(c.nodes[1], func() { require.NoError(t, c.nodes[0].index.Drop(t.Context(), ids, refs)) })
				c.nodes[1].start()
				settle()
				require.EqualValues(t, 2*6000, c.firstSiteEntries())
				require.Less(t, c.traffic.checked.Load(), int64(1000), "a share of the index has been read")
			})
		})
	}
}

func (n *node) journalNames(t *testing.T, ids []vault.ChunkID) (count int) {
	for _, name := range n.journalFiles() {
		file, err := n.disk.Open("index/entries.journal/" + name)
		require.NoError(t, err)
		rows, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		for _, id := range ids {
			count += bytes.Count(rows, id[:])
		}
	}
	return count
}

func TestANameThatIsCopiedLateStaysOutOfTheJournal(t *testing.T) {
	withoutPatrol(t, func(t *testing.T, c *cluster, ids []vault.ChunkID, _ []vault.Ref) {
		c.reclaimAll() // and the other site has yet to drop them
		n := c.nodes[1]
		n.stop()
		n.disk = disktest.New()
		n.start()
		settle()
		require.Positive(t, c.traffic.pulled.Load())
		require.Zero(t, n.index.EntriesWithStandby())
		require.NotEmpty(t, n.journalFiles())
		require.Zero(t, n.journalNames(t, ids))
	})
}

func TestTheSitesDoNotHandAPurgedNameToAndFro(t *testing.T) {
	withoutPatrol(t, func(t *testing.T, c *cluster, _ []vault.ChunkID, _ []vault.Ref) {
		ids := randomIDs(300)
		c.nodes[0].index.Publish(t.Context(), ids, c.pack(0, ids)) // it is never registered
		time.Sleep(time.Hour)
		once := c.nodes[1].journalNames(t, ids)
		require.Positive(t, once)
		more := randomIDs(300) // at one site, so that the digests differ
		require.NoError(t, c.nodes[0].index.Restore(t.Context(), more, c.register(c.pack(0, more)), false))
		c.nodes[1].index.Compare()
		require.EqualValues(t, 2*4300, c.firstSiteEntries())
		settle()
		require.Equal(t, once, c.nodes[1].journalNames(t, ids))
	})
}
