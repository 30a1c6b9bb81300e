package reshape

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A backup that the last guard holds back has its only key in that cell, and the twin sees a lawful removal (R13).
// So the cell says so in its audit trail, which the twin copies, and reads before it lets the cell be replaced.

var heldBackCall = wire.NewMethod[api.Empty, api.BackupIDs]("reshape.held-back", vault.RoleNode, wire.NeedsLeader)

// declareHeldBack records each such backup once.
func (s *Service) declareHeldBack(ctx context.Context) error {
	state, release := s.Log.Snapshot()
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

// serveHeldBack names one backup that the twin holds back, if there is any.
func (s *Service) serveHeldBack(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.BackupIDs, error) {
	if err := s.Opened.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := s.Opened.Snapshot()
	defer release()
	ids := catalog.HeldBackAt(state, s.Peers.Self().SiteID().Other())
	return &api.BackupIDs{Ids: ids[:min(len(ids), 1)]}, nil
}

// twinHoldsNothingBack asks a cell of this site.
func (s *Service) twinHoldsNothingBack(ctx context.Context, cell vault.CellID) error {
	here, sites := s.Peers.Self().SiteID(), s.Peers.Map().Sites
	reply, err := heldBackCall.Call(ctx, s.Peers.Cell(here, cell), new(api.Empty))
	if err != nil {
		return vault.Errorf(vault.Unavailable, "cell %d at %s does not answer: %v", cell, sites[here].Name, err.Error())
	}
	if len(reply.Ids) == 0 {
		return nil
	}
	id, err := vault.ID16[vault.BackupID](reply.Ids[0])
	if err != nil {
		return err
	}
	return vault.Errorf(vault.Failed, "only cell %d at %s has the key of backup %s, which it holds back until lockvault reinstate is run", cell, sites[here.Other()].Name, id)
}
