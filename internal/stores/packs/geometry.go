package packs

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// The sender of a pack chooses its geometry for both sites. At each site the pack is then in one of three states:
//
//	narrow    4+2, as the sender chose
//	wide      8+2, as the sender chose
//	narrowed  4+2, although the sender chose 8+2, because the cell could not place ten shards
//
// Say three of west's twelve nodes are down when a wide pack comes. East stores it wide. West stores it narrowed: as 4+2
// under a new ID, so that no shard of a failed wide write can be taken for one of its own. The directory records that
// as a merged pack with one member, so the refs hold. Once the nodes are back, package repair recodes it to 8+2.
// See journal/wide-packs.md.

// wideBytes is the least that a wide pack holds. A smaller one would save little, and cost twice the seeks to read.
const wideBytes = 2 << 20

// copyPatience is how long a copy waits for ten nodes. A new cell begins to copy while some of them are still joining.
const copyPatience = 5 * time.Second

// chooseGeometry is for a pack that is about to be sent.
func (s *Service) chooseGeometry(p *newPack) pack.Geometry {
	m, cell := s.config.Peers.Map(), p.id.Cell()
	if p.bytes < wideBytes || m.Level() < pack.Wide.Level() || s.config.Peers.Health().Has(cell, site.Narrowed) {
		return pack.Narrow
	}
	for at := range vault.Site(vault.Sites) {
		if nodes, inOneRack := countStaying(m.Members(at, cell)); nodes < pack.Wide.CellNodes() || inOneRack > vault.CellFailures {
			return pack.Narrow
		}
	}
	return pack.Wide
}

// countStaying counts the nodes that are not leaving, and the most of them in a named rack. With two at most, every
// placement outlasts the loss of a rack, so neither spares nor repairs need to look at racks.
func countStaying(members []*site.Node) (nodes, inOneRack int) {
	byRack := map[string]int{}
	for _, n := range members {
		if n.Leaving {
			continue
		}
		nodes++
		if n.Rack != "" {
			byRack[n.Rack]++
			inOneRack = max(inOneRack, byRack[n.Rack])
		}
	}
	return nodes, inOneRack
}

// HasNodesFor reports whether this cell is large enough for a geometry, whether its nodes are up or not.
func (s *Service) HasNodesFor(g pack.Geometry) bool {
	nodes, _ := countStaying(s.config.Peers.Members())
	return g == pack.Narrow || nodes >= g.CellNodes()
}

// CanPlace reports whether a write of that geometry is worth trying in this cell now. A narrow one always is.
func (s *Service) CanPlace(g pack.Geometry) bool {
	if g == pack.Narrow {
		return true
	}
	live := 0
	for _, n := range s.config.Peers.Members() {
		if !n.Leaving && s.config.Peers.Alive(n.NodeID()) {
			live++
		}
	}
	return live >= g.Shards() && s.HasNodesFor(g)
}

// writeShards makes a pack's shards durable, narrowed if need be, and says in the command where they are.
func (s *Service) writeShards(
	ctx context.Context, command *packdir.Register, intended pack.Geometry, chunks []pack.Chunk, sum uint32, begun uint64,
) error {
	record := command.Pack
	slots := record.NeededSlots().AndNot(record.TrimmedSlots())
	writeAs := func(id vault.PackID, g pack.Geometry) error {
		write, needed := s.cell.Write, int64(0)
		if command.Copied && s.keepsRoomToWiden() {
			needed = s.roomToWiden(g != intended)
		} else if command.Copied {
			write = s.cell.WriteCopy
		}
		if command.Copied && intended != pack.Narrow { // a copy that does not fit must leave no shards on nearly full disks
			if err := s.cell.CheckRoom(ctx, g, needed+int64(g.ShardBytes(slots, chunks))); err != nil {
				return err
			}
		}
		nodes, err := write(ctx, id, g, slots, chunks, sum, begun)
		if err == nil {
			record.Stripe = packdir.NewStripe(g, nodes, begun)
		}
		return err
	}

	command.StoredAs, record.NarrowedFrom = nil, 0
	// The disks may have the last pieces of missing slots, which are of use only under the pack's own ID.
	if intended == pack.Narrow || len(record.Missing) > 0 && s.HasNodesFor(intended) {
		return writeAs(record.PackID(), intended)
	}
	if s.HasNodesFor(intended) {
		err := s.tryWide(ctx, intended, command.Copied, func() error { return writeAs(record.PackID(), intended) })
		if kind := vault.KindOf(err); err == nil || ctx.Err() != nil || kind != vault.Unavailable && kind != vault.Full {
			return err
		}
	}
	if s.config.Level != nil && s.config.Level() < intended.Level() {
		return vault.Errorf(vault.Invalid, "a pack of %s needs format level %d", intended, intended.Level())
	}
	id := s.newPack(s.self.CellID()).id
	command.StoredAs, record.NarrowedFrom = id[:], uint32(intended.Data())
	return writeAs(id, pack.Narrow)
}

// keepsRoomToWiden reports whether copies must leave the headroom to the recoding of narrowed packs, which frees more.
func (s *Service) keepsRoomToWiden() (keeps bool) {
	s.config.Log.View(func(r rsm.Reader) { keeps = packdir.Sum(r).NarrowedPacks > 0 })
	return keeps && s.HasNodesFor(pack.Wide) && !s.Whole()
}

// roomToWiden returns what a copy must leave on each of its nodes, of the room that it could take.
//
// Widening borrows headroom on ten nodes, and frees room only on the six that held the pack. The others get theirs back
// by moving shards to those six. A narrowed copy would fit on just those six, so it leaves them room for that as well.
func (s *Service) roomToWiden(narrowed bool) int64 {
	space := s.store.Space()
	borrowed := space.TakeoverRoom() - space.Free
	if narrowed {
		return 2 * borrowed
	}
	return borrowed
}

// tryWide calls write if enough nodes are up. A copy tries for a while, unless the cell has lately had too few.
func (s *Service) tryWide(ctx context.Context, g pack.Geometry, copied bool, write func() error) error {
	try := func() error {
		if !s.CanPlace(g) {
			return vault.Errorf(vault.Unavailable, "fewer than %d of the cell's nodes are up", g.Shards())
		}
		return write()
	}
	if !copied {
		return try()
	}
	health, patience := s.config.Peers.Health(), copyPatience
	if health.Has(s.self.CellID(), site.Narrowed) {
		patience = 0
	}
	err := pace.Retry(ctx, patience, try)
	if vault.KindOf(err) == vault.Unavailable {
		health.Note(s.self.CellID(), site.Narrowed)
	}
	return err
}
