package twin

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Before a shrunk backup goes, the full-sized ones that it protects get a mark of their own: see catalog/baseline.go.

// markPatience bounds how long a mark holds up the other site's commands.
const markPatience = 5 * time.Second

// markBaselines comes before a removal that no policy has planned. Only a backup's home can mark it.
// The other site is asked by the call that sets owed locks, which a node of 0.8.0 answers too, though it marks nothing.
func (s *Service) markBaselines(ctx context.Context, shrunk *catalog.Backup) error {
	bases := view(s, shrunk.BaselinesToMark)
	if slices.ContainsFunc(bases, func(b *catalog.Backup) bool { return b.ID().Home() != s.site }) {
		asked := &api.ListRequest{Source: shrunk.Source, IdPrefix: shrunk.ID().String()}
		if _, err := lockOwedCall.Call(ctx, s.twin(), asked); err != nil {
			return vault.Rekind(vault.Unavailable, err)
		}
	}
	return s.markOwn(ctx, bases)
}

// markBaselinesForTwin serves the other site's markBaselines.
func (s *Service) markBaselinesForTwin(ctx context.Context, shrunk vault.BackupID) error {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return err
	}
	return s.markOwn(ctx, view(s, func(r rsm.Reader) []*catalog.Backup { return catalog.GetBackup(r, shrunk).BaselinesToMark(r) }))
}

// markUnasked comes before this site agrees to the other's removal of a backup. A home that runs 0.8.0 asks for no mark.
func (s *Service) markUnasked(ctx context.Context, shrunk *catalog.Backup, decide *catalog.Decide) error {
	if decide.Cancel || decide.Intent.Age != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, markPatience)
	defer cancel()
	return s.markOwn(ctx, view(s, shrunk.BaselinesToMark))
}

// markOwn marks those of some backups whose home this is.
func (s *Service) markOwn(ctx context.Context, bases []*catalog.Backup) error {
	for _, b := range bases {
		if b.ID().Home() != s.site {
			continue
		}
		mark := view(s, b.ToSpare)
		mark.Date = s.OwnDate()
		if _, err := s.Drive(ctx, b.ID(), mark); err != nil {
			return vault.Rekind(vault.Unavailable, err)
		}
		if now := view(s, func(r rsm.Reader) *catalog.Backup { return catalog.GetBackup(r, b.ID()) }); now != nil && !now.Suspect {
			return vault.Errorf(vault.Busy, "another change to backup %s is under way", b.ID())
		}
	}
	return nil
}
