package twin

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// These are the steps that take an upload through the logs of both sites.

func (s *Service) propose(ctx context.Context, command *catalog.Command) ([]byte, error) {
	return s.config.Log.Propose(ctx, rsm.Catalog, command.Encode())
}

// OpenUpload logs a Begin.
func (s *Service) OpenUpload(ctx context.Context, id vault.BackupID, begin *catalog.Begin) (*catalog.Upload, error) {
	_, err := s.propose(ctx, &catalog.Command{Id: id[:], Op: &catalog.Command_Begin{Begin: begin}})
	if err != nil {
		return nil, vault.NoEffect(err)
	}
	u, err := s.Upload(ctx, id)
	if err == nil && u.Source != begin.Upload.Source {
		return nil, vault.Errorf(vault.Denied, "upload %s belongs to another source", id)
	}
	return u, err
}

// Upload returns an open upload, as this node last saw it.
func (s *Service) Upload(ctx context.Context, id vault.BackupID) (*catalog.Upload, error) {
	u, err := find(ctx, s, id, catalog.GetUpload)
	if u == nil && err == nil {
		err = catalog.NoSuchUpload(id)
	}
	return u, err
}

// Join opens the upload at the twin if need be, and brings it up to u.Checkpoints.
// For one count of checkpoints it always gives the same epochs, or Busy if that count is stale.
// An upload that has gone on alone needs nothing of the twin.
func (s *Service) Join(ctx context.Context, u *catalog.Upload) (Joined, error) {
	if u.Alone {
		joined := Joined{ParentPinned: len(u.Parent) > 0 && view(s, packdir.SiteWhole)}
		joined.Epochs[s.site] = vault.Cycle(u.Epoch)
		return joined, nil
	}
	commands := []*catalog.Command{catalog.ToJoin(u)}
	for {
		value, err := s.relay(ctx, s.relays, commands...)
		if err != nil {
			return Joined{}, vault.NoEffect(err)
		}
		var there catalog.Upload
		if err := there.UnmarshalVTUnsafe(value); err != nil {
			return Joined{}, vault.Errorf(vault.Failed, "read the other site's copy of upload %s: %w", u.ID(), err)
		}
		if there.Checkpoints > u.Checkpoints {
			return Joined{}, catalog.StaleCheckpoint(u.ID())
		}
		if there.Checkpoints == u.Checkpoints {
			joined := Joined{ParentPinned: len(u.Parent) > 0 && len(there.Parent) > 0 && view(s, packdir.SiteWhole)}
			joined.Epochs[s.site], joined.Epochs[s.site.Other()] = vault.Cycle(u.Epoch), vault.Cycle(there.Epoch)
			return joined, nil
		}
		commands = view(s, func(r rsm.Reader) []*catalog.Command { return catalog.ToCheckpoint(r, u.ID(), there.Checkpoints+1) })
		if len(commands) == 0 {
			return Joined{}, catalog.NoSuchUpload(u.ID())
		}
	}
}

// Pinned returns the refsets of an upload's parent and of its checkpoints.
func (s *Service) Pinned(id vault.BackupID) (parent, checkpoint refset.Set, err error) {
	var encoded *catalog.Pins
	s.config.Log.View(func(r rsm.Reader) { encoded = catalog.Pinned(r, id) })
	if encoded == nil {
		return nil, nil, catalog.NoSuchUpload(id)
	}
	if parent, err = catalog.Union(encoded.Parent.Parts); err != nil {
		return nil, nil, err
	}
	checkpoint, err = catalog.Union(encoded.Checkpoints)
	return parent, checkpoint, err
}

// Checkpoint makes refs roots at both sites, and moves the upload to their current epochs (R12).
// written holds further refs, which are spared if the upload is interrupted. It fails as Busy if u.Checkpoints is stale.
func (s *Service) Checkpoint(ctx context.Context, u *catalog.Upload, refs refset.Set, written ...[]byte) error {
	commands := catalog.CheckpointCommands(u.ID(), u.Checkpoints+1, rand.Uint64(), append(refs.EncodeParts(catalog.PartBytes), written...))
	value, err := s.proposeInOrder(ctx, commands)
	if err != nil {
		return vault.NoEffect(err)
	}
	moved := new(catalog.Upload)
	if err := moved.UnmarshalVTUnsafe(value); err != nil {
		return vault.Errorf(vault.Failed, "read upload %s: %w", u.ID(), err)
	}
	_, err = s.Join(ctx, moved)
	return err
}

// proposeInOrder returns the last command's result.
func (s *Service) proposeInOrder(ctx context.Context, commands []*catalog.Command) (value []byte, err error) {
	for _, command := range commands {
		if value, err = s.propose(ctx, command); err != nil {
			return nil, err
		}
	}
	return value, nil
}

// Abort ends an upload. The leader tells the twin (R7). It fails if the upload was committed.
func (s *Service) Abort(ctx context.Context, id vault.BackupID) error {
	_, err := s.propose(ctx, &catalog.Command{Id: id[:], Op: &catalog.Command_Abort{Abort: &catalog.Abort{}}})
	return err
}

var errLostCheckpoint = vault.Errorf(vault.Unavailable,
	"the site has restarted during the backup, and lacks some of what it had taken: run the backup again")

// UnlessBehind lets a denial stand only if it was judged by all of the upload's checkpoints.
// This replica may have lacked the last, and the client no longer has the grants that went into it.
func (s *Service) UnlessBehind(ctx context.Context, u *catalog.Upload, denial error) error {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return err
	}
	now, err := s.Upload(ctx, u.ID())
	if err != nil {
		return err
	}
	if now.Checkpoints != u.Checkpoints {
		return catalog.StaleCheckpoint(u.ID())
	}
	// No twin hears of a checkpoint that is taken alone, so none can tell that older disks have lost one.
	if now.MayPark && now.Began <= s.servesFrom.Load() {
		return cmp.Or(s.Abort(ctx, u.ID()), errLostCheckpoint)
	}
	return denial
}

// Committed returns the backup that an upload became, once both sites have logged it. It rolls
// an undecided commit forward (R5), and fails as NotFound if the upload became none.
func (s *Service) Committed(ctx context.Context, id vault.BackupID) (*api.Backup, error) {
	b, err := find(ctx, s, id, catalog.GetBackup)
	if err != nil {
		return nil, unknownCommit(id, err)
	}
	if b == nil {
		return nil, catalog.NoSuchUpload(id)
	}
	if b.Unconfirmed {
		err = s.RollForward(ctx, id)
	} else if b.Adopted() { // this home has lost the commit, and perhaps its key and packs (R16)
		err = s.config.Fetch(ctx, []vault.BackupID{id})
	}
	if err != nil {
		return nil, unknownCommit(id, err)
	}
	if view(s, func(r rsm.Reader) catalog.Fate { return catalog.FateOf(r, id) }) == catalog.NeverCommitted {
		return nil, catalog.NoSuchUpload(id) // the twin had logged its abort
	}
	if err := s.Confirm(ctx, id); err != nil {
		return nil, unknownCommit(id, err)
	}
	b.Unconfirmed = false
	return b.Listing(), nil
}

// Outcome answers a commit whose upload has ended, perhaps by this very commit. It fails as NotFound only if
// the ID is no backup and never was. Of one that has been erased or has expired since, it returns the ID alone.
func (s *Service) Outcome(ctx context.Context, id vault.BackupID) (*api.Backup, error) {
	backup, err := s.Committed(ctx, id)
	if vault.KindOf(err) == vault.NotFound {
		switch view(s, func(r rsm.Reader) catalog.Fate { return catalog.FateOf(r, id) }) {
		case catalog.StillOpen:
			return nil, vault.Errorf(vault.Unavailable, "upload %s has ended at the other site, and not yet here", id)
		case catalog.Live, catalog.StillParked:
			return nil, vault.Errorf(vault.Busy, "upload %s has only now been committed or parked", id)
		case catalog.Removed:
			return &api.Backup{Id: id[:]}, nil
		default:
			// Only the twin can make an abort final: this home may have logged the commit on disks that will return (R16).
			if err := s.RollForward(ctx, id); err != nil {
				return nil, unknownCommit(id, err)
			}
		}
	}
	return backup, err
}
