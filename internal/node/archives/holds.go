package archives

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/guard"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// changesAtOnce is how many of a request's backups are changed side by side, and so share their syncs.
const changesAtOnce = 64

// eachBackup does something to each of a request's backups that this cell has.
func (s *Service) eachBackup(ctx context.Context, request *api.ArchiveHolds, do func(int, *catalog.Backup) error) error {
	if len(request.Backups) > api.MaxArchiveHolds {
		return vault.Errorf(vault.Invalid, "a call takes up to %d backups of an archive", api.MaxArchiveHolds)
	}
	if err := s.Log.Barrier(ctx); err != nil {
		return vault.NoEffect(err)
	}
	var group errgroup.Group
	group.SetLimit(changesAtOnce)
	for i, raw := range request.Backups {
		group.Go(guard.Work(func() error {
			id, err := vault.ID16[vault.BackupID](raw)
			if err != nil {
				return err
			}
			if id.Cell() != s.Peers.Self().CellID() {
				return vault.Errorf(vault.Invalid, "backup %s is in another cell", id)
			}
			var b *catalog.Backup
			if s.Log.View(func(r rsm.Reader) { b = catalog.GetBackup(r, id) }); b == nil {
				return nil
			}
			return do(i, b)
		}))
	}
	return group.Wait()
}

// changeBackup has both sites log a change, and the marks cover it. It fails as NotFound if the backup is gone.
func (s *Service) changeBackup(ctx context.Context, id vault.BackupID, change *twin.Change) (*api.Backup, error) {
	change.Id = id[:]
	reply, err := s.Twin.ChangeAtHome(ctx, id, change)
	switch {
	case vault.KindOf(err) == vault.NotFound:
		return nil, err
	case err != nil: // all these changes may be repeated
		return nil, vault.Rekind(vault.Unavailable, err)
	case reply.Refused != 0:
		return nil, vault.Errorf(vault.Kind(reply.Refused), "%s", reply.Reason)
	case reply.Backup == nil:
		return nil, catalog.NoSuchBackup(id)
	}
	return reply.Backup, nil
}

// place logs a hold even if this site shows it already, since only the answer to a change proves that both have it for good.
func (s *Service) place(ctx context.Context, id vault.BackupID, hold *api.Hold, by string) (*api.Backup, error) {
	return s.changeBackup(ctx, id, &twin.Change{Intent: &catalog.Intent{Action: catalog.Action_HOLD, Hold: hold, By: by, OrAlready: true}})
}

// end releases a backup from an archive's holds, up to a round.
func (s *Service) end(ctx context.Context, id vault.BackupID, holds []*api.Hold, name string, round uint32, by string) error {
	for _, hold := range holds {
		if hold.Archive != name || hold.Round > round {
			continue
		}
		ended := api.ArchiveHold(name, hold.Round, by)
		ended.Reason = "the archive is retired"
		release := &catalog.Intent{Action: catalog.Action_RELEASE, Hold: ended, By: by, OrAlready: true}
		if _, err := s.changeBackup(ctx, id, &twin.Change{Intent: release}); err != nil && vault.KindOf(err) != vault.NotFound {
			return err
		}
	}
	return nil
}

func (s *Service) hold(ctx context.Context, from *vault.Identity, request *api.ArchiveHolds) (*api.ArchiveHoldsReply, error) {
	a, err := s.read(ctx, request.Name)
	if err == nil {
		err = checkWriter(a, request.Round, from)
	}
	if err != nil {
		return nil, err
	}
	err = s.eachBackup(ctx, request, func(_ int, b *catalog.Backup) error {
		if !policy.Matches(a.Sources, b.Source) || !from.MayRead(b.Source) {
			return vault.Errorf(vault.Denied, "archive %q is not approved for backup %s", a.Name, b.ID())
		}
		if _, err := s.place(ctx, b.ID(), api.ArchiveHold(a.Name, a.Round, from.Name), from.Name); vault.KindOf(err) != vault.NotFound {
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return s.pasts(ctx, request)
}

// pasts describes those of a request's backups that have its archive's hold.
func (s *Service) pasts(ctx context.Context, request *api.ArchiveHolds) (*api.ArchiveHoldsReply, error) {
	reply := &api.ArchiveHoldsReply{Pasts: make([]*api.Past, len(request.Backups))}
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, vault.NoEffect(err)
	}
	state, release := s.Log.Snapshot()
	defer release()
	var planning sync.Mutex
	owedLocks := s.Twin.OwedLocks(state)
	owed := func(b *catalog.Backup) int64 {
		planning.Lock()
		defer planning.Unlock()
		return owedLocks(b)
	}
	isOwn := func(hold *api.Hold) bool { return hold.Archive == request.Name && hold.Round == request.Round }
	err := s.eachBackup(ctx, request, func(i int, b *catalog.Backup) (err error) {
		if !slices.ContainsFunc(b.Holds, isOwn) {
			return vault.Errorf(vault.Unavailable, "this site has yet to see the hold on backup %s", b.ID())
		}
		if reply.Pasts[i], err = s.Twin.Past(ctx, b.ID(), owed); err == nil && reply.Pasts[i] != nil {
			reply.Pasts[i].Retagged, err = s.Retagged(ctx, b)
		}
		return err
	})
	if err == nil {
		err = s.addForebears(ctx, state, reply.Pasts)
	}
	for i, past := range reply.Pasts {
		if past == nil {
			reply.Pasts[i] = new(api.Past)
		}
	}
	return reply, vault.NoEffect(err)
}

// release ends holds only if the record shows their round to be over.
func (s *Service) release(ctx context.Context, from *vault.Identity, request *api.ArchiveHolds) (*api.Empty, error) {
	a, err := s.read(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	if request.Round > a.Round || request.Round == a.Round && a.IsLive() {
		return nil, vault.Errorf(vault.Locked, "archive %q has not been retired", a.Name)
	}
	return new(api.Empty), s.eachBackup(ctx, request, func(_ int, b *catalog.Backup) error {
		return s.end(ctx, b.ID(), b.Holds, a.Name, request.Round, from.Name)
	})
}
