package index

import (
	"crypto/aes"
	"crypto/cipher"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Any client can work out the ID of bytes that it guesses, and a deleted entry may stay in the store's files for years.
// So the index knows each ID only enciphered, under a secret that clients lack.

// NewDisguise returns the cipher for Config.Disguise.
func NewDisguise(secret [32]byte) cipher.Block {
	block, _ := aes.NewCipher(secret[:]) // it refuses only a key of another size
	return block
}

// disguised enciphers each half of each ID. They are hashes, so no two blocks are alike.
func (s *Service) disguised(ids []vault.ChunkID) []vault.ChunkID {
	if s.disguise == nil {
		return ids
	}
	names := make([]vault.ChunkID, len(ids))
	for i := range ids {
		s.disguise.Encrypt(names[i][:aes.BlockSize], ids[i][:aes.BlockSize])
		s.disguise.Encrypt(names[i][aes.BlockSize:], ids[i][aes.BlockSize:])
	}
	return names
}
