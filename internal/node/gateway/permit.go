package gateway

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Any node takes a Put or a Read, so that bytes go straight to and from the cell that stores them. Only the
// backup's catalog cell knows whether to allow it, so the node first asks that cell for a permit (R27):
//
//	client ---- Put, 8 MiB ----> node of cell 5 ---- who, which upload, how much ----> node of catalog cell 0
//	                                            <--- permit, with the upload's epochs -
//	       <--- refs and grant - (verifies the chunks, and stores them in cell 5 at both sites)
//
// The catalog cell judges the call as if the client had made it there. A permit is for one call, and never leaves
// the nodes. So there is nothing to replay, to revoke or to time.

var (
	putPermitCall  = wire.NewMethod[PutPermitRequest, PutPermit]("gateway.permit_put", vault.RoleNode, wire.AnyMember|wire.NeedsLeader)
	readPermitCall = wire.NewMethod[ReadPermitRequest, ReadPermit]("gateway.permit_read", vault.RoleNode, wire.AnyMember|wire.NeedsLeader)
)

// roomNewsLife is how long a cell's word about its free space is passed on.
const roomNewsLife = time.Minute

type roomNews struct {
	room *Room
	at   time.Time
}

func clientOf(id *vault.Identity) *Client {
	return &Client{
		Name: id.Name, Serial: id.Serial, Roles: uint32(id.Roles), Source: id.Source, Expires: id.Expires, Made: id.Made,
		Recovery: id.Recovery, Site: uint32(id.Site), Incarnation: id.Incarnation,
	}
}

func (c *Client) identity() *vault.Identity {
	return &vault.Identity{
		Name: c.GetName(), Serial: c.GetSerial(), Roles: vault.Roles(c.GetRoles()), Source: c.GetSource(), Expires: c.GetExpires(),
		Made: c.GetMade(), Recovery: c.GetRecovery(), Site: vault.Site(c.GetSite()), Incarnation: c.GetIncarnation(),
	}
}

func (p *PutPermit) epochs() vault.Cycles {
	return vault.Cycles{vault.Cycle(p.FirstEpoch), vault.Cycle(p.SecondEpoch)}
}

// otherCatalog returns the way to a backup's catalog cell at this site, or nil if it is for this node to judge the ID.
func (g *Gateway) otherCatalog(rawID []byte) wire.Caller {
	id, err := vault.ID16[vault.BackupID](rawID)
	self := g.Peers.Self()
	if err != nil || id.Cell() == self.CellID() || int(id.Cell()) >= len(g.Peers.Map().Cells) {
		return nil
	}
	return g.Peers.Cell(self.SiteID(), id.Cell())
}

func (g *Gateway) putPermit(ctx context.Context, from *vault.Identity, upload []byte, bytes int) (*PutPermit, error) {
	catalog := g.otherCatalog(upload)
	if catalog == nil {
		return g.permitPut(ctx, from, upload, bytes)
	}
	request := &PutPermitRequest{Client: clientOf(from), Upload: upload, Bytes: uint32(bytes), Room: g.ownRoom()}
	permit, err := putPermitCall.Call(ctx, catalog, request)
	for _, room := range permit.GetRooms() {
		g.Packs.NoteFree(vault.CellID(room.Cell), room.FreeBytes)
	}
	return permit, vault.NoEffect(err)
}

// permitPut runs in the upload's own cell.
func (g *Gateway) permitPut(ctx context.Context, from *vault.Identity, upload []byte, bytes int) (*PutPermit, error) {
	u, err := g.upload(ctx, from, upload)
	if err != nil {
		return nil, err
	}
	joined, err := g.join(ctx, u) // the twin's cleanup waits only for an upload that it knows
	if err != nil {
		return nil, err
	}
	if err := g.Quotas.Admit(u.Upload, bytes); err != nil {
		return nil, err
	}
	return &PutPermit{
		FirstEpoch: uint64(joined.Epochs[0]), SecondEpoch: uint64(joined.Epochs[1]), Urgent: u.Replaces != nil, Alone: u.Alone,
	}, nil
}

func (g *Gateway) servePutPermit(ctx context.Context, _ *vault.Identity, request *PutPermitRequest) (*PutPermit, error) {
	ctx, from := context.WithValue(ctx, secondHand{}, true), request.Client.identity()
	var permit *PutPermit
	err := g.AsClient(ctx, from, api.Put.Spec, request, func() (err error) {
		permit, err = g.permitPut(ctx, from, request.Upload, int(request.Bytes))
		return err
	})
	if err != nil {
		return nil, err
	}
	// A cell that is sent its packs directly would otherwise never hear that another is much emptier.
	permit.Rooms = []*Room{g.ownRoom()}
	last := g.lastRoom.Swap(&roomNews{request.Room, time.Now()})
	if last != nil && last.room != nil && time.Since(last.at) < roomNewsLife {
		permit.Rooms = append(permit.Rooms, last.room)
	}
	return permit, nil
}

func (g *Gateway) ownRoom() *Room {
	return &Room{Cell: g.Peers.Self().Cell, FreeBytes: g.Packs.FreeHere()}
}

func (g *Gateway) readPermit(ctx context.Context, from *vault.Identity, read *api.ReadRequest) (*ReadPermit, error) {
	catalog := g.otherCatalog(read.Backup)
	if catalog == nil {
		return g.permitRead(ctx, from, read)
	}
	permit, err := readPermitCall.Call(ctx, catalog, &ReadPermitRequest{Client: clientOf(from), Read: read})
	return permit, vault.NoEffect(err)
}

// permitRead runs in the backup's own cell.
func (g *Gateway) permitRead(ctx context.Context, from *vault.Identity, read *api.ReadRequest) (*ReadPermit, error) {
	refs, err := vault.ParseRefs(read.GetRefs())
	if err != nil {
		return nil, err
	}
	allowed, priority, err := g.readRights(ctx, from, read)
	if err != nil {
		return nil, g.Twin.UnlessInDoubt(ctx, read.GetBackup(), err)
	}
	for _, ref := range refs {
		if !allowed.Has(ref) {
			return nil, vault.Errorf(vault.Denied, "a read names a chunk that is not part of its backup")
		}
	}
	return &ReadPermit{Priority: uint32(priority)}, nil
}

func (g *Gateway) serveReadPermit(ctx context.Context, _ *vault.Identity, request *ReadPermitRequest) (*ReadPermit, error) {
	ctx, from := context.WithValue(ctx, secondHand{}, true), request.Client.identity()
	var permit *ReadPermit
	err := g.AsClient(ctx, from, api.Read.Spec, request.Read, func() (err error) {
		permit, err = g.permitRead(ctx, from, request.Read)
		return err
	})
	return permit, err
}
