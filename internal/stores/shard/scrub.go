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

// Scrub checks every shard, in the order in which they lie on the disk. It starts at a random one, so that a node
// that restarts often still covers them all. need returns the slots that a pack's shard must have.
func (s *Store) Scrub(ctx context.Context, need func(vault.PackID) refset.Slots) (err error) {
	held := s.List()
	slices.SortFunc(held, func(a, b Held) int { return cmp.Compare(a.position, b.position) })
	first, spent := rand.N(len(held)+1), 0
	reader := s.NewReader()
	defer reader.Close()
	reads := s.reads.Load()
	for i := range held {
		h := held[(first+i)%len(held)]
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
