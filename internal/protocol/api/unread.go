package api

import (
	"crypto/sha256"
	"encoding/binary"
)

// TornBit is set in a manifest's digest of a file that is saved, but torn.
const TornBit = 1

// PathDigest stands for a path in a backup's tree. It never has TornBit.
func PathDigest(path string) uint64 {
	sum := sha256.Sum256([]byte(path))
	return binary.BigEndian.Uint64(sum[:]) &^ TornBit
}
