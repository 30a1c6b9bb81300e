package archives

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

var endRoundCall = wire.NewMethod[api.Archive, api.Empty]("archives.endRound", vault.RoleNode, wire.NeedsLeader)

// retire records that a copy is destroyed. Its client then has the holds ended, and finishes.
func (s *Service) retire(ctx context.Context, from *vault.Identity, asked *api.ArchiveChange) (*api.ArchiveReply, error) {
	round := asked.Archive.GetRound()
	a, err := s.change(ctx, from, asked, func(st *step) error {
		a := st.was
		switch {
		case asked.Step == api.ArchiveChange_FINISH && a.GetRound() == round && a.GetState() == api.Archive_RETIRING:
			a.State = api.Archive_RETIRED
			return st.save(a, "archive retired", "its holds have ended")
		case asked.Step != api.ArchiveChange_BEGIN:
			return nil
		case a == nil && round == 0:
			return errNoSuch(asked.Archive.Name)
		case a.GetRound() < round: // the holds have outlasted their record, as after both sites went back to old disks
			a = &api.Archive{Name: asked.Archive.Name, Round: round}
		case !a.IsLive():
			return nil
		}
		if err := st.approved("record that archive %q%s is destroyed, and end its holds", a.Name, describe(a)); err != nil {
			return err
		}
		a.State, a.Retired, a.RetiredBy, a.Importer = api.Archive_RETIRING, st.today, from.Name, ""
		return st.save(a, "archive retire", "its copy or its key is destroyed")
	})
	if err == nil && asked.Step == api.ArchiveChange_BEGIN && !a.IsLive() {
		err = s.endRound(ctx, a)
	}
	return &api.ArchiveReply{Archive: a}, err
}

// describe tells one use of a name from another.
func describe(a *api.Archive) string {
	if len(a.Id) == 0 {
		return ", of which only holds are left,"
	}
	return fmt.Sprintf(" (%x), sealed to the key %s,", a.Id, a.Recipient)
}

// endRound returns once a listing at either site shows every hold that a retired archive will ever have.
func (s *Service) endRound(ctx context.Context, a *api.Archive) error {
	var logs errgroup.Group
	for _, cell := range s.Peers.Map().OpenCells() {
		for at := range vault.Site(vault.Sites) {
			logs.Go(func() error {
				return pace.Retry(ctx, site.ElectionPatience, func() error {
					_, err := endRoundCall.Call(ctx, s.Peers.Cell(at, cell), &api.Archive{Name: a.Name, Round: a.Round})
					return err
				})
			})
		}
	}
	if err := logs.Wait(); err != nil {
		return vault.Errorf(vault.Unknown, "archive %q is recorded as destroyed, and its holds are left: repeat the command: %v", a.Name, err.Error())
	}
	return nil
}

func (s *Service) serveEndRound(ctx context.Context, _ *vault.Identity, a *api.Archive) (*api.Empty, error) {
	if !s.Compared() { // it may have forgotten a hold that its twin has
		return nil, vault.Errorf(vault.Unavailable, "the cell of %s has yet to catch up with the other site", s.Peers.Self().Name)
	}
	if _, err := s.Log.Propose(ctx, rsm.Catalog, catalog.ToEndRound(a).Encode()); err != nil {
		return nil, err
	}
	return new(api.Empty), twin.AwaitDecisions(ctx, s.Log, func(b *catalog.Backup, in *catalog.Intent) bool {
		return in.Hold.GetArchive() == a.Name || in.Action == catalog.Action_COMMIT && b.GetImported() != 0
	})
}
