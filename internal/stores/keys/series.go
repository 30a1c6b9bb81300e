package keys

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Series returns a number, never 0, that is equal for a source's backups of the same paths. It says nothing without the master secret.
// It also returns the tag of the backup's strand, or 0 if that has the series' own name.
func (s *Service) Series(source string, manifest *api.Manifest, now time.Time) (series, strand uint32) {
	name := policy.SeriesName(manifest.Paths, now, startOf(manifest))
	if exact := policy.StrandName(manifest.Paths, now); !bytes.Equal(exact, name) {
		strand = s.seriesTag(source, exact)
	}
	return s.seriesTag(source, name), strand
}

// startOf returns when a backup began, by its client's clock and in its zone.
func startOf(manifest *api.Manifest) time.Time {
	return time.Unix(0, manifest.ScanStarted).In(time.FixedZone("", int(manifest.ZoneOffset)))
}

func (s *Service) seriesTag(source string, name []byte) uint32 {
	mac := hmac.New(sha256.New, s.Master[:])
	mac.Write([]byte("series\x00" + source + "\x00"))
	mac.Write(name)
	return max(binary.BigEndian.Uint32(mac.Sum(nil)), 1)
}
