package names

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// Releases up to 0.5.0 kept no index, so a search goes through all of a source's backups from then. Those of 0.5.0 have
// a short tag, made from their ID and their name. Earlier ones are opened once, and a tag is then worked out for them.

// maxCachedTags bounds the cache, whose entries take about 150 bytes each.
const maxCachedTags = 1 << 17

// tagCache saves reading the records. A tag is too short to tell the name of a backup that has been erased since.
type tagCache = lru.Cache[vault.BackupID, uint32]

func newTagCache() *tagCache {
	cache, _ := lru.New[vault.BackupID, uint32](maxCachedTags) // it fails only for a size below one
	return cache
}

// tagSearch is one search's view of those backups.
type tagSearch struct {
	cache *tagCache
	tagOf func(vault.BackupID, []byte) uint32
	name  []byte
}

func (f *Finder) searchTags(name []byte) tagSearch {
	return tagSearch{cache: f.tags, tagOf: f.keys.NameTags(), name: name}
}

// rulesOut reports whether the backup is known to have another name.
func (s tagSearch) rulesOut(id vault.BackupID) bool {
	tag, known := s.cache.Get(id)
	return known && tag != s.tagOf(id, s.name)
}

// fits reports whether the backup may have the name.
func (s tagSearch) fits(b *catalog.Backup) bool {
	if b.NameTag == 0 {
		return true
	}
	s.cache.Add(b.ID(), b.NameTag)
	return b.NameTag == s.tagOf(b.ID(), s.name)
}

// learn takes note of a manifest that has been opened.
func (s tagSearch) learn(b *catalog.Backup, manifest *api.Manifest) {
	if !b.Indexed {
		s.cache.Add(b.ID(), s.tagOf(b.ID(), keys.NameOf(manifest)))
	}
}
