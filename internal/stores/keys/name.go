package keys

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// NameOf returns what a backup was saved as, or nil if it has several paths.
func NameOf(manifest *api.Manifest) []byte {
	if len(manifest.Paths) != 1 {
		return nil
	}
	return manifest.Paths[0]
}

// NameTag returns a number, never 0, by which a search can pass over a backup whose key is lost. Old log files keep it
// past an erasure, so it is short, differs from backup to backup, and says nothing without the master secret.
func (s *Service) NameTag(id vault.BackupID, name []byte) uint32 {
	mac := hmac.New(sha256.New, s.Master[:])
	mac.Write([]byte("name tag"))
	mac = hmac.New(sha256.New, mac.Sum(nil))
	mac.Write(id[:])
	mac.Write(name)
	return 1 + binary.BigEndian.Uint32(mac.Sum(nil))%math.MaxUint16
}
