package twin

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// AwaitHome waits until the other site has settled the commits and removals of some backups, end to end, that are in doubt here.
// An answer that shows them may then be given, since no later one at either site will lack them (R25).
// It reports false if that site is away, and fails if it is there and has not settled them in time.
func (s *Service) AwaitHome(ctx context.Context, commits, removals []byte) (settled bool, _ error) {
	if len(commits)+len(removals) == 0 {
		return true, nil
	}
	ask := func(ids []byte, count func(*catalog.Settled) int) error {
		if len(ids) == 0 {
			return nil
		}
		word, err := settledCall.Call(ctx, s.twin(), &Subject{Id: ids})
		if err != nil || count(word) < len(ids) {
			return vault.Errorf(vault.Unavailable, "the other site has yet to settle a change to these objects")
		}
		return nil
	}
	err := pace.Retry(ctx, site.ElectionPatience, func() error {
		if !s.config.Compared() || s.twinStaysAway(ctx) {
			return nil
		}
		err := both(
			func() error {
				return ask(commits, func(w *catalog.Settled) int { return len(w.Committed) + len(w.Removed) })
			},
			func() error { return ask(removals, func(w *catalog.Settled) int { return len(w.Removed) }) },
		)
		settled = err == nil
		return err
	})
	return settled, err
}

// noteServing records that an S3 endpoint reads a bucket. It gets one entry a day, however much it reads.
func (s *Service) noteServing(ctx context.Context, from *vault.Identity, source string) error {
	day := s.OwnDate() / (24 * time.Hour).Milliseconds()
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %d", from.Serial, from.Name, source, day))
	nonce := binary.BigEndian.Uint64(digest[:])
	if view(s, func(r rsm.Reader) bool { return catalog.Noted(r, nonce) }) {
		return nil
	}
	event := &catalog.Event{Action: "read", By: from.Name, Source: source, Detail: "objects over S3; this entry stands for all of today's"}
	return vault.NoEffect(s.Note(ctx, nonce, event))
}

// servesObject reports whether a backup is an object, and the credential an S3 endpoint for it.
func servesObject(from *vault.Identity, b *catalog.Backup) bool {
	return b.Object != nil && api.Serves(from, b.Source)
}

// PassHome has a change's home carry it out. The caller has checked it with HomeOf, and that its client may ask for it.
func (s *Service) PassHome(ctx context.Context, change *Change) (*api.ChangeReply, error) {
	id := vault.BackupID(change.Id)
	return changeCall.Call(ctx, s.config.Peers.Cell(id.Home(), id.Cell()), change)
}

var finishRemovalsCall = wire.NewMethod[catalog.Bucket, api.Empty]("twin.finish-removals", vault.RoleNode, wire.NeedsLeader)

// FinishRemovals has both homes complete the decided removals of the objects that may have had a name (R15).
func (s *Service) FinishRemovals(ctx context.Context, source string, hash catalog.NameHash) error {
	bucket := hash.In(source)
	return vault.NoEffect(both(
		func() error { _, err := s.serveFinishRemovals(ctx, nil, bucket); return err },
		func() error { _, err := finishRemovalsCall.Call(ctx, s.twin(), bucket); return err },
	))
}

func (s *Service) serveFinishRemovals(ctx context.Context, _ *vault.Identity, bucket *catalog.Bucket) (*api.Empty, error) {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := s.config.Log.Snapshot()
	unfinished := catalog.UnfinishedIn(state, bucket)
	release()
	return new(api.Empty), rsm.InParallel(ctx, site.CallTimeout, unfinished, s.finish)
}

// Terms is what an object's commit takes from its bucket's settings and its request.
type Terms struct {
	// Fence is the bucket's, from before its settings were read.
	Fence uint64
	// Lock takes the place of the upload's. It may be nil.
	Lock *api.Span
	// Hold is nil for none.
	Hold *api.Hold
}

// apply completes an object's commit. t may be nil.
func (t *Terms) apply(commit *catalog.Commit, u *catalog.Upload, object *api.Object) {
	if t == nil {
		return
	}
	b := commit.Backup
	commit.BucketFence, commit.Within = &t.Fence, object.Upload
	commit.Waived |= uint32(catalog.NamesItsWaivers)
	if len(object.Upload) == 0 {
		commit.Waived |= uint32(catalog.InNoUpload)
	}
	b.Object.Completes = object.Completes()
	if object.Kind == api.Object_PART {
		b.Object.PartOf = object.Upload
	}
	b.Lock, b.LockedBy = catalog.NewPeriod(b.Created, t.Lock), ""
	if b.Lock != nil {
		b.LockedBy = u.By
	}
	if t.Hold != nil {
		t.Hold.Placed = b.Created
		b.Holds = []*api.Hold{t.Hold}
	}
}

// prepareObject is the part of prepareErasure that only an object needs.
func (r request) prepareObject(ctx context.Context, in *catalog.Intent, b *catalog.Backup) (ready bool, _ error) {
	err := r.config.PrepareObject(ctx, b, r.Change, in)
	switch {
	case err == nil:
		return true, nil
	case api.RefusedWith(err, api.ErrVersioned), api.RefusedWith(err, api.ErrCovers(b.ID())):
		return false, r.refuse(ctx, in, catalog.Refused(vault.Locked, "%v", err))
	}
	return false, r.refuseOnceImpatient(ctx, in, err)
}
