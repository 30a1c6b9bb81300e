package commit

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/names"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// This cell's log does not have every backup of a name. The twin may have parked one, or hold one back. And a source
// whose first backup ran while a cell was added has backups in two cells. So a stream that is saved once asks them all (R22).
//
// Rivals in two cells exclude each other as each reserves the name before it asks. At least one sees the other's reservation.

// nameCall returns the cell's newest backup of a name, if it has any, and its fingerprint.
var nameCall = wire.NewMethod[NameRequest, api.StreamReply]("gateway.name", vault.RoleNode, wire.NeedsLeader)

// askForName returns another log's backup of a stream's name and bytes, or nil. It fails as Locked if that has other bytes.
func (c *Committer) askForName(ctx context.Context, at vault.Site, cell vault.CellID, u *catalog.Upload, manifest *api.Manifest) (*api.Backup, error) {
	if !c.guardsInLog() {
		return nil, nil
	}
	request := &NameRequest{
		Source: u.Source, Name: keys.NameOf(manifest), FromTwin: cell == u.ID().Cell(), IsParked: u.Expected, Manifest: manifest,
	}
	reply, err := nameCall.Call(ctx, c.Peers.Cell(at, cell), request)
	if err != nil || reply.Backup == nil {
		return nil, err
	}
	return reply.Backup, c.checkSameBytes(ctx, manifest, names.Saved{Fingerprint: reply.Fingerprint}, reply.Backup)
}

// checkNameAtTwin fails if the twin has parked the name, or holds it back. It must come before the upload reserves
// the name, which would keep the twin from committing the very backup that the upload waits for.
func (c *Committer) checkNameAtTwin(ctx context.Context, u *catalog.Upload, manifest *api.Manifest) error {
	parked, err := c.askForName(ctx, u.ID().Home().Other(), u.ID().Cell(), u, manifest)
	if err != nil || parked == nil {
		return err
	}
	return errStillParked(vault.BackupID(parked.Id))
}

// checkNameInOtherCells fails if any has other bytes under the name. An upload that is to be parked asks only its own site.
func (c *Committer) checkNameInOtherCells(ctx context.Context, u *catalog.Upload, manifest *api.Manifest) error {
	var asking errgroup.Group
	for _, cell := range c.Twin.OtherCellsOf(u.Source) {
		for at := range vault.Site(vault.Sites) {
			if u.Alone && at != u.ID().Home() {
				continue
			}
			asking.Go(func() error {
				_, err := c.askForName(ctx, at, cell, u, manifest)
				return err
			})
		}
	}
	return asking.Wait()
}

// ClashesInOtherCells reports whether any has other bytes under a parked stream's name.
// A mark is not worth keeping it parked for, so one that does not answer is passed over.
func (c *Committer) ClashesInOtherCells(ctx context.Context, parked *catalog.Backup, manifest *api.Manifest) bool {
	ctx, cancel := context.WithTimeout(ctx, site.ElectionPatience)
	defer cancel()
	u := &catalog.Upload{Id: parked.Id, Source: parked.Source, Expected: true}
	for _, at := range []vault.Site{u.ID().Home(), u.ID().Home().Other()} {
		for _, cell := range c.Twin.OtherCellsOf(u.Source) {
			if _, err := c.askForName(ctx, at, cell, u, manifest); vault.KindOf(err) == vault.Locked {
				return true
			}
		}
	}
	return false
}

func (c *Committer) serveName(ctx context.Context, _ *vault.Identity, request *NameRequest) (*api.StreamReply, error) {
	if err := c.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := c.Log.Snapshot()
	defer release()
	query := names.Query{Source: request.Source, Name: request.Name}
	if request.FromTwin {
		query.Admits = func(b *catalog.Backup) bool { return b.Parking != nil } // it has the others itself
	} else if !request.IsParked && c.Keys.NameHash(query.Source, query.Name).Reserved(state, query.Source) {
		return nil, vault.Errorf(vault.Busy, "another cell may be saving the same name of source %q", query.Source)
	}
	saved, err := c.Names.FindOnce(ctx, state, query)
	if len(saved.Backups) == 0 {
		return new(api.StreamReply), err
	}
	fingerprint, err := c.Names.FingerprintFor(ctx, request.Manifest, saved)
	if err != nil {
		return nil, vault.Errorf(vault.Unavailable, "compare the stream with backup %s, which has its name: %v", saved.Backups[0].ID(), err)
	}
	return &api.StreamReply{Backup: saved.Backups[0].Listing(), Fingerprint: fingerprint}, nil
}
