package shard

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

const (
	// A scrub reads scrubRate bytes a second at most, in steps of about scrubStep.
	scrubRate = 32 << 20
	scrubStep = 1 << 20
	// scrubOverhead is what a shard costs beside its bytes.
	scrubOverhead = 4 << 10
	// A step waits until nobody else has read the disk for scrubQuiet, but no longer than scrubPatience.
	scrubQuiet    = time.Second
	scrubPatience = 10 * time.Second
)

// Scrub checks every shard, in the order in which they lie on the disk. It starts at a random segment, so that a node
// that restarts often still covers them all. need returns the slots that a pack's shard must have.
func (s *Store) Scrub(ctx context.Context, need func(vault.PackID) refset.Slots) (err error) {
	if err := s.AwaitLoaded(ctx); err != nil {
		return err
	}
	reader := s.NewReader()
	defer reader.Close()
	reads, spent := s.reads.Load(), 0
	for h := range s.inDiskOrder {
		err = cmp.Or(reader.Check(h.Key, func() refset.Slots { return need(h.Pack) }), err)
		if reads, spent = reads+1, spent+h.Bytes+scrubOverhead; spent < scrubStep {
			continue
		}
		reader.Close()
		took := time.Duration(spent) * time.Second / scrubRate
		if pace.Sleep(ctx, took); s.Clients != nil {
			s.Clients.Rest(ctx, took)
		}
		// Nodes start again after a disaster, which is when restores need the disks. Their gateways may be other nodes.
		for waited := time.Duration(0); s.reads.Load() > reads && waited < scrubPatience; waited += scrubQuiet {
			reads = s.reads.Load()
			pace.Sleep(ctx, scrubQuiet)
		}
		if reads, spent = s.reads.Load(), 0; ctx.Err() != nil {
			break
		}
	}
	return err
}

// inDiskOrder ends with the segments that were made meanwhile, since rewrites move shards there unchecked.
func (s *Store) inDiskOrder(yield func(Held) bool) {
	between := func(from, to uint64) bool {
		for from < to {
			held, next, err := s.part(from, to)
			slices.SortFunc(held, func(a, b Held) int {
				return cmp.Or(cmp.Compare(a.at.segment, b.at.segment), cmp.Compare(a.at.offset, b.at.offset))
			})
			if from = next; err != nil || slices.ContainsFunc(held, func(h Held) bool { return !yield(h) }) {
				return false
			}
		}
		return true
	}
	sum := parseSummary(s.places.Point().Note)
	first, skip := uint64(0), rand.N(sum.segments+1)
	_ = s.view(func(t *txn) { // it has told Stop
		for seg := range t.segmentsIn(0, sum.next) {
			if first, skip = seg.number, skip-1; skip < 0 {
				return
			}
		}
	})
	_ = between(first, sum.next) && between(0, first) && between(sum.next, parseSummary(s.places.Point().Note).next)
}
