package reshape

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A backup that the last guard holds back has its only key in that cell, and the twin sees a lawful removal (R13).
// So the cell says so in its audit trail, which the twin copies, and reads before it lets the cell be replaced.
// The chunks may be in any cell of that site, and only there, so the same goes for each of the others.

// A cell that has started without its twin answers the other site too, since that twin may be lost as well.
var heldBackCall = wire.NewMethod[api.Empty, api.BackupIDs](
	"reshape.held-back", vault.RoleNode, wire.NeedsLeader|wire.OnceJoined)

// keepDeclaring does not wait for the site's other cells, since the guard does not.
func (s *Service) keepDeclaring(ctx context.Context, _ uint64) {
	for failing := false; ; {
		err := s.declareHeldBack(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			s.Logger.Warn("the trail does not say yet that a backup is held back", "error", err)
		}
		if failing = err != nil; !pace.Tick(ctx, lookEvery) {
			return
		}
	}
}

// declareHeldBack records each such backup once.
func (s *Service) declareHeldBack(ctx context.Context) error {
	state, release := s.Opened.Snapshot()
	defer release()
	for id := range catalog.HeldBack(state) {
		b := catalog.GetTombstone(state, id).GetHeldBack()
		sum := sha256.Sum256(binary.BigEndian.AppendUint32(id[:], b.GetReinstated()))
		if nonce := binary.BigEndian.Uint64(sum[:]); !catalog.Noted(state, nonce) {
			if err := s.Note(ctx, nonce, catalog.HeldBackEvent(b)); err != nil {
				return err
			}
		}
	}
	return nil
}

// serveHeldBack names one backup that the asker's other site holds back in this cell, if there is any.
func (s *Service) serveHeldBack(ctx context.Context, from *vault.Identity, _ *api.Empty) (*api.BackupIDs, error) {
	if s.Rebuild.Stage() == rebuild.Stage_CLOSED {
		return nil, vault.Errorf(vault.Unavailable, "%s is catching up", s.Peers.Self().Name)
	}
	if err := s.Opened.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := s.Opened.Snapshot()
	defer release()
	if here := s.Peers.Self().SiteID(); from.Site == here {
		ids := catalog.HeldBackAt(state, here.Other())
		return &api.BackupIDs{Ids: ids[:min(len(ids), 1)]}, nil
	}
	for id := range catalog.HeldBack(state) {
		return &api.BackupIDs{Ids: [][]byte{id[:]}}, nil
	}
	return new(api.BackupIDs), nil
}

// twinHoldsNothingBack asks one half of a cell about its half at the other site. It fails as Unavailable if there is no answer.
func (s *Service) twinHoldsNothingBack(ctx context.Context, asked vault.Site, cell vault.CellID) error {
	here, sites := s.Peers.Self().SiteID(), s.Peers.Map().Sites
	reply, err := heldBackCall.Call(ctx, s.Ungated.Cell(asked, cell), new(api.Empty))
	if err != nil {
		return vault.Errorf(vault.Unavailable, "cell %d at %s does not answer: %v", cell, sites[asked].Name, err.Error())
	}
	if len(reply.Ids) == 0 {
		return nil
	}
	id, err := vault.ID16[vault.BackupID](reply.Ids[0])
	if err != nil {
		return err
	}
	return vault.Errorf(vault.Failed, "only cell %d at %s has the key of backup %s, which it holds back until lockvault reinstate is run, and any cell there may have its only chunks",
		cell, sites[here.Other()].Name, id)
}

// keptHoldsNothingBack is twinHoldsNothingBack for a cell that is not replaced. One answer will do, but the half here may be an unfinished copy.
func (s *Service) keptHoldsNothingBack(ctx context.Context, cell vault.CellID) error {
	doubt := vault.Errorf(vault.Unavailable, "cell %d says at neither site whether it holds a backup back", cell)
	for at := range vault.Site(vault.Sites) {
		if !s.Rebuild.Leads(ctx, at, cell) {
			continue
		}
		if err := s.twinHoldsNothingBack(ctx, at, cell); err == nil {
			doubt = nil
		} else if vault.KindOf(err) != vault.Unavailable {
			return err
		}
	}
	return doubt
}
