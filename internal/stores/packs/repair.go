package packs

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

const (
	// rebuilders bounds the packs of one batch that are being coded or written at once.
	rebuilders = 64
	// twinPatience is how long a read waits to hear whether the twin has a pack.
	twinPatience = 3 * time.Second
)

var describeMethod = wire.NewMethod[DescribeRequest, packdir.Pack]("packs.describe", vault.RoleNode)

// repair rebuilds the jobs' shards on this node.
func (s *Service) repair(ctx context.Context, jobs []job) error {
	packs, indexes := make([]*packdir.Pack, len(jobs)), make(map[*packdir.Pack]int, len(jobs))
	urgent := false // some pack has no shard to spare at this site
	for i, j := range jobs {
		urgent = urgent || j.gone >= vault.ParityShards
		packs[i], indexes[j.pack] = j.pack, j.index
	}
	return inBatches(ctx, slices.Values(packs), true, func(batch []*packdir.Pack) error {
		if began := time.Now(); !urgent {
			defer func() { s.clients.Rest(ctx, batchWorkers*time.Since(began)) }()
		}
		// A node that came back during a long repair keeps the shards that have not moved yet.
		batch = slices.DeleteFunc(batch, func(p *packdir.Pack) bool { return s.isBack(p.Stripe.Nodes[indexes[p]]) })
		return s.repairBatch(ctx, batch, indexes)
	})
}

func (s *Service) isBack(id uint32) bool {
	return id != s.self.Id && s.config.Peers.Alive(vault.NodeID(id)) &&
		slices.ContainsFunc(s.config.Peers.Members(), func(n *site.Node) bool { return n.Id == id && !n.Leaving })
}

func (s *Service) repairBatch(ctx context.Context, packs []*packdir.Pack, indexes map[*packdir.Pack]int) error {
	wants := wantsOf(packs, (*packdir.Pack).KeptSlots)
	leave, err := s.gate.enter(ctx, Background, mostCost)
	if err != nil {
		return err
	}
	_, err = s.fetchOnce(ctx, wants, slotsAsked(wants), shard.Enough)
	if leave(); err != nil {
		return err
	}
	relocate := &packdir.Relocate{To: s.self.Id, Begun: s.config.Log.Applied()}
	var all errgroup.Group
	all.SetLimit(rebuilders)
	rebuilt := make([]bool, len(packs))
	for i, p := range packs {
		all.Go(func() (err error) {
			rebuilt[i], err = s.rebuild(ctx, p, wants[i], indexes[p], relocate.Begun)
			return err
		})
	}
	err = all.Wait()
	for i, p := range packs {
		if from := p.Stripe.Nodes[indexes[p]]; rebuilt[i] && from != s.self.Id {
			relocate.Moves = append(relocate.Moves, &packdir.Move{Pack: p.Id, Shard: uint32(indexes[p]), From: from})
		}
	}
	if len(relocate.Moves) > 0 {
		_, logErr := (&packdir.Command{Relocate: relocate}).Propose(ctx, s.config.Log)
		err = errors.Join(err, logErr)
	}
	return err
}

// rebuild stores one shard with every slot that either site can give, and reports whether it did.
func (s *Service) rebuild(ctx context.Context, p *packdir.Pack, w *shard.Want, index int, begun uint64) (bool, error) {
	if w.Nodes == nil || w.Slots.Empty() || w.In != nil {
		return false, nil // it was reclaimed or merged meanwhile
	}
	slots, chunks, err := s.recoverChunks(ctx, w)
	if err != nil {
		return false, err
	}
	missing, lost := slices.Clone(w.Slots).AndNot(slots), false
	if missing.Empty() {
		s.waived.grant(w.Pack, nil, true)
	} else {
		// The slots may have been reclaimed, or the shards moved, without this replica knowing.
		if err := s.config.Log.Barrier(ctx); err != nil {
			return false, err
		}
		if p = s.record(w.Pack); p == nil || p.KeptSlots().Len() != w.Slots.Len() || !s.beyondHope(w) {
			return false, vault.Errorf(vault.Unavailable, "repairing pack %s: too few of its nodes answer", w.Pack)
		}
		if lost, err = s.judge(ctx, p, missing); err != nil {
			return false, err
		}
	}
	if lost != p.Lost {
		if err := s.markLost(ctx, w.Pack, missing.Len()); err != nil {
			return false, err
		}
	}
	// A second look at a pack that lacks slots may find nothing to add.
	here, again := w.Shards[index], w.Nodes[index] == s.self.Id && (p.Lost || !missing.Empty())
	if len(chunks) == 0 || again && here != nil && here.Slots.Len() == len(chunks) && s.store.Has(shard.Key{Pack: w.Pack, Index: uint8(index)}) {
		return false, nil
	}
	if err := s.store.Put(ctx, pack.Split(nil, w.Pack, slots, chunks)[index], begun, true); err != nil {
		return false, err
	}
	if !lost {
		s.health.repaired(w.Pack)
	}
	return true, nil
}

// recoverChunks joins what was fetched, and asks the twin for the rest.
func (s *Service) recoverChunks(ctx context.Context, w *shard.Want) (slots refset.Slots, chunks []pack.Chunk, err error) {
	found := make(map[uint16]pack.Chunk, w.Slots.Len())
	w.Shards.Join(func(slot uint16, chunk pack.Chunk) { found[slot] = chunk })
	var absent refset.Slots
	for slot := range w.Slots.All() {
		if found[slot].Sealed == nil {
			absent = absent.With(slot)
		}
	}
	lacking, at := s.refsOf(w.Pack, absent), slices.Collect(absent.All())
	fromTwin, err := s.readCell(ctx, s.self.SiteID().Other(), s.self.CellID(), lacking, Background)
	if err != nil {
		return nil, nil, err
	}
	for i, chunk := range fromTwin {
		if chunk.Sealed == nil {
			if chunk, err = s.poolPieces(ctx, w, at[i], lacking[i]); err != nil {
				return nil, nil, err
			}
		}
		found[at[i]] = chunk
	}
	for slot := range w.Slots.All() {
		if found[slot].Sealed != nil {
			slots, chunks = slots.With(slot), append(chunks, found[slot])
		}
	}
	return slots, chunks, nil
}

// awaitsRepair fails as Unavailable if the twin has slots that the wants lack. If the twin does not say, the
// reader had better have the rest than nothing, but the others are lost only if no twin runs to repair them.
func (s *Service) awaitsRepair(ctx context.Context, wants []*shard.Want) (unsure bool, _ error) {
	for _, w := range wants {
		if w.Complete() {
			continue
		}
		p := s.record(w.Pack)
		if p == nil {
			continue
		}
		switch has, err := s.twinHas(ctx, p, w); {
		case has:
			return false, vault.Errorf(vault.Unavailable, "pack %s is being repaired from the other site", w.Pack)
		case err != nil:
			return !wire.Stopped(site.Twin(s.config.Peers)), nil
		}
	}
	return false, nil
}

// twinHas reports whether the twin may have a slot that the want lacks. A pack is marked lost for any one
// chunk, so there each slot is asked for.
func (s *Service) twinHas(ctx context.Context, p *packdir.Pack, w *shard.Want) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, twinPatience)
	defer cancel()
	var lacking refset.Slots
	for slot := range w.Slots.All() {
		if w.Shards.Holding(slot) < vault.DataShards {
			lacking = lacking.With(slot)
		}
	}
	if p.Lost {
		return s.twinReads(ctx, refset.Set{w.Pack: lacking})
	}
	kept, _, err := s.twinKeeps(ctx, w.Pack)
	return !kept.And(lacking).Empty(), err
}

// Pull copies from the twin one of this cell's packs that this site lacks, without its reclaimed
// slots. It gives NotFound if the twin lacks it too, and Damaged if chunks are lost there; the rest
// is then copied all the same.
func (s *Service) Pull(ctx context.Context, id vault.PackID) error {
	if s.record(id) != nil {
		return nil
	}
	theirs, err := describeMethod.Call(ctx, site.Twin(s.config.Peers), &DescribeRequest{Pack: id[:]})
	if err != nil {
		return err
	}
	cost := min(weight(int(theirs.Bytes), int(theirs.Slots)), maxPullBytes)
	if err := s.pulling.Acquire(ctx, cost); err != nil {
		return vault.Rekind(vault.Unavailable, err)
	}
	defer s.pulling.Release(cost)
	w := &shard.Want{Pack: id, Slots: theirs.KeptSlots()}
	slots, chunks, err := s.recoverChunks(ctx, w)
	if err != nil {
		return err
	}
	lost := slices.Clone(w.Slots).AndNot(slots)
	if !lost.Empty() {
		request := &DescribeRequest{Pack: id[:], Uncopied: lost.Append(nil)}
		if _, err := describeMethod.Call(ctx, site.Twin(s.config.Peers), request); err != nil {
			return err
		}
	}
	if len(chunks) > 0 {
		record := &packdir.Pack{Id: id[:], Slots: theirs.Slots, Trimmed: packdir.EncodeSlots(theirs.AllSlots().AndNot(slots))}
		if _, err := s.place(ctx, record, chunks, pack.Sum(0, chunks)); err != nil {
			return err
		}
		if err := s.reindex(ctx, id, slots, chunks); err != nil {
			return err
		}
	}
	if !lost.Empty() {
		return vault.Errorf(vault.Damaged, "copying pack %s: the other site cannot read %d of its chunks", id, lost.Len())
	}
	return nil
}

func (s *Service) serveDescribe(ctx context.Context, _ *vault.Identity, request *DescribeRequest) (*packdir.Pack, error) {
	id, err := vault.ID16[vault.PackID](request.Pack)
	if err != nil {
		return nil, err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if p := s.record(id); p != nil {
		return p, s.noteUncopied(ctx, p, request.Uncopied)
	}
	return nil, vault.Errorf(vault.NotFound, "pack %s is not at this site", id)
}
