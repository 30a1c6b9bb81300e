package keys

import "github.com/lockvault/lockvault/internal/base/vault"

// Held returns the backups of which this node holds key shards.
func (s *Service) Held() []vault.BackupID { return s.slots.backups() }

// Secrets returns the secrets of a backup of which this node holds a shard.
func (s *Service) Secrets(id vault.BackupID) []uint64 { return s.slots.secrets(id) }

// InUse reports whether this node holds any key shard.
func (s *Service) InUse() bool { return s.slots.used() > 0 }

// Drop destroys this node's shards of backups, on the word of another log than its own (R8).
func (s *Service) Drop(ids []vault.BackupID) error {
	names := make([]secretName, len(ids))
	for i, id := range ids {
		names[i].backup = id
	}
	return s.slots.destroy(names)
}
