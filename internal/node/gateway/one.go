package gateway

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

func (s *groups) Ticket(ctx context.Context, open *catalog.Command, ids []vault.BackupID, keys []vault.BackupKey) ([]*catalog.Wrap, func() error) {
	wraps, shards := s.Keys.DrawForTwin(vault.BackupID(open.Id), ids, keys)
	return wraps, func() error {
		_, err := joinGroupCall.Call(ctx, site.Twin(s.Peers), &JoinGroup{Open: open, Keys: shards})
		return err
	}
}

func (s *groups) StoreFirst(id vault.PackID, chunks []pack.Chunk, here chan struct{}) error {
	packs.StoredHere.Store(id, here)
	_, err := s.Packs.Store(id, chunks)
	return err
}
