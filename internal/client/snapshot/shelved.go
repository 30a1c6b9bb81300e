package snapshot

import (
	"context"
	"math"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// OpenShelved is Open for a backup that is in no cluster. Nothing can erase it, so it needs no lease.
func OpenShelved(ctx context.Context, backup *api.Backup, manifest *api.Manifest, shelf fetch.Shelf) (*Snapshot, error) {
	id, err := vault.ID16[vault.BackupID](backup.Id)
	if err != nil {
		return nil, err
	}
	s := &Snapshot{Backup: backup, Manifest: manifest, callers: ctx, chunks: fetch.Reader{ID: id, Shelf: shelf, Cache: cache.None{}}}
	if s.root, err = vault.ParsePointer(manifest.GetRoot()); err != nil {
		return nil, vault.Errorf(vault.Damaged, "open backup %s: its manifest has no root", id)
	}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	s.leasedUntil.Store(math.MaxInt64)
	return s, nil
}

// Root returns the pointer to the backup's tree, and what reads that.
func (s *Snapshot) Root() (vault.Pointer, tree.Fetch) { return s.root, s.chunks.Tree }
