package keys

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// NameOf returns what a backup was saved as, or nil if it has several paths.
func NameOf(manifest *api.Manifest) []byte {
	if manifest.Object != nil {
		return manifest.Object.Name()
	}
	if len(manifest.Paths) != 1 {
		return nil
	}
	return manifest.Paths[0]
}

// NameHash returns the hash under which the catalog indexes a name. It says nothing without the master secret.
func (s *Service) NameHash(source string, name []byte) catalog.NameHash {
	mac := s.macFor("name hash")
	mac.Write(append([]byte(source), 0)) // no source's name has that byte
	mac.Write(name)
	return catalog.NameHash(mac.Sum(nil))
}

// StreamHash returns the NameHash of a stream or an object, and nil for any other.
func (s *Service) StreamHash(source string, manifest *api.Manifest) *catalog.NameHash {
	name := NameOf(manifest)
	if manifest.Object == nil && !tree.ValidName(string(name)) { // a path has a slash
		return nil
	}
	return new(s.NameHash(source, name))
}

// NameTags returns what gives the tag, never 0, that release 0.5.0 stored with a backup of a name. One goroutine may use it.
func (s *Service) NameTags() func(id vault.BackupID, name []byte) uint32 {
	mac, sum := s.macFor("name tag"), make([]byte, 0, sha256.Size)
	return func(id vault.BackupID, name []byte) uint32 {
		mac.Reset()
		mac.Write(id[:])
		mac.Write(name)
		return 1 + binary.BigEndian.Uint32(mac.Sum(sum))%math.MaxUint16
	}
}

func (s *Service) macFor(purpose string) hash.Hash {
	key := hmac.New(sha256.New, s.Master[:])
	key.Write([]byte(purpose))
	return hmac.New(sha256.New, key.Sum(nil))
}
