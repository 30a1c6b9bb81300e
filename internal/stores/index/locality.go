package index

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Chunks that were stored together tend to be asked for together. So a few of a query's chunks are looked up
// first, as probes, and the tables of the packs that hold them answer for their neighbours.

const (
	// leastRun is the fewest hits that are worth a table, which takes a read of each of its pack's data shards.
	leastRun = 16
	// Probing ends after mostProbings rounds, or after poorProbings that did not pay.
	mostProbings = 5
	poorProbings = 2
	// spreadProbes is how many follow a round that did not pay.
	spreadProbes = 4
	// tablePatience is how long a table is waited for. The index can answer without it.
	tablePatience = 250 * time.Millisecond
)

var tableMethod = wire.NewMethod[TableRequest, TableReply]("index.table", vault.RoleNode, wire.Ordinary)

// LookupInOrder is Lookup for chunks that come in the order of their source. It finds the same chunks, and if they
// were stored together it reads few of their entries.
func (s *Service) LookupInOrder(ctx context.Context, ids []vault.ChunkID) []vault.Ref {
	refs, open := make([]vault.Ref, len(ids)), make([]int, len(ids))
	for i := range open {
		open[i] = i
	}
	stride, poor := len(ids), 0
	for round := 0; round < mostProbings && poor < poorProbings && len(open) >= leastRun; round++ {
		var probes, rest []int
		for run := range slices.Chunk(open, stride) {
			middle := len(run) / 2
			probes, rest = append(probes, run[middle]), append(append(rest, run[:middle]...), run[middle+1:]...)
		}
		neighbours, tables := s.neighboursOf(ctx, s.lookUpAt(ctx, probes, ids, refs))
		for _, i := range rest {
			refs[i] = neighbours[ids[i]]
		}
		open = slices.DeleteFunc(rest, func(i int) bool { return !refs[i].IsZero() })
		if found := len(rest) - len(open); found >= max(tables, 1)*leastRun {
			stride = max(len(neighbours)/tables, leastRun)
		} else {
			stride, poor = max(len(open)/spreadProbes+1, leastRun), poor+1
		}
	}
	s.lookUpAt(ctx, open, ids, refs)
	return refs
}

// lookUpAt fills in the refs at some places, and returns the answers in that order.
func (s *Service) lookUpAt(ctx context.Context, places []int, ids []vault.ChunkID, refs []vault.Ref) answers {
	some := make([]vault.ChunkID, len(places))
	for i, place := range places {
		some[i] = ids[place]
	}
	got := s.lookUp(ctx, some)
	for i, place := range places {
		refs[place] = got.ref(i)
	}
	return got
}

// neighboursOf returns the chunks that lie in the packs of the hits, and the number of tables that gave any.
func (s *Service) neighboursOf(ctx context.Context, hits answers) (neighbours map[vault.ChunkID]vault.Ref, tables int) {
	winningSlots := map[vault.PackID]uint16{}
	for i := range len(hits) / answerBytes {
		if ref := hits.ref(i); !ref.IsZero() && int(ref.Pack.Cell()) < len(s.peers.Map().Cells) {
			winningSlots[ref.Pack] = max(winningSlots[ref.Pack], hits.winningSlots(i))
		}
	}
	ctx, cancel := context.WithTimeout(ctx, tablePatience)
	defer cancel()
	var (
		all sync.WaitGroup
		mu  sync.Mutex
	)
	neighbours = map[vault.ChunkID]vault.Ref{}
	for pack, winning := range winningSlots {
		all.Go(func() {
			request := &TableRequest{Pack: pack[:], WinningSlots: uint32(winning)}
			reply, _ := tableMethod.Call(ctx, s.peers.Cell(s.here(), pack.Cell()), request)
			mu.Lock()
			defer mu.Unlock()
			tables += min(len(reply.GetIds()), 1)
			for slot, raw := range opLookup.each(reply.GetIds()) {
				if id := vault.ChunkID(raw); id != (vault.ChunkID{}) {
					neighbours[id] = vault.Ref{Pack: pack, Slot: uint16(slot)}
				}
			}
		})
	}
	all.Wait()
	return neighbours, tables
}

func (s *Service) serveTable(ctx context.Context, _ *vault.Identity, request *TableRequest) (*TableReply, error) {
	if len(request.Pack) != len(vault.PackID{}) || request.WinningSlots > vault.MaxSlots {
		return nil, vault.Errorf(vault.Invalid, "malformed request for a pack's table")
	}
	var (
		pack    *packdir.Pack
		winners refset.Slots
	)
	s.log.View(func(r rsm.Reader) {
		if pack = packdir.Get(r, vault.PackID(request.Pack)); pack != nil {
			winners = winnersIn(r, pack, int(request.WinningSlots))
		}
	})
	tables := s.tables.Load()
	if winners.Len() < leastRun || tables == nil {
		return &TableReply{}, nil
	}
	ids, err := (*tables)(ctx, pack)
	reply := &TableReply{Ids: make([]byte, len(ids)*idBytes)}
	for slot := range ids {
		if winners.Has(uint16(slot)) {
			copy(reply.Ids[slot*idBytes:], ids[slot][:])
		}
	}
	return reply, err
}

// winnersIn returns the slots that the index would name too. A backup that used a second copy would keep it alive.
// Cleanup condemns those that no backup uses and lists the others. Until it has judged a pack, only the slots that
// are known to have won count.
func winnersIn(r rsm.Reader, pack *packdir.Pack, winningSlots int) refset.Slots {
	slots := pack.InUse(packdir.Cycle(r)).WithRange(0, winningSlots)
	missed, _ := pack.Classify(slots)
	listed := packdir.List_DUPLICATE.Among(r, refset.Set{pack.PackID(): pack.AllSlots()}.Encode())
	return slots.AndNot(missed).AndNot(listed[pack.PackID()])
}
