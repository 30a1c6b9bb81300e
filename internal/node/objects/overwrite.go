package objects

import (
	"bytes"
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// overwritePatience is how long a put waits for the erasure of the version before it, which a reader's lease can hold up.
const overwritePatience = time.Second

// Overwrite follows the commit of an object. It discards the version before it, and the object itself if a rival has overwritten
// that already. So however many puts of a name race, each has little to do. The keeper sees to what is left after a failure.
func (s *Service) Overwrite(ctx context.Context, id vault.BackupID, name []byte) {
	doomed := s.overwrittenAround(ctx, id, name)
	if len(doomed) == 0 || s.begin() != nil {
		return
	}
	done := make(chan struct{})
	go func() {
		defer s.working.Done()
		defer close(done)
		_ = rsm.InParallel(s.life, site.CallTimeout, doomed, s.discard)
	}()
	pace.Await(ctx, done, overwritePatience)
}

func (s *Service) overwrittenAround(ctx context.Context, id vault.BackupID, name []byte) (doomed []vault.BackupID) {
	state, release := s.Log.Snapshot()
	defer release()
	own := catalog.GetBackup(state, id)
	if own.GetObject() == nil || own.Object.Versioned {
		return nil
	}
	newestOn := func(side int) *catalog.Backup {
		v, _ := first(s.versions(ctx, state, own.Source, name, unversionedOn(side, own, state))) // after an error there is none
		return v.Backup
	}
	if before := newestOn(older); before != nil {
		doomed = append(doomed, before.ID())
	}
	if newestOn(newer) != nil {
		doomed = append(doomed, id)
	}
	// The name came with the request, which may be a repeat that differs from what was committed.
	if len(doomed) > 0 && newestOn(same) == nil {
		return nil
	}
	return doomed
}

// Where one version lies from another.
const older, same, newer = -1, 0, 1

// unversionedOn admits the committed objects on one side of a backup that are not versioned, nor marked as hidden.
func unversionedOn(side int, of *catalog.Backup, state rsm.Reader) func(*catalog.Backup) bool {
	position := of.Position()
	return func(b *catalog.Backup) bool {
		return !b.Object.Versioned && !b.Object.Hidden && !b.Leaving() && bytes.Compare(b.Position(), position) == side &&
			catalog.AtBothSites(state, b.ID())
	}
}

// hideOlder returns once all that an object has overwritten is erased or marked as hidden, so that the object may go.
func (s *Service) hideOlder(ctx context.Context, b *catalog.Backup) error {
	if b.Object.Versioned {
		return nil
	}
	manifest, err := s.Keys.StartRead(b).Manifest(ctx)
	if vault.KindOf(err) == vault.Damaged {
		return nil // its name is lost, and only its erasure lets the bucket be listed again
	}
	if err != nil {
		return err
	}
	state, release := s.Log.Snapshot()
	defer release()
	var overwritten []vault.BackupID
	for v, err := range s.versions(ctx, state, b.Source, manifest.Object.Name(), unversionedOn(older, b, state)) {
		if err != nil {
			return err
		}
		overwritten = append(overwritten, v.ID())
	}
	return rsm.InParallel(ctx, site.CallTimeout, overwritten, s.discard)
}

// discard erases an object that no longer shows or, while it is locked or held, marks it as hidden.
func (s *Service) discard(ctx context.Context, id vault.BackupID) error {
	err := s.ask(ctx, id, &catalog.Intent{Action: catalog.Action_ERASE})
	if vault.KindOf(err) == vault.Locked {
		err = s.hide(ctx, id)
	}
	if vault.KindOf(err) == vault.NotFound {
		return nil
	}
	return err
}

func (s *Service) hide(ctx context.Context, id vault.BackupID) error {
	if err := s.endUploadOf(ctx, id); err != nil { // a hidden object expires with no further step
		return err
	}
	return s.ask(ctx, id, &catalog.Intent{Action: catalog.Action_AMEND, Amendment: &catalog.ObjectState{Hidden: true}})
}

// discardedBy stands for the requester in the audit trail.
const discardedBy = "s3 cleanup"

func (s *Service) ask(ctx context.Context, id vault.BackupID, in *catalog.Intent) error {
	in.By = discardedBy
	reply, err := s.Twin.ChangeAtHome(ctx, id, &twin.Change{Id: id[:], Intent: in, Overwritten: true})
	if reply.GetRefused() != 0 {
		return vault.Errorf(vault.Kind(reply.Refused), "%s", reply.Reason)
	}
	return err
}
