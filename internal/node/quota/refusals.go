package quota

import (
	"bytes"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A refused backup exits 5, which a scheduler or a database repeats without telling anyone. So a node reports each
// source that it has refused, until that has a newer backup or another quota.

const (
	// maxRefused is how many sources a node names. It keeps those that it has refused last.
	maxRefused = 32
	// refusedFor outlasts the gap between two nightly tries.
	refusedFor = 36 * time.Hour
)

// refusedSource is how things stood at a source's last refusal.
type refusedSource struct {
	at     time.Time
	limit  uint64
	newest []byte
}

// note remembers the source if the error is a quota's refusal, and returns the error.
func (s *Service) note(source string, limit uint64, err error) error {
	if Refused(err) {
		s.refused.Add(source, refusedSource{at: time.Now(), limit: limit, newest: s.standingOf(source).newest})
	}
	return err
}

// Report names the sources that are being refused.
func (s *Service) Report(report *api.NodeReport) {
	for _, source := range s.refused.Keys() {
		last, known := s.refused.Peek(source)
		if known && time.Since(last.at) < refusedFor && last.limit == s.config.Limits.Of(source) && s.noNewerBackup(source, last) {
			report.RefusedSources = append(report.RefusedSources, source)
		}
	}
	slices.Sort(report.RefusedSources)
}

func (s *Service) noNewerBackup(source string, last refusedSource) bool {
	return bytes.Compare(s.standingOf(source).newest, last.newest) <= 0
}
