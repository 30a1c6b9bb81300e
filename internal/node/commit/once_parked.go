package commit

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/names"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// A parked stream has taken its name as much as a committed one has (R22, R24).

func (c *Committer) guardsInLog() bool { return c.Peers.Map().Level() >= vault.GuardLevel }

// judgeOnceAlone is judgeOnce for an upload that is to be parked, by what this site knows. It returns a parked backup that
// answers for the upload, or else the log's condition. No committed one can answer, since only both sites can extend its keep or its lock.
func (c *Committer) judgeOnceAlone(
	ctx context.Context, from *vault.Identity, u *catalog.Upload, manifest *api.Manifest,
) (verdict onceVerdict, _ error) {
	hash := c.Keys.StreamHash(u.Source, manifest)
	if hash == nil {
		return verdict, errNoStream
	}
	if err := c.checkNameInOtherCells(ctx, u, manifest); err != nil {
		return verdict, err
	}
	if err := c.Log.Barrier(ctx); err != nil {
		return verdict, err
	}
	state, release := c.Log.Snapshot()
	defer release()
	saved, err := c.Names.FindOnce(ctx, state, names.Query{Source: u.Source, Name: keys.NameOf(manifest)})
	if err == nil && len(saved.Backups) > 0 {
		err = c.checkSameBytes(ctx, manifest, saved, saved.Backups[0].Listing())
	}
	if err != nil {
		return verdict, err
	}
	if verdict.parked = c.parkedAlike(ctx, state, from, u, saved); verdict.parked == nil && c.guardsInLog() {
		verdict.condition = catalog.OnceWithParked(state, u.Source, *hash, u.Round)
	}
	return verdict, nil
}

// checkSameBytes fails as Locked unless a stream has an earlier backup's bytes.
func (c *Committer) checkSameBytes(ctx context.Context, manifest *api.Manifest, saved names.Saved, earlier *api.Backup) error {
	same, err := c.Names.Holds(ctx, manifest, saved)
	if err == nil && !same {
		return vault.Errorf(vault.Locked, "no backup was made: source %q has other bytes under that name, in backup %s",
			earlier.Source, vault.BackupID(earlier.Id))
	}
	return err
}

// parkedAlike returns one of a name's backups that is parked, and will be committed with all that the upload asks for, or nil.
// Another credential may have been revoked at the other site, and what it has parked may then never be committed.
func (c *Committer) parkedAlike(
	ctx context.Context, state rsm.Reader, from *vault.Identity, u *catalog.Upload, saved names.Saved,
) *catalog.Backup {
	for _, b := range saved.Backups {
		asked := b.Parking
		if !asked.GetOnce() || b.Stuck() || catalog.GetIntent(state, b.ID()) != nil {
			continue
		}
		if proto.Equal(asked.Keep, u.Keep) && proto.Equal(asked.Lock, u.Lock) && asked.Caller.GetName() == from.Name && c.isWholeHere(ctx, b) {
			return b
		}
	}
	return nil
}

// isWholeHere reports whether this site now says that it can read all of a parked backup's chunks (R19).
func (c *Committer) isWholeHere(ctx context.Context, b *catalog.Backup) bool {
	refs, err := c.Twin.Refs(b.ID())
	if err != nil {
		return false
	}
	unreadable, err := c.ClaimsAlone.Confirm(refs, site.ElectionPatience)(ctx)
	return err == nil && len(unreadable) == 0
}

func errStillParked(id vault.BackupID) error {
	return vault.Errorf(vault.Unavailable,
		"no backup was made: backup %s has the same name and bytes, and is still parked: try again once it is committed or erased", id)
}
