package shard

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// roomMethod has the traits of a put, so that a node answers it only while it takes shards.
var roomMethod = wire.NewMethod[RoomRequest, RoomReply]("shard.room", putMethod.Roles, putMethod.Traits)

// CellFull says that a pack does not fit.
func CellFull(g pack.Geometry) error {
	return vault.Errorf(vault.Full, "the cell is full: fewer than %d of its nodes have room", g.Shards())
}

// Writer is Cell.Write, or one of its kin.
type Writer func(
	ctx context.Context, id vault.PackID, g pack.Geometry, slots refset.Slots, chunks []pack.Chunk, sum uint32, begun uint64,
) ([]uint32, error)

// WriteCopyIfFits is WriteCopy, but asks first, so that a pack that does not fit leaves no shards on nearly full disks.
func (c *Cell) WriteCopyIfFits(
	ctx context.Context, id vault.PackID, g pack.Geometry, slots refset.Slots, chunks []pack.Chunk, sum uint32, begun uint64,
) ([]uint32, error) {
	if err := c.CheckRoom(ctx, g, int64(g.ShardBytes(slots, chunks))); err != nil {
		return nil, err
	}
	return c.WriteCopy(ctx, id, g, slots, chunks, sum, begun)
}

// WriteWidened is WriteCopyIfFits for a pack that takes the place of a narrowed one. It fits where copies have taken all that they may.
func (c *Cell) WriteWidened(
	ctx context.Context, id vault.PackID, g pack.Geometry, slots refset.Slots, chunks []pack.Chunk, sum uint32, begun uint64,
) ([]uint32, error) {
	room, err := c.roomFor(ctx, g, &RoomRequest{Widened: true})
	if err != nil {
		return nil, err
	}
	if int64(g.ShardBytes(slots, chunks)) > room {
		return nil, CellFull(g)
	}
	return c.write(ctx, &spread{geometry: g, begun: begun, copied: true, widened: true}, id, slots, chunks, sum)
}

// CheckRoom fails as Full unless enough nodes for a pack would each take so many bytes from WriteCopy.
func (c *Cell) CheckRoom(ctx context.Context, g pack.Geometry, bytes int64) error {
	room, err := c.RoomForCopies(ctx, g)
	if err == nil && bytes > room {
		return CellFull(g)
	}
	return err
}

// RoomForCopies returns the bytes of shards that enough nodes for a pack each say they would take from WriteCopy.
// It may be below zero.
func (c *Cell) RoomForCopies(ctx context.Context, g pack.Geometry) (int64, error) {
	return c.roomFor(ctx, g, &RoomRequest{})
}

func (c *Cell) roomFor(ctx context.Context, g pack.Geometry, request *RoomRequest) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	nodes := site.Placement(c.peers, nil)
	replies := make(chan *RoomReply, len(nodes))
	for _, node := range nodes {
		go func() {
			reply, err := roomMethod.Call(ctx, c.peers.Node(node.NodeID()), request)
			if err != nil {
				reply = nil
			}
			replies <- reply
		}()
	}
	var rooms []int64
	var enough <-chan time.Time
	for left := len(nodes); left > 0; left-- {
		select {
		case <-enough:
			left = 0
		case reply := <-replies:
			if reply != nil {
				rooms = append(rooms, reply.ForCopies)
			}
			// A node that has more room than these may be slow to say so.
			if enough == nil && len(rooms) >= g.Shards() && nthLargest(rooms, g.Shards()) >= ampleRoom {
				enough = time.After(site.StuckHedge)
			}
		}
	}
	if len(rooms) < g.Shards() {
		return 0, vault.Errorf(vault.Unavailable, "fewer than %d of the cell's nodes take shards", g.Shards())
	}
	return nthLargest(rooms, g.Shards()), nil
}

// Rooms returns how many bytes each node would take from WriteCopy. It leaves out those that do not answer.
func (c *Cell) Rooms(ctx context.Context) map[uint32]int64 {
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	rooms := map[uint32]int64{}
	for _, node := range site.Placement(c.peers, nil) {
		if reply, err := roomMethod.Call(ctx, c.peers.Node(node.NodeID()), &RoomRequest{}); err == nil {
			rooms[node.Id] = reply.ForCopies
		}
	}
	return rooms
}

// ampleRoom holds a shard of any pack.
const ampleRoom = 4 << 20

func nthLargest(rooms []int64, n int) int64 {
	slices.Sort(rooms)
	return rooms[len(rooms)-n]
}

func (s *Store) serveRoom(_ context.Context, _ *vault.Identity, request *RoomRequest) (*RoomReply, error) {
	reserved, of := s.reserved.Load(), takeoverShare
	if request.Widened {
		of = replacementShare
	}
	return &RoomReply{ForCopies: s.Space().roomFor(of) - reserved}, nil
}
