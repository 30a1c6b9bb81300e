package objects

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// change passes an endpoint's request to the object's home, as one of an officer's is passed.
func (s *Service) change(ctx context.Context, from *vault.Identity, request *api.ObjectChange) (*api.ChangeReply, error) {
	if _, err := s.Twin.HomeOf(request.Backup, request.Ticket); err != nil {
		return nil, err
	}
	if err := catalog.CheckName("S3 key", request.KeyName); err != nil {
		return nil, err
	}
	if err := s.checkLevel(); err != nil {
		return nil, err
	}
	id := vault.BackupID(request.Backup)
	change := &twin.Change{
		Id: request.Backup, Ticket: request.Ticket, Caller: api.CallerOf(from),
		Intent: &catalog.Intent{
			Action: actions[request.Action], Request: request.Ticket.Request, By: api.ForKey(from, request.KeyName),
		},
	}
	if change.Intent.Action == catalog.Action_ACTION_UNSPECIFIED {
		return nil, vault.Errorf(vault.Invalid, "there is no such change to an object")
	}
	b, err := s.Twin.Backup(ctx, id)
	var removed bool
	s.Log.View(func(r rsm.Reader) { removed = catalog.WasRemoved(r, id) })
	switch {
	case removed:
		// An earlier try may have done it, which its home can tell. Whose it was is not known, so it must do nothing new.
		change.Refusal = catalog.Refused(vault.NotFound, "%v", catalog.NoSuchBackup(id))
	case err != nil:
		return nil, vault.NoEffect(err)
	case b.Object == nil || !api.Serves(from, b.Source):
		return nil, vault.Errorf(vault.Denied, "this credential is no S3 endpoint's for backup %s", id)
	default:
		if err := s.complete(ctx, from, request, b, change); err != nil {
			return nil, vault.NoEffect(err)
		}
	}
	return s.Twin.PassHome(ctx, change)
}

var actions = map[api.ObjectChange_Action]catalog.Action{
	api.ObjectChange_ERASE: catalog.Action_ERASE, api.ObjectChange_LOCK: catalog.Action_LOCK,
	api.ObjectChange_HOLD: catalog.Action_HOLD, api.ObjectChange_RELEASE: catalog.Action_RELEASE,
	api.ObjectChange_HIDE: catalog.Action_AMEND, api.ObjectChange_TAG: catalog.Action_AMEND,
}

// complete gives a change what its action needs.
func (s *Service) complete(ctx context.Context, from *vault.Identity, request *api.ObjectChange, b *catalog.Backup, change *twin.Change) error {
	in := change.Intent
	switch request.Action {
	case api.ObjectChange_ERASE:
		in.Guard = request.Guard[:min(len(request.Guard), catalog.GuardBytes)]
		in.Aborts, change.UnlessVersioned = request.Aborts, request.UnlessVersioned
	case api.ObjectChange_HIDE:
		if !b.Object.Unfinished { // or a locked version could be put out of its owner's reach
			return vault.Errorf(vault.Invalid, "only a multipart upload can be hidden")
		}
		in.Amendment, in.Aborts = &catalog.ObjectState{Hidden: true}, request.Aborts
	case api.ObjectChange_LOCK:
		change.Lock = &api.Span{Until: max(request.Lock.GetUntil(), 1), Nanos: request.Lock.GetNanos()}
		if err := s.Twin.CheckLockOf(from, change.Lock); err != nil {
			return err
		}
		return s.AdmitLock(ctx, b, catalog.NewPeriod(s.Twin.OwnDate(), change.Lock))
	case api.ObjectChange_TAG:
		sealed, err := s.sealTags(ctx, b, request.Tags)
		in.Amendment = &catalog.ObjectState{SealedTags: sealed}
		return err
	default:
		in.Hold, in.OrAlready = holdBy(in.By), true
	}
	return nil
}

// maxTagBytes has room for S3's ten tags at their longest.
const maxTagBytes = 16 << 10

func (s *Service) sealTags(ctx context.Context, b *catalog.Backup, tags map[string]string) ([]byte, error) {
	plain, err := (&api.Object{Tags: tags}).MarshalVT()
	if err != nil || len(plain) > maxTagBytes {
		return nil, vault.Errorf(vault.Invalid, "an object's tags may take %d bytes", maxTagBytes)
	}
	key, err := s.Keys.StartRead(b).Key(ctx)
	if err != nil {
		return nil, err
	}
	return keys.Seal(&key, b.ID(), plain), nil
}

func (s *Service) finishErasures(ctx context.Context, from *vault.Identity, request *api.FindObjectRequest) (*api.Empty, error) {
	if err := checkReader(from, request.Source); err != nil {
		return nil, err
	}
	if version, none := vault.ID16[vault.BackupID](request.Version); none == nil {
		if err := s.confirm(ctx, request.Source, version); err != nil {
			return nil, err
		}
	}
	return new(api.Empty), s.Twin.FinishRemovals(ctx, request.Source, s.Keys.NameHash(request.Source, request.Name))
}

// confirm does all that comes before the commit of a version is acknowledged.
func (s *Service) confirm(ctx context.Context, source string, version vault.BackupID) error {
	b, err := s.Twin.Backup(ctx, version)
	if err != nil {
		return vault.NoEffect(err)
	}
	if b.Source != source {
		return catalog.NoSuchBackup(version)
	}
	if err := s.Twin.AwaitSettled(ctx, version); err != nil {
		return err
	}
	return vault.NoEffect(s.ConfirmWhole(ctx, version))
}
