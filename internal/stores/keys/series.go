package keys

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Series returns a number, never 0, that is equal for a source's backups of the same paths. It says nothing without the master secret.
func (s *Service) Series(source string, manifest *api.Manifest, now time.Time) uint32 {
	mac := hmac.New(sha256.New, s.Master[:])
	mac.Write([]byte("series\x00" + source + "\x00"))
	started := time.Unix(0, manifest.ScanStarted).In(time.FixedZone("", int(manifest.ZoneOffset)))
	mac.Write(policy.SeriesName(manifest.Paths, now, started))
	return max(binary.BigEndian.Uint32(mac.Sum(nil)), 1)
}
