package crossing

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// maxDepotBytes bounds the packs of which a node holds pieces.
	maxDepotBytes = 192 << 20
	// A pack's pieces are dropped once nobody has asked after them for parcelLife.
	parcelLife = 5 * time.Minute
)

// pieceMethod has the traits of the call that stores a pack, so that both reach the same node.
var pieceMethod = wire.NewMethod[Piece, Held](
	"crossing.piece", vault.RoleNode, wire.AnyMember|wire.NeedsLeader|wire.Bulk,
)

// depot holds in memory the pieces that have crossed, until their pack is stored.
type depot struct {
	mu      sync.Mutex
	parcels map[vault.PackID]*parcel
	bytes   int64 // of their whole packs
}

type parcel struct {
	total  int64
	bytes  []byte // only appended to
	expiry *time.Timer
}

// servePiece takes a piece only where the last one ended, and says where that is. So a piece may be repeated, and a
// sender that has come to another node starts again.
func (d *depot) servePiece(_ context.Context, _ *vault.Identity, piece *Piece) (*Held, error) {
	id, err := vault.ID16[vault.PackID](piece.Pack)
	if err != nil {
		return nil, err
	}
	size, total, offset := sizeOf(piece.Parts), piece.Total, piece.Offset
	if total > wire.MaxMessageBytes || offset < 0 || offset > total || size > total-offset {
		return nil, vault.Errorf(vault.Invalid, "%d bytes at %d are no piece of a pack of %d", size, offset, total)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.parcels[id]
	switch {
	case p != nil && p.total != total:
		return nil, vault.Errorf(vault.Invalid, "pack %s has %d bytes, and not %d", id, p.total, total)
	case p != nil:
		p.expiry.Reset(parcelLife)
	case offset > 0 || size == 0:
		return new(Held), nil
	case d.bytes+total > maxDepotBytes:
		return nil, vault.Errorf(vault.Busy, "the node is receiving all that it can")
	default:
		p = &parcel{total: total, expiry: time.AfterFunc(parcelLife, func() { d.drop(id) })}
		d.parcels[id], d.bytes = p, d.bytes+p.total
	}
	if offset == int64(len(p.bytes)) {
		if offset > 0 { // on a fast link the first piece is the only one
			p.bytes = slices.Grow(p.bytes, int(p.total-offset))
		}
		for _, part := range piece.Parts {
			p.bytes = append(p.bytes, part...)
		}
	}
	return &Held{Bytes: int64(len(p.bytes))}, nil
}

// chunks returns the first chunks of a pack, which have these lengths.
func (d *depot) chunks(id vault.PackID, lengths []uint32) (sealed [][]byte, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var rest []byte
	if p := d.parcels[id]; p != nil {
		rest = p.bytes
	}
	for _, length := range lengths {
		if int64(length) > int64(len(rest)) {
			return nil, vault.Errorf(vault.NotFound, "this node lacks the pieces of pack %s", id)
		}
		sealed, rest = append(sealed, rest[:length:length]), rest[length:]
	}
	return sealed, nil
}

func (d *depot) drop(id vault.PackID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if p := d.parcels[id]; p != nil {
		p.expiry.Stop()
		d.bytes -= p.total
		delete(d.parcels, id)
	}
}

func sizeOf(parts [][]byte) (size int64) {
	for _, part := range parts {
		size += int64(len(part))
	}
	return size
}
