package remote

import (
	"crypto/sha256"
	"slices"
)

// A note in the cache is the SHA-256 hash of its key and its bytes, and then its bytes.

func noteChecksum(key [32]byte, note []byte) [sha256.Size]byte {
	return sha256.Sum256(slices.Concat(key[:], note))
}

func (c *Cluster) putNote(key [32]byte, note []byte) {
	sum := noteChecksum(key, note)
	c.cache.Put(key, append(sum[:], note...))
}

// getNote returns nil for a note that is missing or torn.
func (c *Cluster) getNote(key [32]byte) []byte {
	kept := c.cache.Get(key)
	if len(kept) <= sha256.Size || [sha256.Size]byte(kept) != noteChecksum(key, kept[sha256.Size:]) {
		return nil
	}
	return kept[sha256.Size:]
}
