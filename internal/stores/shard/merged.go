package shard

import (
	"context"
	"math"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Place says where in a merged pack the slots of another pack are. They keep their order, and no other pack's come between.
type Place interface {
	PackID() vault.PackID
	Inward(refset.Slots) refset.Slots
	Outward(refset.Slots) refset.Slots
}

// Fetch fills in the wants with one request to each node. It turns to parity where a node fails,
// lags or lacks a piece. Wants that lie in one merged pack share one read. It fails only if ctx ends.
func (c *Cell) Fetch(ctx context.Context, wants []*Want, depth Depth) error {
	return fetchMerged(wants, func(stored []*Want) error { return c.fetchStored(ctx, stored, depth) })
}

// fetchMerged fills in the wants from those that it gives to fetch, which name the packs that the nodes know.
func fetchMerged(wants []*Want, fetch func(stored []*Want) error) error {
	stored := make([]*Want, 0, len(wants))
	wholes := make([]*Want, len(wants))
	var merged map[vault.PackID]*Want
	for i, w := range wants {
		if w.In == nil {
			stored = append(stored, w)
			continue
		}
		// Each want's slots must be one run of those that are read, so a member that is wanted again is read again.
		whole := merged[w.In.PackID()]
		if whole == nil || merged[w.Pack] == whole {
			whole = &Want{Pack: w.In.PackID(), Nodes: w.Nodes, Geometry: w.Geometry}
			stored = append(stored, whole)
		}
		if merged == nil {
			merged = map[vault.PackID]*Want{}
		}
		merged[whole.Pack], merged[w.Pack], wholes[i] = whole, whole, whole
		whole.Slots = whole.Slots.Or(w.In.Inward(w.Slots))
	}
	if err := fetch(stored); err != nil {
		return err
	}
	for i, w := range wants {
		if w.In != nil {
			w.takeFrom(wholes[i])
		}
	}
	return nil
}

func (w *Want) takeFrom(whole *Want) {
	w.Nodes, w.Silent, w.Unheard, w.whole = whole.Nodes, whole.Silent, whole.Unheard, whole.whole
	w.loans, whole.loans = whole.loans, nil
	wanted, first := w.In.Inward(w.Slots), uint16(math.MaxUint16)
	if wanted.Empty() {
		return
	}
	for first = range wanted.All() {
		break
	}
	for index, s := range whole.Shards {
		if s != nil {
			w.Shards[index] = s.Part(first, w.Pack, w.In.Outward(refset.Slots(nil).Or(wanted).And(s.Slots)))
		}
	}
}
