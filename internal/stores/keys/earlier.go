package keys

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// Most of a cell's disks may go back to before a repair while one node keeps the newer log. The log then names a secret
// that those disks never had, and they have one that it has closed. So a wrap carries the last few that it replaced.
// They open nothing without four shards of their own, and go with the backup's record (R14).

// maxEarlierWraps bounds what repairs add to a backup's record, at about 85 bytes each.
const maxEarlierWraps = 4

// earlierWraps returns those that the next wrap of a backup's key is to carry.
func (s *Service) earlierWraps(b *catalog.Backup) []*catalog.Wrap {
	last := s.wrapIn(b)
	if len(last.GetNodes()) == 0 || s.Peers.Map().Level() < vault.GuardLevel {
		return nil
	}
	all := append([]*catalog.Wrap{{Secret: last.Secret, Nodes: last.Nodes, Wrapped: last.Wrapped}}, last.Earlier...)
	return all[:min(len(all), maxEarlierWraps)]
}

// openEarlier is the last resort of a repair. The shards that it finds are kept until another secret opens the key.
func (s *Service) openEarlier(ctx context.Context, b *catalog.Backup) (vault.BackupKey, bool) {
	for _, wrap := range s.wrapIn(b).GetEarlier() {
		got, err := s.reads.Do(ctx, wrapOf{b.ID(), wrap}, 1)
		if err != nil || got.shards.count() < vault.KeyDataShards {
			continue
		}
		if key, err := s.unwrap(b.ID(), got.shards, wrap.Wrapped); err == nil {
			return key, true
		}
	}
	return vault.BackupKey{}, false
}
