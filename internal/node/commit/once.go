package commit

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/names"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// A stream that is to be saved once has one of three outcomes (R22):
//
//	No backup has its name.        It is committed, on the log's condition that this is still so.
//	They hold the same bytes.      One of them is the answer, once it is as safe as the new one would have been.
//	Any of them holds other bytes. It is refused as Locked.
//
// In the last two the upload stays open, so that a repeat of the commit gets the same answer. The client ends it.

var errNoStream = vault.Errorf(vault.Invalid, "only a stream can be saved once")

// onceVerdict has at most one of condition, same and parked set.
type onceVerdict struct {
	condition *catalog.Once
	same      *catalog.Backup
	earlier   *api.Backup // the listing of same, once that is prolonged
	parked    *catalog.Backup
}

// judgeOnce waits a little for a rival or a change that is under way. The manifest must have its root.
func (c *Committer) judgeOnce(ctx context.Context, from *vault.Identity, u *catalog.Upload, manifest *api.Manifest) (verdict onceVerdict, err error) {
	if c.Keys.StreamHash(u.Source, manifest) == nil || manifest.Object != nil {
		return verdict, errNoStream
	}
	var doubt error
	err = pace.Retry(ctx, site.ElectionPatience, func() (err error) {
		if verdict, err = c.tryOnce(ctx, from, u, manifest); err != nil || verdict.same == nil {
			return vault.NoEffect(err)
		}
		if u.Lock != nil {
			if err := c.Quotas.AdmitLock(ctx, verdict.same, catalog.NewPeriod(c.Twin.OwnDate(), u.Lock)); err != nil {
				return vault.NoEffect(err)
			}
		}
		if verdict.earlier, err = c.Twin.Prolong(ctx, from, verdict.same, u); vault.KindOf(err) == vault.Unknown {
			doubt = err
		}
		return err
	})
	if err != nil && doubt != nil { // no later refusal takes an extension back
		return verdict, doubt
	}
	return verdict, err
}

// tryOnce changes nothing that a user can see.
func (c *Committer) tryOnce(ctx context.Context, from *vault.Identity, u *catalog.Upload, manifest *api.Manifest) (verdict onceVerdict, err error) {
	query := names.Query{Source: u.Source, Name: keys.NameOf(manifest)}
	hash := c.Keys.NameHash(query.Source, query.Name)
	if err := c.checkNameAtTwin(ctx, u, manifest); err != nil {
		return verdict, err
	}
	if err := c.Twin.ReserveName(ctx, u, hash); err != nil {
		return verdict, err
	}
	if err := c.checkNameInOtherCells(ctx, u, manifest); err != nil {
		return verdict, err
	}
	state, release := c.Log.Snapshot()
	defer release()
	if catalog.GetUpload(state, u.ID()) == nil { // an earlier try may have committed it
		return verdict, catalog.NoSuchUpload(u.ID())
	}
	saved, err := c.Names.FindOnce(ctx, state, query)
	if err != nil {
		return verdict, err
	}
	switch {
	case len(saved.Committed()) > 0:
		verdict.same, err = c.standBy(ctx, manifest, saved)
	case len(saved.Backups) > 0:
		if err := c.checkSameBytes(ctx, manifest, saved, saved.Backups[0].Listing()); err != nil {
			return verdict, err
		}
		if verdict.parked = c.parkedAlike(ctx, state, from, u, saved); verdict.parked == nil || !u.MayPark {
			return onceVerdict{}, errStillParked(saved.Backups[0].ID())
		}
	case c.guardsInLog():
		verdict.condition = catalog.OnceWithParked(state, u.Source, hash, u.Round)
	default:
		verdict.condition = catalog.OnceIn(state, u.Source, hash, u.Round)
	}
	return verdict, err
}

// standBy returns the committed backup that answers for the upload.
func (c *Committer) standBy(ctx context.Context, manifest *api.Manifest, saved names.Saved) (*catalog.Backup, error) {
	committed := saved.Committed()
	sound := slices.IndexFunc(committed, func(b *catalog.Backup) bool { return !b.Damaged })
	earlier := committed[max(sound, 0)]
	if err := c.Twin.AwaitSettled(ctx, earlier.ID()); err != nil {
		return nil, err
	}
	if err := c.checkSameBytes(ctx, manifest, saved, earlier.Listing()); err != nil {
		return nil, err
	}
	if earlier.Damaged {
		return nil, vault.Errorf(vault.Damaged,
			"no backup was made: backup %s has the same name and bytes, and is damaged: erase it, or save this copy without --once", earlier.ID())
	}
	return earlier, c.confirmAgain(ctx, earlier.ID(), time.Time{})
}
