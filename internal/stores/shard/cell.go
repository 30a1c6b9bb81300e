package shard

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Cell writes and reads the shards of this node's cell.
type Cell struct {
	usualAnswer atomic.Int64 // a time.Duration: how long reads have lately taken

	peers   site.Peers
	stamped *lru.Cache[vault.PackID, *stampedPack]

	mu   sync.Mutex
	free map[vault.NodeID]int64 // as each node last told
	// dataGiven counts the bytes of data shards that this node has sent to each.
	dataGiven map[vault.NodeID]int64
	mostData  int64
}

// NewCell returns a Cell.
func NewCell(peers site.Peers) *Cell {
	stamped, _ := lru.New[vault.PackID, *stampedPack](maxStampedPacks) // it refuses only a size below one
	return &Cell{peers: peers, stamped: stamped, free: map[vault.NodeID]int64{}, dataGiven: map[vault.NodeID]int64{}}
}

// Free estimates the bytes that the cell's disks can still take, from those that have told.
func (c *Cell) Free() (free int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, one := range c.free {
		free += min(one, 1<<56)
	}
	return free / int64(max(len(c.free), 1)) * int64(len(c.peers.Members()))
}

func (c *Cell) freeOn(node *site.Node) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.free[node.NodeID()]
}

// spread is how one pack is written.
type spread struct {
	geometry pack.Geometry
	begun    uint64
	copied   bool
	widened  bool
}

// Write codes the chunks, one for each slot, makes the shards durable on different nodes, and returns which.
// A node that fails or lags is replaced by a spare; a copy that loses the race is an orphan. sum is
// pack.Sum of the chunks, from when they were known to be right.
func (c *Cell) Write(
	ctx context.Context, id vault.PackID, g pack.Geometry, slots refset.Slots, chunks []pack.Chunk, sum uint32, begun uint64,
) ([]uint32, error) {
	return c.write(ctx, &spread{geometry: g, begun: begun}, id, slots, chunks, sum)
}

// WriteCopy is Write for a pack that the site has lost. As a repair, it may use some of the headroom.
func (c *Cell) WriteCopy(
	ctx context.Context, id vault.PackID, g pack.Geometry, slots refset.Slots, chunks []pack.Chunk, sum uint32, begun uint64,
) ([]uint32, error) {
	return c.write(ctx, &spread{geometry: g, begun: begun, copied: true}, id, slots, chunks, sum)
}

func (c *Cell) write(ctx context.Context, w *spread, id vault.PackID, slots refset.Slots, chunks []pack.Chunk, sum uint32) ([]uint32, error) {
	buffer := pack.NewBuffer()
	shards, found := w.geometry.SplitAndSum(buffer, id, slots, chunks)
	if found != sum {
		return nil, vault.Errorf(vault.Failed, "the chunks of pack %s changed in memory after they were checked, and were not stored", id)
	}
	nodes := site.Placement(c.peers, c.freeOn)
	if len(nodes) < len(shards) {
		return nil, vault.Errorf(vault.Unavailable, "a pack needs %d nodes, and the cell has %d", len(shards), len(nodes))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.dataFirst(nodes[:len(shards)], w.geometry, len(shards[0]))
	var full atomic.Bool
	holders, spared, err := site.Spread{
		Nodes: nodes, Pieces: len(shards), Fellows: min(w.geometry.Data(), pack.Narrow.Shards()), Reuse: true,
		Impatient: w.geometry != pack.Narrow, // its writer can do with fewer nodes
		Put: func(ctx context.Context, index int, to *site.Node) error {
			cold := index >= w.geometry.Data() || ctx.Value(coldKey{}) != nil
			err := c.put(ctx, to.NodeID(), &PutRequest{Shard: shards[index], Begun: w.begun, Copied: w.copied, Widened: w.widened, Cold: cold})
			if vault.KindOf(err) == vault.Full {
				full.Store(true)
			}
			return err
		},
	}.Run(ctx, c.peers.Health())
	if err != nil {
		return nil, w.failure(err, full.Load())
	}
	if !spared { // a call that failed or lags may still be using its shard
		buffer.Release()
	}
	return holders, nil
}

func (w *spread) failure(last error, full bool) error {
	switch {
	case errors.Is(last, site.ErrLaggards):
		return vault.Errorf(vault.Unavailable, "fewer than %d of the cell's nodes keep up", w.geometry.Shards())
	case full:
		return CellFull(w.geometry)
	case vault.KindOf(last) == vault.Busy:
		return last
	}
	return vault.Errorf(vault.Unavailable, "fewer than %d of the cell's nodes take shards: %v", w.geometry.Shards(), last)
}

func (c *Cell) put(ctx context.Context, node vault.NodeID, request *PutRequest) error {
	call, done := c.whileAdvancing(ctx, node, writeTimeout(ctx), &AdvanceRequest{Writes: true})
	defer done()
	reply, err := putMethod.Call(call, c.peers.Node(node), request)
	if err == nil {
		c.mu.Lock()
		c.free[node] = max(reply.FreeBytes, 1)
		c.mu.Unlock()
	} else if ctx.Err() == nil {
		c.peers.Health().Note(node, site.Lagging)
	}
	return err
}
