package repair

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A cell of twelve takes backups with three nodes down, but cannot read the packs that lie on all three. A backup that
// inherits one would send its chunks again, and both sites would keep them twice (R19). Repair comes too late for it:
// it waits for the nodes to return, and then goes through the whole cell. So the packs that a commit is waiting for
// are revived at once: the twin gives their chunks, and they get just enough new shards to be read.

const (
	// maxReviving bounds the packs that wait. A commit that still needs one of the others asks again.
	maxReviving = 64 << 10
	// revivedAtOnce packs cross even a thin link before a commit gives up, so that it sees them come.
	revivedAtOnce = 4
)

var reviveMethod = wire.NewMethod[ReviveRequest, Empty]("repair.revive", vault.RoleNode, wire.Ordinary)

// revivals are the stored packs that commits have asked this node about.
type revivals struct {
	wake    pace.Bell
	serving pace.Lock // held while this node rebuilds its part of some

	mu     sync.Mutex
	wanted map[vault.PackID]bool
}

// Revive starts to make readable those of this cell's refs that have too many nodes down. It does not wait.
func (s *Service) Revive(refs refset.Set) {
	if s.config.Peers.Map().Level() < vault.ProofLevel {
		return
	}
	members, r := s.liveRoster(), &s.revivals
	for id := range refs {
		if p := s.packs.Located(id); len(members.toRevive(p)) > 0 {
			r.mu.Lock()
			if len(r.wanted) < maxReviving {
				r.wanted[p.PackID()] = true
			}
			r.mu.Unlock()
			r.wake.Ring()
		}
	}
}

// liveRoster gives no grace to a node that is down.
func (s *Service) liveRoster() *roster {
	members := &roster{}
	members.refresh(&s.config)
	maps.DeleteFunc(members.keeping, func(_ uint32, alive bool) bool { return !alive })
	return members
}

// toRevive returns the fewest shards without which a pack cannot be read. A cell with too few nodes up to store
// a pack is out of service, and is left to repair.
func (r *roster) toRevive(p *packdir.Pack) (indexes []int) {
	if p.GetStripe() == nil || p.Lost || len(r.keeping) < pack.Narrow.Shards() {
		return nil
	}
	for index, node := range p.Stripe.Nodes {
		if !r.keeping[node] {
			indexes = append(indexes, index)
		}
	}
	return indexes[:max(len(indexes)-p.Stripe.Geometry().Parity(), 0)]
}

func (r *revivals) take() []vault.PackID {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer clear(r.wanted)
	return slices.SortedFunc(maps.Keys(r.wanted), vault.PackID.Compare)
}

// keepReviving tells the wanted packs to all members, since each works out by itself which shards fall to it.
func (s *Service) keepReviving(ctx context.Context) {
	for s.revivals.wake.Wait(ctx) {
		for ids := range slices.Chunk(s.revivals.take(), revivedAtOnce) {
			request, members := &ReviveRequest{}, s.liveRoster()
			for _, id := range ids {
				if len(members.toRevive(s.packs.Record(id))) > 0 {
					request.Packs = append(request.Packs, id[:])
				}
			}
			if len(request.Packs) > 0 && ctx.Err() == nil && !s.packs.TwinIsDown() {
				s.askToRevive(ctx, members, request)
			}
		}
	}
}

func (s *Service) askToRevive(ctx context.Context, members *roster, request *ReviveRequest) {
	limited, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	var all sync.WaitGroup
	for node := range members.keeping {
		all.Go(func() {
			_, err := reviveMethod.Call(limited, s.config.Peers.Node(vault.NodeID(node)), request)
			s.warn(ctx, "a pack that backups wait for was not copied from the other site", err)
		})
	}
	all.Wait()
}

// serveRevive takes over the shards that repair would give to this node first.
func (s *Service) serveRevive(ctx context.Context, _ *vault.Identity, request *ReviveRequest) (*Empty, error) {
	s.revivals.serving.Lock()
	defer s.revivals.serving.Unlock()
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	// The last of the room is for repair to share out.
	if space := s.store.Space(); !s.compared() || site.SpareRoom(space.Used, space.Free) <= 0 {
		return &Empty{}, nil
	}
	var records []*packdir.Pack
	members, indexes := s.liveRoster(), map[*packdir.Pack]int{}
	for _, raw := range request.Packs[:min(len(request.Packs), revivedAtOnce)] {
		id, err := vault.ID16[vault.PackID](raw)
		if err != nil {
			return nil, err
		}
		p := s.packs.Record(id)
		needed := members.toRevive(p)
		if len(needed) == 0 {
			continue
		}
		if rank := slices.Index(members.successors(p), s.self.Id); rank >= 0 && rank < len(needed) {
			records, indexes[p] = append(records, p), needed[rank]
		}
	}
	if len(records) == 0 {
		return &Empty{}, nil
	}
	return &Empty{}, s.repairBatch(ctx, records, indexes)
}
