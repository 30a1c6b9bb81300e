package parking

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var byCredentialCall = wire.NewMethod[api.ListCredentialsRequest, api.BackupIDs]("parking.by-credential", vault.RoleNode, wire.NeedsLeader)

// judgeCredentials sets aside the members that may have been parked after their credentials were revoked.
func (b *batch) judgeCredentials(ctx context.Context) error {
	if err := b.HearRevocations(ctx); err != nil {
		return err
	}
	each(b.going(), func(m *member) error {
		if m.Parking.Clearance == catalog.Clearance_ADMITTED || !b.Doubts(m.Parking.Caller.Identity(), m.ID()) {
			return nil
		}
		why := b.event(m, "awaits-officer", "it may have been parked after its credential was revoked")
		_, err := b.Log.Propose(ctx, rsm.Catalog, catalog.ToAwaitOfficer(m.ID(), why).Encode())
		return cmp.Or(err, errors.New(why.Detail))
	})
	return nil
}

// Finder asks the cells what a credential has parked.
type Finder struct{ Peers site.Peers }

// ParkedBy returns the IDs of the backups that a name or a serial has parked at some sites.
// It leaves out a cell that does not answer soon, since a revocation must not wait.
func (f Finder) ParkedBy(ctx context.Context, sites []vault.Site, match string) [][]byte {
	ctx, cancel := context.WithTimeout(ctx, site.ElectionPatience)
	defer cancel()
	cells := f.Peers.Map().OpenCells()
	found := make([][][]byte, len(sites)*len(cells))
	var asking sync.WaitGroup
	for i := range found {
		asking.Go(func() {
			cell := f.Peers.Cell(sites[i/len(cells)], cells[i%len(cells)])
			reply, _ := byCredentialCall.Call(ctx, cell, &api.ListCredentialsRequest{Match: match})
			found[i] = reply.GetIds()
		})
	}
	asking.Wait()
	return slices.Concat(found...)
}

func (s *Service) serveByCredential(ctx context.Context, _ *vault.Identity, request *api.ListCredentialsRequest) (*api.BackupIDs, error) {
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := s.Log.Snapshot()
	defer release()
	reply := new(api.BackupIDs)
	for b := range catalog.Parked(state) {
		if by := b.Parking.Caller; by.GetName() == request.Match || by.GetSerial() == request.Match {
			reply.Ids = append(reply.Ids, slices.Clone(b.Id))
		}
		if len(reply.Ids) == api.MaxListPage || ctx.Err() != nil {
			break
		}
	}
	return reply, nil
}
