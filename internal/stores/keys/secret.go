package keys

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	mathrand "math/rand/v2"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// ShardSize is the length of one shard of a secret.
const ShardSize = 32

// Shards holds a secret's shards by position; a missing one is nil.
type Shards [vault.KeyShards][]byte

var coder = sync.OnceValue(func() reedsolomon.Encoder {
	return must(reedsolomon.New(vault.KeyDataShards, vault.KeyParityShards, reedsolomon.WithMaxGoroutines(1)))
})

// must is for calls that fail only on arguments that this package fixes.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSecretName() uint64 { return mathrand.Uint64() | 1 }

// newShards draws four random shards and codes two more from them.
func newShards() (shards Shards) {
	raw := make([]byte, vault.KeyShards*ShardSize)
	rand.Read(raw[:vault.KeyDataShards*ShardSize])
	for i := range shards {
		shards[i] = raw[i*ShardSize:][:ShardSize:ShardSize]
	}
	must(0, coder().Encode(shards[:]))
	return shards
}

// wrapper derives the cipher that wraps one backup's key from all four random shards.
func wrapper(master *[32]byte, id vault.BackupID, shards *Shards) cipher.AEAD {
	mac := hmac.New(sha256.New, master[:])
	mac.Write(id[:])
	for _, shard := range shards[:vault.KeyDataShards] {
		mac.Write(shard)
	}
	return newAEAD(mac.Sum(nil))
}

func newAEAD(key []byte) cipher.AEAD {
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key))))
}

// Unwrap rebuilds a backup's key from its wrapped form and any four shards.
func Unwrap(master *[32]byte, id vault.BackupID, shards Shards, wrapped []byte) (vault.BackupKey, error) {
	if err := coder().ReconstructData(shards[:]); err != nil {
		return vault.BackupKey{}, vault.Errorf(vault.Damaged, "key of backup %s: %v", id, err)
	}
	key, err := wrapper(master, id, &shards).Open(nil, nil, wrapped[:min(len(wrapped), sealedKeyBytes)], nil)
	if err != nil || len(key) != len(vault.BackupKey{}) {
		return vault.BackupKey{}, vault.Errorf(vault.Damaged, "key of backup %s: its shards and the master secret do not open it", id)
	}
	return vault.BackupKey(key), nil
}

// NewKey draws a backup key.
func NewKey() (key vault.BackupKey) {
	rand.Read(key[:])
	return key
}

// Seal encrypts what only the backup's key may reveal.
func Seal(key *vault.BackupKey, id vault.BackupID, plain []byte) []byte {
	return newAEAD(key[:]).Seal(nil, nil, plain, id[:])
}

// Unseal reverses Seal.
func Unseal(key *vault.BackupKey, id vault.BackupID, sealed []byte) ([]byte, error) {
	plain, err := newAEAD(key[:]).Open(nil, nil, sealed, id[:])
	if err != nil {
		return nil, vault.Errorf(vault.Damaged, "manifest of backup %s: %v", id, err)
	}
	return plain, nil
}
