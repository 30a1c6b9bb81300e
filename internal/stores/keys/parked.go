package keys

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// WriteHere is Write for a backup that is to be parked. The other site's wrap is empty.
func (s *Service) WriteHere(id vault.BackupID, key *vault.BackupKey) Writing {
	s.clients.Served()
	return s.loneWrites.Add(namedKey{id: id, key: *key}, 1)
}

func (s *Service) wrapAtThisSite(ctx context.Context, keys []namedKey) ([][vault.Sites]*catalog.Wrap, error) {
	here, err := s.wrapHere(ctx, keys)
	if err != nil {
		return nil, err
	}
	self, wraps := s.Peers.Self().SiteID(), make([][vault.Sites]*catalog.Wrap, len(keys))
	for i := range wraps {
		wraps[i][self], wraps[i][self.Other()] = here[i], new(catalog.Wrap)
	}
	return wraps, nil
}

// GiveTwin wraps a parked backup's key at the twin, whose log must have opened an upload for it.
func (s *Service) GiveTwin(ctx context.Context, b *catalog.Backup) (*catalog.Wrap, error) {
	key, err := s.StartRead(b).Key(ctx)
	if err != nil {
		return nil, err
	}
	return s.twinWrites.Do(ctx, namedKey{id: b.ID(), key: key}, 1)
}
