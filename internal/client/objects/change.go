package objects

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// LockUntil returns a lock that ends on a date, in Unix milliseconds. Its countdown goes by this machine's clock or
// the cluster's, whichever makes it longer (R13).
func LockUntil(date int64) *api.Span {
	return &api.Span{Until: date, Nanos: int64(max(time.Until(time.UnixMilli(date)), 0))}
}

// Change locks, holds, releases or tags the object with an ID.
func (b *Bucket) Change(ctx context.Context, id []byte, change *api.ObjectChange) error {
	if err := b.session.checkWaiting(); err != nil {
		return err
	}
	return b.change(ctx, id, change)
}

// change is Change for tidying up, which goes on when the client has gone.
func (b *Bucket) change(ctx context.Context, id []byte, change *api.ObjectChange) error {
	change.Backup, change.KeyName = id, b.session.Key.Name
	return b.session.config.ChangeObject(ctx, vault.BackupID(id), change)
}

// IsOwnHold reports whether a hold is the one that S3 keys place and lift.
func IsOwnHold(h *api.Hold) bool { return h.Name == api.ObjectHold && h.Sources == "" }

// SetHold places or lifts that hold. It asks both sites even if the version looks as it should, since a change that is
// still undecided could undo that.
func (b *Bucket) SetHold(ctx context.Context, o *api.StoredObject, on bool) error {
	action := api.ObjectChange_RELEASE
	if on {
		action = api.ObjectChange_HOLD
	}
	return b.Change(ctx, o.Backup.Id, &api.ObjectChange{Action: action})
}

// Confirm returns once a version that an earlier request has made is as safe as Put would have left it.
func (b *Bucket) Confirm(ctx context.Context, o *api.StoredObject) error {
	err := b.finish(ctx, &api.FindObjectRequest{Name: o.Object.Name(), Version: o.Backup.Id})
	if err != nil || o.Object.KeyName != "" { // then its commit has carried its hold
		return err
	}
	return b.placeFirstHold(ctx, o)
}

func unlessGone(err error) error {
	if vault.KindOf(err) == vault.NotFound {
		return nil
	}
	return err
}

// discard erases an upload or a part or, while it is held, hides it.
func (b *Bucket) discard(ctx context.Context, id []byte) error {
	return unlessGone(b.eraseOrHide(ctx, id, false))
}

func (b *Bucket) eraseOrHide(ctx context.Context, id []byte, aborts bool) error {
	err := b.change(ctx, id, &api.ObjectChange{Action: api.ObjectChange_ERASE, Aborts: aborts})
	if vault.KindOf(err) == vault.Locked {
		return b.change(ctx, id, &api.ObjectChange{Action: api.ObjectChange_HIDE, Aborts: aborts})
	}
	return err
}

// AbortUpload ends a multipart upload, which then never becomes a version. It fails with ErrNoUpload if that has ended already.
func (b *Bucket) AbortUpload(ctx context.Context, upload []byte) (err error) {
	_ = pace.Retry(ctx, remote.ElectionPatience, func() error { // err has the outcome
		err = b.eraseOrHide(ctx, upload, true)
		if vault.KindOf(err) == vault.Busy { // a completion is undecided
			return err
		}
		return nil
	})
	if vault.KindOf(err) == vault.NotFound {
		return ErrNoUpload
	}
	return err
}

// EndUpload removes a multipart upload. The cluster removes its parts within a minute, unless DropParts does so first.
func (b *Bucket) EndUpload(ctx context.Context, upload []byte) error { return b.discard(ctx, upload) }

// DropParts removes the parts of an upload that has ended.
func (b *Bucket) DropParts(ctx context.Context, upload []byte) error {
	parts, err := b.Parts(ctx, upload)
	if err != nil {
		return err
	}
	return forEach(parts, func(part *api.StoredObject) error { return b.discard(ctx, part.Backup.Id) })
}

// eraseVersion first removes what may be left of the upload that the version was made of, since that holds the same bytes.
func (b *Bucket) eraseVersion(ctx context.Context, v *api.StoredObject, conditions *api.ObjectChange) error {
	if upload := v.Object.Upload; len(upload) > 0 {
		if err := b.EndUpload(ctx, upload); err != nil {
			return vault.NoEffect(err)
		}
		if err := b.DropParts(ctx, upload); err != nil {
			return vault.NoEffect(err)
		}
	}
	conditions.Action = api.ObjectChange_ERASE
	return b.Change(ctx, v.Backup.Id, conditions)
}

// Check is a condition on the version that a request would delete. It gets nil for none, and for a delete marker.
type Check func(*api.StoredObject) error

// on runs the check, if there is one. v may be nil.
func (c Check) on(v *api.StoredObject) error {
	switch {
	case c == nil:
		return nil
	case v.GetHidden() || v.GetObject().GetDeleteMarker():
		return c(nil)
	}
	return c(v)
}

// DeleteVersion erases one version of a key, and returns it, or nil if there was none. check may be nil.
func (b *Bucket) DeleteVersion(ctx context.Context, key, version []byte, check Check) (*api.StoredObject, error) {
	name := (&api.Object{Key: key}).Name()
	if string(version) == api.NullVersion {
		return b.eraseUnversioned(ctx, deletion{name: name, check: check})
	}
	v, err := b.Find(ctx, name, version)
	if err != nil {
		return nil, err
	}
	if v == nil {
		return nil, b.finishErasures(ctx, name)
	}
	if err := check.on(v); err != nil {
		return nil, err
	}
	return v, unlessGone(b.eraseVersion(ctx, v, new(api.ObjectChange)))
}

// Delete erases a key's versions or, if the bucket has ever had versioning, adds a delete marker, which it returns.
func (b *Bucket) Delete(ctx context.Context, key []byte, check Check) (marker *api.StoredObject, _ error) {
	o := &api.Object{Key: key, DeleteMarker: true}
	if b.Versioning == api.Bucket_NEVER {
		_, err := b.eraseUnversioned(ctx, deletion{name: o.Name(), check: check, unlessVersioned: true})
		if !api.RefusedWith(err, api.ErrVersioned) {
			return nil, err
		}
		if b, err = b.session.fetchBucket(ctx, b.Name); err != nil {
			return nil, err
		}
		return b.Delete(ctx, key, check)
	}
	if check != nil {
		current, err := b.Find(ctx, o.Name(), nil)
		o.Condition = api.Unchanged(current.GetObject())
		if err := cmp.Or(err, check.on(current)); err != nil {
			return nil, err
		}
	}
	if b.Versioning == api.Bucket_ENABLED {
		return b.Put(ctx, &Put{Object: o})
	}
	// With versioning suspended, the marker takes the place of the null version.
	overwritten, err := b.findErasable(ctx, o.Name())
	if err != nil {
		return nil, err
	}
	if marker, err = b.Put(ctx, &Put{Object: o}); err != nil || marker.Object.Versioned { // versioning may have been enabled since
		return marker, err
	}
	if err := b.eraseAll(ctx, overwritten.Objects); err != nil {
		return nil, vault.Rekind(vault.Unknown, err)
	}
	return marker, nil
}

func (b *Bucket) eraseAll(ctx context.Context, versions []*api.StoredObject) error {
	return forEach(versions, func(v *api.StoredObject) error { return unlessGone(b.eraseVersion(ctx, v, new(api.ObjectChange))) })
}

// findErasable returns a name's null version and all that it has overwritten. It fails as Locked if any of them is protected.
func (b *Bucket) findErasable(ctx context.Context, name []byte) (*api.ObjectsReply, error) {
	found, err := b.search(ctx, &api.FindObjectRequest{Name: name, Unversioned: true, All: true})
	if found.GetProtected() != "" {
		return nil, vault.Errorf(vault.Locked, "%s", found.Protected)
	}
	return found, err
}

// finishErasures returns once promise 3 holds for each version of a name that no longer shows because it is being erased.
func (b *Bucket) finishErasures(ctx context.Context, name []byte) error {
	return b.finish(ctx, &api.FindObjectRequest{Name: name})
}

func (b *Bucket) finish(ctx context.Context, request *api.FindObjectRequest) error {
	route, err := b.route(ctx)
	if err == nil {
		request.Source = b.Source()
		_, err = api.FinishErasures.Call(ctx, route, request)
	}
	return err
}

// deletion is a request to erase a name's null version.
type deletion struct {
	name  []byte
	check Check
	// unlessVersioned is as in api.ObjectChange.
	unlessVersioned bool
}

// eraseUnversioned erases all that findErasable finds, the one that shows last, and returns that one.
func (b *Bucket) eraseUnversioned(ctx context.Context, d deletion) (*api.StoredObject, error) {
	var target *api.StoredObject
	var outcome error
	err := pace.Retry(ctx, remote.ElectionPatience, func() error {
		target, outcome = b.tryErasing(ctx, d, target)
		if kind := vault.KindOf(outcome); kind == vault.Busy || kind == vault.NotFound { // a rival came first
			return vault.Rekind(vault.Busy, outcome)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if outcome != nil {
		return nil, outcome
	}
	if err = b.finishErasures(ctx, d.name); err != nil && target != nil {
		err = vault.Rekind(vault.Unknown, err)
	}
	return target, err
}

// tryErasing is one try of eraseUnversioned. earlier is the version that the last try went for, if any.
func (b *Bucket) tryErasing(ctx context.Context, d deletion, earlier *api.StoredObject) (*api.StoredObject, error) {
	found, err := b.findErasable(ctx, d.name)
	if err != nil || len(found.Objects) == 0 {
		return nil, cmp.Or(err, d.check.on(nil))
	}
	newest, rest := found.Objects[0], found.Objects[1:]
	if err := d.check.on(newest); err != nil {
		return nil, err
	}
	if err := b.checkOvertaken(newest.Object); err != nil {
		return nil, err
	}
	if err := b.eraseAll(ctx, rest); err != nil {
		return nil, vault.NoEffect(err) // those were hidden
	}
	// If a plain put has come since, the delete counts as made just before that. So a busy key cannot starve it.
	if d.check == nil && earlier != nil && !bytes.Equal(newest.Backup.Id, earlier.Backup.Id) && newest.Object.Condition == nil {
		return earlier, nil
	}
	if len(rest) > 0 {
		return newest, vault.Errorf(vault.Busy, "the key is being written to all the time") // the guard is out of date
	}
	return newest, b.eraseVersion(ctx, newest, &api.ObjectChange{Guard: found.Guard, UnlessVersioned: d.unlessVersioned})
}
