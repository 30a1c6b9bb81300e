package remote

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A site that has gone back together with its marks knows nothing of later erasures. With its twin out of reach,
// the only witness left is the client that was given the receipt.

var erasedNote = []byte("erased v1")

func (c *Cluster) erasureKey(id vault.BackupID) [32]byte {
	return sha256.Sum256(slices.Concat(erasedNote, c.Map().ClusterId, id[:]))
}

// NoteErased keeps in the cache whether this client has last seen a backup erased, or reinstated.
func (c *Cluster) NoteErased(id vault.BackupID, erased bool) {
	if erased {
		c.cache.Put(c.erasureKey(id), erasedNote)
	} else if c.sawErased(id) {
		c.cache.Put(c.erasureKey(id), []byte("reinstated"))
	}
}

func (c *Cluster) sawErased(id vault.BackupID) bool {
	return bytes.Equal(c.cache.Get(c.erasureKey(id)), erasedNote)
}
