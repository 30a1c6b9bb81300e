// Package chunk cuts data into chunks, names them and seals them.
//
// A chunk's key depends only on the cluster's secret and its plain bytes, and
// Open never returns bytes that do not hash to the key that it was given (R1).
package chunk

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"hash"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Limits of one chunk.
const (
	// MaxSize bounds its plain bytes.
	MaxSize = maxFactor * MaxAverage
	// Overhead is the most that sealing adds.
	Overhead = headerSize + tagSize
	// MaxSealedSize bounds its sealed bytes.
	MaxSealedSize = MaxSize + Overhead
)

const (
	nonceSize  = 12
	headerSize = 1 + nonceSize
	tagSize    = 16

	// The first byte of a sealed chunk: the version in the high half, the encoding in the low.
	formatRaw  = 0x10
	formatZstd = 0x11
)

// Codec names, seals and opens one cluster's chunks. It is cheap to make and
// safe for concurrent use.
type Codec struct{ secret [32]byte }

// NewCodec returns the codec for a cluster's deduplication secret.
func NewCodec(secret [32]byte) *Codec { return &Codec{secret: secret} }

// keyedHash is an HMAC that is ready for its secret. Codecs share them, so that
// a process with thousands of codecs holds one for each core.
type keyedHash struct {
	secret [32]byte
	mac    hash.Hash
	sum    vault.ChunkKey
}

var keyedHashes = sync.Pool{New: func() any { return new(keyedHash) }}

// Key returns the key of the plain bytes.
func (c *Codec) Key(plain []byte) vault.ChunkKey {
	h := keyedHashes.Get().(*keyedHash)
	defer keyedHashes.Put(h)
	if h.mac == nil || h.secret != c.secret {
		h.secret, h.mac = c.secret, hmac.New(sha256.New, c.secret[:])
	}
	h.mac.Reset()
	h.mac.Write(plain)
	h.mac.Sum(h.sum[:0])
	return h.sum
}

// Seal compresses and encrypts plain, whose key is key, and appends the result to
// dst. It adds at most len(plain)+Overhead bytes. plain must not overlap dst's spare room.
func (c *Codec) Seal(dst []byte, key *vault.ChunkKey, plain []byte) []byte {
	return c.sealWith(&compressors, dst, key, plain)
}

// SealFragment is Seal, but compresses harder. Each call that is under way holds about 2 MB.
func (c *Codec) SealFragment(dst []byte, key *vault.ChunkKey, plain []byte) []byte {
	return c.sealWith(&fragmentCompressors, dst, key, plain)
}

func (c *Codec) sealWith(pool *sync.Pool, dst []byte, key *vault.ChunkKey, plain []byte) []byte {
	if worthCompressing(plain) {
		z := pool.Get().(*compressor)
		defer pool.Put(z)
		if packed := z.compress(plain); len(packed) < len(plain) {
			return encrypt(dst, key, formatZstd, packed)
		}
	}
	return c.SealRaw(dst, key, plain)
}

// SealRaw is Seal for a chunk that the caller knows to be not worth compressing.
func (*Codec) SealRaw(dst []byte, key *vault.ChunkKey, plain []byte) []byte {
	return encrypt(dst, key, formatRaw, plain)
}

// SealRoot is Seal for a tree's root. A small one is mostly keys, and does not repay compressing.
func (c *Codec) SealRoot(key *vault.ChunkKey, plain []byte) []byte {
	const smallRootBytes = 16 << 10
	if len(plain) < smallRootBytes {
		return c.SealRaw(nil, key, plain)
	}
	return c.Seal(nil, key, plain)
}

func encrypt(dst []byte, key *vault.ChunkKey, format byte, body []byte) []byte {
	start := len(dst)
	dst = slices.Grow(dst, len(body)+Overhead)[:start+headerSize]
	header := dst[start:]
	header[0] = format
	// A chunk can compress in more than one way, so its nonce cannot be fixed.
	_, _ = rand.Read(header[1:]) // never fails
	return newAEAD(key).Seal(dst, header[1:], body, header[:1])
}

// Open decrypts and decompresses a chunk, checks that it hashes to key, and
// appends it to dst. It leaves sealed as it is. Its errors are vault.Damaged.
func (c *Codec) Open(dst []byte, key *vault.ChunkKey, sealed []byte) ([]byte, error) {
	start := len(dst)
	dst, err := Unseal(dst, key, sealed)
	if err != nil {
		return nil, err
	}
	if got := c.Key(dst[start:]); !hmac.Equal(got[:], key[:]) {
		return nil, vault.Errorf(vault.Damaged, "open chunk: its bytes do not hash to its key")
	}
	return dst, nil
}

// Unseal is Open without the cluster's secret, and so without the hash. The sealed bytes must have been verified otherwise.
func Unseal(dst []byte, key *vault.ChunkKey, sealed []byte) ([]byte, error) {
	if len(sealed) < Overhead || len(sealed) > MaxSealedSize {
		return nil, vault.Errorf(vault.Damaged, "open chunk: %d bytes is not the size of a sealed chunk", len(sealed))
	}
	var err error
	switch sealed[0] {
	case formatRaw:
		dst, err = decrypt(dst, key, sealed)
	case formatZstd:
		z := decompressors.Get().(*decompressor)
		defer decompressors.Put(z)
		if z.packed, err = decrypt(z.packed[:0], key, sealed); err == nil {
			dst, err = z.decompress(dst)
		}
	default:
		return nil, vault.Errorf(vault.Damaged, "open chunk: format %#x is not known to this release: it is damaged, or needs a newer one", sealed[0])
	}
	if err != nil {
		return nil, vault.Errorf(vault.Damaged, "open chunk: %v", err)
	}
	return dst, nil
}

func decrypt(dst []byte, key *vault.ChunkKey, sealed []byte) ([]byte, error) {
	dst = slices.Grow(dst, len(sealed)-Overhead)
	return newAEAD(key).Open(dst, sealed[1:headerSize], sealed[headerSize:], sealed[:1])
}

func newAEAD(key *vault.ChunkKey) cipher.AEAD {
	aead, err := cipher.NewGCM(newAES(key))
	if err != nil {
		panic(err) // AES has the block size that GCM needs
	}
	return aead
}

func newAES(key *vault.ChunkKey) cipher.Block {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // a key has a valid length
	}
	return block
}
