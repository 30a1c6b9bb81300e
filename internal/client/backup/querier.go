package backup

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A query holds up to one part in queryShare of the most that the budget may be. Under a limit of rate, it also holds no greater part of what has been asked before.
// While queries find all their chunks, no put needs that budget, and they hold up to one part in largeQueryShare.
const queryShare, largeQueryShare = 4, 2

// querier asks about several groups of plain chunks at once, since a query costs the nodes a round of calls whatever
// its size. Each group is then sealed by itself, which keeps many cores busy, and they fill the puts in their order.
//
// Its callers take turns: they hold the lock of the packer's plain gatherer, or no add is under way.
type querier struct {
	*packer
	running sync.WaitGroup

	// waiting is left out of the budget. The walk, which alone can fill the query, might otherwise wait for it.
	waiting                     []*group
	waitingBytes, waitingChunks int
	askedBytes                  int
	packed                      chan struct{} // closed once the last group that was asked about is in the puts
	foundAll                    atomic.Bool   // said the last answer
}

func (q *querier) add(g *group) {
	if q.askedBytes+q.waitingBytes == 0 {
		// What a Save took from now on would need puts of its own, one after another. The upload opens while the query fills.
		q.run.save.stopTaking()
		q.running.Go(func() { _, _ = q.run.needUpload() }) // a failure fails the run
	}
	if q.waitingChunks+len(g.wants) > api.MaxBatchChunks {
		q.dispatch()
	}
	size := len(g.buffer.Bytes)
	q.waiting = append(q.waiting, g)
	q.waitingBytes += size
	q.waitingChunks += len(g.wants)
	q.budget.add(-size)
	if grown := q.waitingBytes + size; grown > q.usualBytes() && !q.mayBeLarge(grown) {
		q.dispatch()
	}
}

func (q *querier) usualBytes() int {
	if q.run.BytesPerSecond > 0 { // it sends its first chunks early
		return min(q.askedBytes, q.budget.ceiling()) / queryShare
	}
	return q.budget.ceiling() / queryShare
}

// mayBeLarge reports whether a query of so many bytes fits in the memory that puts have left idle.
func (q *querier) mayBeLarge(bytes int) bool {
	return q.foundAll.Load() && bytes <= min(q.budget.unused(), q.askedBytes, q.budget.ceiling()/largeQueryShare)
}

// finish returns once every chunk that was added is settled or sealed.
func (q *querier) finish() {
	q.dispatch()
	q.running.Wait()
}

func (q *querier) dispatch() {
	groups := q.waiting
	if len(groups) == 0 {
		return
	}
	excused := 0 // so that the walk goes on while it waits for the answer
	if q.foundAll.Load() {
		excused = q.waitingBytes
	}
	q.budget.excuse(excused)
	q.budget.add(q.waitingBytes)
	q.askedBytes += q.waitingBytes
	q.waiting, q.waitingBytes, q.waitingChunks = nil, 0, 0
	// turns[i] is closed once all before group i are in the puts.
	turns := []chan struct{}{q.packed}
	for range groups {
		q.packed = make(chan struct{})
		turns = append(turns, q.packed)
	}
	q.running.Go(func() {
		q.query(groups)
		q.foundAll.Store(!slices.ContainsFunc(groups, func(g *group) bool { return len(g.wants) > 0 }))
		q.budget.excuse(-excused)
		q.pack(groups, turns)
	})
}

// query leaves in the groups what is to be sent. The next backup reads the tree's other chunks too, so it caches those.
func (q *querier) query(groups []*group) {
	var nodes []want
	for i := 0; q.cached && i < len(groups); i++ {
		nodes = append(nodes, groups[i].wants...)
	}
	q.splitter.query(groups)
	for _, w := range nodes {
		if w.isStored() && !tree.IsFragmentList(w.bytes) {
			q.run.Cache.Put(w.Key.ID(), q.run.Codec.Seal(nil, &w.Key, w.bytes))
		}
	}
}

// pack seals what is left in the groups, and adds it to the puts.
func (q *querier) pack(groups []*group, turns []chan struct{}) {
	for i, g := range groups {
		q.running.Go(func() {
			defer close(turns[i+1])
			defer q.free(g)
			q.seal(g.wants)
			if turns[i] != nil {
				<-turns[i]
			}
			q.sealed.add(g.wants)
		})
	}
}
