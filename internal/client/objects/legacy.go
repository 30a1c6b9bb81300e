package objects

import (
	"bytes"
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A version that was stored below vault.GuardLevel neither ended its multipart upload nor got its hold in its commit.
// Its endpoint did both afterwards, and may have crashed first.

// CheckUncompleted fails with ErrNoUpload if an upload still shows as open, although its key's present version was made of it.
func (b *Bucket) CheckUncompleted(ctx context.Context, upload *api.StoredObject) error {
	current, err := b.Find(ctx, (&api.Object{Key: upload.Object.Key}).Name(), nil)
	if bytes.Equal(current.GetObject().GetUpload(), upload.Backup.Id) {
		return ErrNoUpload
	}
	return err
}

// placeFirstHold gives a version the hold that it has asked for.
func (b *Bucket) placeFirstHold(ctx context.Context, o *api.StoredObject) error {
	if o.Object.Kind != api.Object_VERSION || !o.Object.LegalHold {
		return nil
	}
	if err := b.SetHold(ctx, o, true); err != nil {
		return vault.Errorf(vault.Unknown, "the object is saved, but may lack its legal hold: %v", err.Error())
	}
	return nil
}
