package archives

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A damaged backup is what a third copy is for, so an import adds it again. It is never mended in place, since the
// cluster has only the importer's word for the bytes. The copy is listed just after it, and is kept at least as long.
// It must be in the same cell, whose home then erases the two together (see twin/siblings.go).

// laterOf returns the one of two answers that stands for an origin. Either may be nil.
// One site's word makes it damaged.
func laterOf(a, b *api.Backup) *api.Backup {
	if b == nil || a != nil && (a.Imported > b.Imported || a.Imported == b.Imported && a.Damaged) {
		return a
	}
	return b
}

func (s *Service) checkMayGoBeside(damaged vault.BackupID) error {
	if s.Peers.Map().Level() < vault.ProofLevel {
		return vault.Errorf(vault.Damaged,
			`the cluster's backup %s is damaged, and adding a copy needs "lockvault upgrade finish" first`, damaged)
	}
	return nil
}

// admitBeside refuses a second backup of one origin, unless the first is damaged. It completes the past from that one.
func (s *Service) admitBeside(ctx context.Context, u *catalog.Upload, first *api.Backup, past *api.Past) error {
	id := vault.BackupID(first.Id)
	if !first.Damaged || past.Archive == "" {
		return vault.Errorf(vault.Failed, "it has been imported already, as backup %s", id)
	}
	if err := s.checkMayGoBeside(id); err != nil {
		return err
	}
	if id.Cell() != u.ID().Cell() {
		return vault.Errorf(vault.Damaged,
			"the cluster's backup %s is damaged, and its source has moved to another cell: keep the archive", id)
	}
	state, release := s.Log.Snapshot()
	defer release()
	own, err := s.Twin.Past(ctx, id, s.Twin.OwedLocks(state))
	if err != nil {
		return vault.NoEffect(err)
	} else if own == nil {
		return vault.Errorf(vault.Busy, "backup %s has just been removed", id)
	}
	holds, err := courtsHolds(own)
	isKnown := func(hold *api.Hold) bool { return len(catalog.Namesakes(past.Holds, hold)) > 0 }
	past.Holds = slices.Concat(slices.DeleteFunc(holds, isKnown), past.Holds)
	past.LockedUntil, past.LockEnds = max(past.LockedUntil, own.LockedUntil), max(past.LockEnds, own.LockEnds)
	past.KeepUntil, past.KeepEnds, past.OpenEnded = own.KeepUntil, own.KeepEnds, own.OpenEnded
	past.Order, past.Hidden, past.BesideDamaged = own.Order+1, own.Hidden, true
	return err
}
