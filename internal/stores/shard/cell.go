package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// writeHedge is the least wait for a put before a spare node gets the shard too.
	writeHedge = 300 * time.Millisecond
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

type putOutcome struct {
	index int
	node  *site.Node
	err   error
}

// spread is one pack's write in progress.
type spread struct {
	cell     *Cell
	geometry pack.Geometry
	shards   [][]byte
	begun    uint64
	copied   bool
	widened  bool
	spares   []*site.Node
	outcomes chan putOutcome
	latest   [pack.MaxShards]vault.NodeID
	running  [pack.MaxShards]int
	sent     int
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
	w.cell, w.shards, w.spares = c, shards, site.Placement(c.peers, c.freeOn)
	if len(w.spares) < len(shards) {
		return nil, vault.Errorf(vault.Unavailable, "a pack needs %d nodes, and the cell has %d", len(shards), len(w.spares))
	}
	ctx, cancel := context.WithTimeout(ctx, writeTimeout(ctx))
	defer cancel()
	c.dataFirst(w.spares[:len(shards)], w.geometry, len(shards[0]))
	w.outcomes = make(chan putOutcome, len(w.spares))
	for index := range shards {
		w.send(ctx, index)
	}
	var hedge <-chan time.Time
	hedged := false
	holders, start, full := make([]uint32, len(shards)), time.Now(), false
	for done := 0; done < len(shards); {
		select {
		case <-hedge:
			if w.geometry != pack.Narrow && hedged && len(w.spares) == 0 { // its writer can do with fewer nodes
				return nil, vault.Errorf(vault.Unavailable, "fewer than %d of the cell's nodes keep up", len(shards))
			}
			hedged = true
			w.replaceLaggards(ctx, holders)
			hedge = time.After(writeHedge + time.Since(start))
		case o := <-w.outcomes:
			w.running[o.index]--
			full = full || vault.KindOf(o.err) == vault.Full
			switch {
			case holders[o.index] != 0:
				if o.err == nil {
					w.spares = append(w.spares, o.node)
				}
			case o.err == nil:
				holders[o.index] = o.node.Id
				// Lagging means slower than its fellows: when all are slow, spares only add load.
				if done++; done == min(w.geometry.Data(), pack.Narrow.Shards()) {
					hedge = time.After(writeHedge + time.Since(start))
				}
			case !w.send(ctx, o.index) && w.running[o.index] == 0:
				return nil, w.failure(o.err, full)
			}
		}
	}
	// A call that failed or lags may still be using its shard.
	if w.sent == len(shards) {
		buffer.Release()
	}
	return holders, nil
}

func (w *spread) failure(last error, full bool) error {
	if full {
		return CellFull(w.geometry)
	}
	if vault.KindOf(last) == vault.Busy {
		return last
	}
	return vault.Errorf(vault.Unavailable, "fewer than %d of the cell's nodes take shards: %v", w.geometry.Shards(), last)
}

func (w *spread) replaceLaggards(ctx context.Context, holders []uint32) {
	for index, holder := range holders {
		if holder == 0 {
			w.cell.peers.Health().Note(w.latest[index], site.Lagging)
			w.send(ctx, index)
		}
	}
}

// send gives the shard to the next spare, if there is one.
func (w *spread) send(ctx context.Context, index int) bool {
	if len(w.spares) == 0 {
		return false
	}
	spare := w.spares[0]
	node := spare.NodeID()
	w.spares, w.latest[index] = w.spares[1:], node
	w.running[index]++
	w.sent++
	go func() {
		cold := index >= w.geometry.Data() || ctx.Value(coldKey{}) != nil
		request := &PutRequest{Shard: w.shards[index], Begun: w.begun, Copied: w.copied, Widened: w.widened, Cold: cold}
		reply, err := putMethod.Call(ctx, w.cell.peers.Node(node), request)
		if err == nil {
			w.cell.mu.Lock()
			w.cell.free[node] = max(reply.FreeBytes, 1)
			w.cell.mu.Unlock()
		} else if ctx.Err() == nil {
			w.cell.peers.Health().Note(node, site.Lagging)
		}
		w.outcomes <- putOutcome{index, spare, err}
	}()
	return true
}
