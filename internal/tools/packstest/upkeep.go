package packstest

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/shard"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// Holders returns the nodes with the shards of the first pack, at the site of node via.
func (c *Cluster) Holders(via int, s Stored) (nodes []int) {
	for _, id := range c.Nodes[via].Located(s.Refs[0].Pack).Stripe.Nodes {
		nodes = append(nodes, int(id)-1)
	}
	return nodes
}

// Reclaim runs two cycles in east's first cell, in which only the refs are marked.
func (c *Cluster) Reclaim(marked ...vault.Ref) {
	c.SweepTwice(packdir.Marks{Live: refset.Of(marked...)})
}

// SweepTwice runs two cycles in east's first cell.
func (c *Cluster) SweepTwice(marks packdir.Marks) { c.SweepTwiceAt(0, marks) }

// SweepTwiceAt runs two cycles in the cell of node via.
func (c *Cluster) SweepTwiceAt(via int, marks packdir.Marks) {
	log := c.Nodes[via].Peer.Log
	for range 2 {
		state, release := log.Snapshot()
		for command := range packdir.Sweeps(state, packdir.Cycle(state)+1, marks, time.Now().UnixMilli()) {
			_, err := command.Propose(c.Context(), log)
			require.NoError(c, err)
		}
		release()
	}
}

// Files rewrites each file on the nodes' disks with what change returns.
func (c *Cluster) Files(change func(raw []byte) []byte, nodes ...int) {
	for _, i := range nodes {
		n := c.Nodes[i]
		names, err := n.FS.List(n.Dir)
		require.NoError(c, err)
		for _, name := range names {
			if name == "places" { // a folder, with no bytes of chunks
				continue
			}
			file, err := n.FS.OpenReadWrite(n.FS.PathJoin(n.Dir, name), vfs.WriteCategoryUnspecified)
			require.NoError(c, err)
			raw, err := io.ReadAll(file)
			require.NoError(c, err)
			_, err = file.WriteAt(change(raw), 0)
			require.NoError(c, err)
			require.NoError(c, file.Close())
		}
	}
}

// East is the nodes of east's first cell.
var East = []int{0, 1, 2, 3, 4, 5, 6, 7}

// EastDisks returns all that their files hold.
func (c *Cluster) EastDisks() (all []byte) {
	c.Files(func(raw []byte) []byte { all = append(all, raw...); return nil }, East...)
	return all
}

// Rot flips a bit in each of the nodes' files.
func (c *Cluster) Rot(nodes ...int) {
	c.Files(func(raw []byte) []byte { raw[len(raw)/2] ^= 1; return raw }, nodes...)
}

// Wipe restarts the nodes on empty disks.
func (c *Cluster) Wipe(nodes ...int) {
	for _, i := range nodes {
		c.Nodes[i].Halt()
		c.Nodes[i].FS = disktest.New()
	}
	for _, i := range nodes {
		c.Start(i)
	}
}

// Report returns a node's report, as a leader gives it.
func (c *Cluster) Report(via int) *api.NodeReport {
	synctest.Wait()
	report := &api.NodeReport{Cell: &api.CellReport{}}
	c.Nodes[via].Repair.Report(report)
	return report
}

// MustBeWhole checks the report, and then that it is true: all shards have every chunk.
func (c *Cluster) MustBeWhole(via int, all ...Stored) {
	c.Helper()
	report := c.Report(via)
	require.Empty(c, report.Problems)
	require.Zero(c, report.Cell.DegradedPacks+report.Cell.LostPacks+uint64(report.Cell.WorstMissingShards))
	for _, s := range all {
		c.MustRead(via, s)
		for id, slots := range refset.Of(s.Refs...) {
			wants := []*shard.Want{{Pack: id, Slots: slots}}
			require.NoError(c, c.Nodes[via].Gather(c.Context(), wants, shard.Everything))
			for slot := range slots.All() {
				require.Equal(c, len(wants[0].Nodes), wants[0].Shards.Holding(slot))
			}
		}
	}
}

// Part returns some of the chunks.
func (s Stored) Part(from, to int) Stored { return Stored{s.Chunks[from:to], s.Refs[from:to]} }

// With returns the chunks of both.
func (s Stored) With(o Stored) Stored {
	return Stored{slices.Concat(s.Chunks, o.Chunks), slices.Concat(s.Refs, o.Refs)}
}

// Only returns the chunks at the places that it is told to keep.
func (s Stored) Only(keep func(int) bool) (kept Stored) {
	for i := range s.Refs {
		if keep(i) {
			kept = kept.With(s.Part(i, i+1))
		}
	}
	return kept
}

// OnDisk is a cluster with real disks and syncs, but neither Raft nor sockets.
func OnDisk(b *testing.B) *Cluster {
	b.Helper()
	return New(b, 1, func(n *Node) { n.FS, n.Dir = vfs.Default, b.TempDir() })
}

// Fill stores many packs.
func (c *Cluster) Fill(many, count, size int) (refs []vault.Ref) {
	for i := range many {
		refs = append(refs, c.Store(i%CellNodes, count, size).Refs...)
	}
	return refs
}
