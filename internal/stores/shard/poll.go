package shard

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// pollHedge is the least wait for a node's word on its stamps, before all the nodes are asked.
// It is about the time of the trip to the other site, beside which a poll runs.
const pollHedge = 25 * time.Millisecond

// Needed is some slots of a pack that has shards of its own.
type Needed struct {
	Pack     vault.PackID
	Nodes    []uint32
	Geometry pack.Geometry
	// These are as in Holding.
	PackSlots, Untrimmed uint32
	Registered           uint64
	// Slots is narrowed to those of which too few nodes say that they have a piece.
	Slots refset.Slots

	stamps []atomic.Uint64 // by shard
	whole  int             // the shards that have a piece of every slot
	// Of the other shards, more than n have a piece of each slot in pieces[n].
	pieces []refset.Slots
}

// count takes one shard's answer, and reports whether that has met the need.
func (n *Needed) count(lacking refset.Slots) (met bool) {
	if n.Slots == nil {
		return false
	}
	if lacking.Empty() {
		n.whole++
	} else {
		held := slices.Clone(n.Slots).AndNot(lacking)
		n.pieces = append(n.pieces, nil)
		for i := len(n.pieces) - 1; i > 0; i-- {
			n.pieces[i] = n.pieces[i].Or(slices.Clone(n.pieces[i-1]).And(held))
		}
		n.pieces[0] = n.pieces[0].Or(held)
	}
	short := n.Geometry.Data() - n.whole
	if short > len(n.pieces) {
		return false
	}
	if short > 0 {
		n.Slots = n.Slots.AndNot(n.pieces[short-1])
	}
	if short == 0 || n.Slots.Empty() {
		n.Slots = nil
	}
	return n.Slots == nil
}

// Poll asks the nodes what they hold, and takes out of each Slots those that can be read now. A node that does
// not answer holds nothing. It returns once no slot is left, so two nodes that are down or slow cost about pollHedge
// at most. It gives the tips of the logs of the nodes that had answered by then.
func (c *Cell) Poll(ctx context.Context, needs []*Needed) map[vault.NodeID]rsm.Tip {
	for _, n := range needs {
		n.stamps = c.stampsOf(n)
	}
	tips := map[vault.NodeID]rsm.Tip{}
	first := c.newWave(needs, c.spareNodes())
	first.run(ctx, tips)
	if first.stamped && first.open > 0 && ctx.Err() == nil {
		c.newWave(needs, nil).run(ctx, tips)
	}
	return tips
}

// spareNodes returns as many members as a pack can do without: those that are least likely to answer soon.
func (c *Cell) spareNodes() (spare []uint32) {
	self := c.peers.Self().Id
	conditions := map[uint32]site.Condition{}
	for _, member := range c.peers.Members() {
		if member.Id != self {
			spare, conditions[member.Id] = append(spare, member.Id), site.ConditionOf(c.peers, member.NodeID())
		}
	}
	slices.SortStableFunc(spare, func(a, b uint32) int { return cmp.Compare(conditions[a], conditions[b]) })
	return spare[max(len(spare)-vault.CellFailures, 0):]
}

// wave is one question to each of some nodes.
type wave struct {
	peers     site.Peers
	questions []*nodePoll
	latest    map[uint32]*nodePoll
	open      int  // needs that are not met
	stamped   bool // it asks for some shards by their stamps, or not at all
}

// nodePoll is what one call asks of a node.
type nodePoll struct {
	node    vault.NodeID
	request HoldsRequest
	needs   []*Needed           // of each of the request's shards
	byStamp map[stamp][]*Needed // of each of its stamps
	reply   *HoldsReply
}

// newWave asks about every shard in full, unless there are spare nodes. Then it asks for stamps
// where it has them, and leaves out the stamped shards of those nodes.
func (c *Cell) newWave(needs []*Needed, spare []uint32) *wave {
	w := &wave{peers: c.peers, latest: map[uint32]*nodePoll{}}
	for _, n := range needs {
		if n.Slots.Empty() || n.Geometry == 0 {
			continue
		}
		w.open++
		n.whole, n.pieces = 0, nil
		var slots []byte
		for index, node := range n.Nodes {
			if given := n.stamps[index].Load(); given != 0 && spare != nil {
				w.stamped = true
				if !slices.Contains(spare, node) {
					w.questionFor(node).addStamp(given, n)
				}
				continue
			}
			if slots == nil {
				slots = n.Slots.Append(nil)
			}
			q := w.questionFor(node)
			q.needs = append(q.needs, n)
			q.request.Shards = append(q.request.Shards, &Holding{
				Pack: n.Pack[:], Index: uint32(index), Slots: slots,
				PackSlots: n.PackSlots, Untrimmed: n.Untrimmed, Registered: n.Registered,
			})
		}
	}
	return w
}

func (w *wave) questionFor(node uint32) *nodePoll {
	q := w.latest[node]
	if q == nil || len(q.needs)+len(q.byStamp) == maxGets {
		q = &nodePoll{node: vault.NodeID(node), byStamp: map[stamp][]*Needed{}}
		w.latest[node], w.questions = q, append(w.questions, q)
	}
	return q
}

func (q *nodePoll) addStamp(given stamp, n *Needed) {
	others := q.byStamp[given]
	if others == nil {
		q.request.Stamps = append(q.request.Stamps, given)
	}
	q.byStamp[given] = append(others, n)
}

// run returns once all needs are met or all nodes have answered. A wave that goes by stamps gives up on stragglers.
func (w *wave) run(ctx context.Context, tips map[vault.NodeID]rsm.Tip) {
	began, answers := time.Now(), make(chan *nodePoll, len(w.questions))
	for _, q := range w.questions {
		go func() {
			// Cancelling a call that is no longer needed would cost more than its answer.
			q.ask(context.WithoutCancel(ctx), w.peers)
			answers <- q
		}()
	}
	var hedge <-chan time.Time
	for left := len(w.questions); left > 0 && w.open > 0; left-- {
		select {
		case <-ctx.Done():
			return
		case <-hedge:
			return
		case q := <-answers:
			if r := q.reply; r != nil {
				w.open -= q.tally()
				tips[q.node] = rsm.Tip{Lineage: r.Lineage, Life: r.Life, Index: r.LastIndex, Voter: r.Voter}
			}
		}
		// If more than the spare nodes' worth are late, asking the others would not help.
		if w.stamped && hedge == nil && (left-1)*len(w.latest) <= vault.CellFailures*len(w.questions) {
			hedge = time.After(pollHedge + time.Since(began))
		}
	}
}

// ask sets the reply if a sound one comes, and keeps the stamps in it.
func (q *nodePoll) ask(ctx context.Context, peers site.Peers) {
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	reply, err := holdsMethod.Call(ctx, peers.Node(q.node), &q.request)
	if err != nil || len(reply.Lacking) != len(q.needs) || len(reply.Stamps) != len(q.needs) ||
		len(reply.Standing) != len(q.request.Stamps) {
		return
	}
	for i, n := range q.needs {
		n.stamps[q.request.Shards[i].Index].Store(reply.Stamps[i])
	}
	for i, given := range q.request.Stamps {
		if reply.Standing[i] {
			continue
		}
		for _, n := range q.byStamp[given] {
			n.stamps[slices.Index(n.Nodes, uint32(q.node))].CompareAndSwap(given, 0)
		}
		delete(q.byStamp, given)
	}
	q.reply = reply
}

// tally takes the node's answer, and returns how many needs it has met.
func (q *nodePoll) tally() (met int) {
	count := func(n *Needed, lacking refset.Slots) {
		if n.count(lacking) {
			met++
		}
	}
	for _, needs := range q.byStamp {
		for _, n := range needs {
			count(n, nil)
		}
	}
	for i, n := range q.needs {
		if lacking, _, err := refset.Slots(nil).Read(q.reply.Lacking[i]); err == nil {
			count(n, lacking)
		}
	}
	return met
}
