package twin

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// recordPast is Record for a backup that brings its date along (R31). The lock and the keep that its upload has asked for count from today.
func (s *Service) recordPast(ctx context.Context, u *catalog.Upload, today int64, c Commit) (*catalog.Commit, error) {
	past, fromArchive := c.Past, c.Past.Archive != ""
	c.Past, c.AllowEmpty = nil, c.AllowEmpty || fromArchive
	commit, err := s.Record(ctx, u, today, &c)
	if err != nil {
		return nil, err
	}
	b := commit.Backup
	b.Backdate(past)
	if s.config.Peers.Map().Level() >= vault.ProofLevel {
		b.ImportedBy = &catalog.ImportedBy{Name: u.By, Archive: past.Archive, Cluster: past.Cluster}
	}
	if !fromArchive {
		return commit, nil
	}
	commit.BesideDamaged = past.BesideDamaged
	if b.Resume(past); b.Lock != nil {
		b.LockedBy = u.By
	}
	return commit, nil
}

// Past returns what an archive keeps of a committed backup's record, or nil if that is gone.
// Its lock is as long as either site counts it, and as a policy owes it (R20).
func (s *Service) Past(ctx context.Context, id vault.BackupID, owed func(*catalog.Backup) int64) (past *api.Past, _ error) {
	today, err := s.Today(ctx)
	if err != nil {
		return nil, err
	}
	b := view(s, func(r rsm.Reader) *catalog.Backup { return catalog.GetBackup(r, id) })
	if b == nil {
		return nil, nil
	}
	var left time.Duration
	if b.Lock != nil {
		locks, err := s.serveLocks(ctx, nil, &api.LocksRequest{Backups: [][]byte{b.Id}})
		if err != nil {
			return nil, err
		}
		left = time.Duration(locks.Left[0])
	}
	past = view(s, func(r rsm.Reader) *api.Past { return b.Past(r, today, left) })
	past.LockedUntil = max(past.LockedUntil, owed(b))
	return past, nil
}
