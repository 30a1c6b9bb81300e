package twin

import (
	"cmp"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Scan is when a client read a backup's files, by its own clock. It serves only reports.
type Scan struct{ started, ended int64 }

// ScanOf takes it from a manifest.
func ScanOf(m *api.Manifest) Scan { return Scan{m.ScanStarted, m.ScanEnded} }

// timing returns nil if the client did not say. When the sites' clocks are far apart, the earlier dates
// the backup (R13), right or not. The client's clock then tells reports which of the two to believe.
func (s *Service) timing(scan Scan) *api.Timing {
	if scan.started <= 0 || scan.ended < scan.started {
		return nil
	}
	timing := &api.Timing{Took: time.Duration(scan.ended - scan.started).Milliseconds()}
	if d := s.calendar.last.Load(); d != nil && time.Duration(scan.ended).Milliseconds() > d.date+d.behind/2 {
		timing.DatedEarly = d.behind
	}
	return timing
}

// noteEarlierDates hands the dates of a source's earlier backups on to its next, so that they outlast those.
func (s *Service) noteEarlierDates(b *catalog.Backup, p *catalog.Precedent) {
	if p.GetSourceSince() == 0 {
		return
	}
	b.Timing = cmp.Or(b.Timing, new(api.Timing))
	b.Timing.SourceSince = p.SourceSince
	if s.config.Peers.Map().Level() >= vault.GuardLevel {
		b.Timing.SeriesBefore = p.SeriesBefore
	}
}
