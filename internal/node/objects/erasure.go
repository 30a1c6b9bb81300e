package objects

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// PrepareErasure runs at an object's home before the intent to erase it is logged, whoever has asked for that.
func (s *Service) PrepareErasure(ctx context.Context, b *catalog.Backup, change *twin.Change, in *catalog.Intent) error {
	if change.UnlessVersioned {
		bucket, fence, err := s.Buckets.Read(ctx, b.Source)
		if err != nil {
			return err
		}
		if bucket.GetVersioning() != api.Bucket_NEVER {
			return api.ErrVersioned
		}
		in.BucketFence = &fence
	}
	if change.ByOfficer {
		if err := s.checkUncovers(ctx, b); err != nil {
			return err
		}
	}
	if err := s.endUploadOf(ctx, b.ID()); err != nil {
		return err
	}
	if err := s.discardPartsOf(ctx, b); err != nil {
		return err
	}
	if !change.Overwritten {
		if err := s.hideOlder(ctx, b); err != nil {
			return err
		}
	}
	if s.Peers.Map().Level() >= vault.GuardLevel {
		in.OtherNames = s.otherNames(ctx, b)
	}
	return nil
}

// discardPartsOf discards the parts that a version was made of, since they hold the same bytes.
func (s *Service) discardPartsOf(ctx context.Context, version *catalog.Backup) error {
	var parts []vault.BackupID
	if upload, none := vault.ID16[vault.BackupID](version.Object.Completes); none == nil {
		s.Log.View(func(state rsm.Reader) { parts = catalog.PartsOf(state, version.Source, upload) })
	}
	return s.discardAll(ctx, parts)
}

// endUploadOf discards the multipart upload that a version was made of, which would be open again without that version.
func (s *Service) endUploadOf(ctx context.Context, version vault.BackupID) error {
	var upload vault.BackupID
	var remains bool
	s.Log.View(func(state rsm.Reader) {
		if id, none := vault.ID16[vault.BackupID](catalog.GetBackup(state, version).GetObject().GetCompletes()); none == nil {
			record := catalog.GetBackup(state, id).GetObject()
			upload, remains = id, record != nil && !record.Hidden
		}
	})
	if !remains {
		return nil
	}
	return s.discard(ctx, upload)
}
