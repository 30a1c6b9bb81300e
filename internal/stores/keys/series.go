package keys

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

// A series' tag has 16 bytes. A record keeps the first four apart, since releases up to 0.7.0 had only those.
const shortTagBytes, tagBytes = 4, 16

// Identify returns what a new backup's record is to say of its series and its job, at the cluster's format level.
// The series is never 0. Its tags say nothing without the master secret.
func (s *Service) Identify(source string, manifest *api.Manifest, now time.Time) *catalog.Identity {
	return s.identifyAt(s.Peers.Map().Level(), source, manifest, now)
}

// IdentifyNext is Identify for a backup that is to be compared. While the stored dumps of its name await their jobs, it
// joins them without its own. It would otherwise have no predecessor, and one that was cut off would pass unmarked.
func (s *Service) IdentifyNext(source string, manifest *api.Manifest, now time.Time) *catalog.Identity {
	x := s.Identify(source, manifest, now)
	if !x.Identified || !hasJobInSeries(manifest) {
		return x
	}
	stored := s.identifyAt(vault.GuardLevel, source, manifest, now)
	state, release := s.Log.Snapshot()
	defer release()
	if catalog.AwaitsIdentity(state, source, stored.Series) {
		return stored
	}
	return x
}

func hasJobInSeries(manifest *api.Manifest) bool {
	return manifest.IsStream() && manifest.Labels[api.JobLabel] != ""
}

func (s *Service) identifyAt(level vault.Level, source string, manifest *api.Manifest, now time.Time) *catalog.Identity {
	name := policy.SeriesName(manifest.Paths, now, startOf(manifest))
	series, strand := s.seriesTag(source, name), uint32(0)
	if level < vault.GuardLevel || manifest.Object != nil {
		return &catalog.Identity{Series: series}
	}
	if exact := policy.StrandName(manifest.Paths, now, startOf(manifest)); !bytes.Equal(exact, name) {
		strand = s.seriesTag(source, exact)
	}
	if level < vault.LineLevel {
		return &catalog.Identity{Series: series, Strand: strand}
	}
	return s.identity(source, manifest, now, series, strand)
}

// IdentifyStored is Identify for a backup that was recorded below level 4. It leaves the strand, so that no backup
// which policies kept by its time of day expires by an upgrade.
func (s *Service) IdentifyStored(b *catalog.Backup, manifest *api.Manifest) *catalog.Identity {
	created, series := time.UnixMilli(b.Created), b.Series
	if series == 0 { // its strand's tag takes no number for a time of day unless that is sure
		series = s.seriesTag(b.Source, policy.StrandName(manifest.Paths, created, startOf(manifest)))
	}
	x := s.identity(b.Source, manifest, created, series, b.Strand)
	if !b.Tracked {
		x.ReadFilters = s.Filters(b.Source, manifest, created)
	}
	return x
}

// identity completes the short tags of a backup's paths. A stream or an image has only its job to tell it from
// another of the same name, so there the job goes into the tags. Paths keep their series whatever their job is called.
func (s *Service) identity(source string, manifest *api.Manifest, now time.Time, series, strand uint32) *catalog.Identity {
	x := &catalog.Identity{Identified: true, Series: series, Strand: strand}
	label := manifest.Labels[api.JobLabel]
	if jobfile.CheckJobName(label) == nil {
		x.Job = label
	}
	name := policy.SeriesName(manifest.Paths, now, startOf(manifest))
	namesItsSeries := s.seriesTag(source, name) == series // a redaction may have taken paths out
	if hasJobInSeries(manifest) {
		ofJob := append(binary.AppendUvarint([]byte("\x00job"), uint64(len(label))), label...)
		x.Series = s.seriesTag(source, binary.BigEndian.AppendUint32(ofJob, series))
		if strand != 0 {
			x.Strand = s.seriesTag(source, binary.BigEndian.AppendUint32(ofJob, strand))
		}
		name = slices.Concat(ofJob, name)
	}
	if namesItsSeries {
		x.SeriesRest, x.NamedDay = s.wholeTag(source, name)[shortTagBytes:], policy.NamedDay(manifest.Paths, now)
	}
	return x
}

// startOf returns when a backup began, by its client's clock and in its zone.
func startOf(manifest *api.Manifest) time.Time {
	return time.Unix(0, manifest.ScanStarted).In(time.FixedZone("", int(manifest.ZoneOffset)))
}

func (s *Service) wholeTag(source string, name []byte) []byte {
	mac := hmac.New(sha256.New, s.Master[:])
	mac.Write([]byte("series\x00" + source + "\x00"))
	mac.Write(name)
	return mac.Sum(nil)[:tagBytes]
}

func (s *Service) seriesTag(source string, name []byte) uint32 {
	return max(binary.BigEndian.Uint32(s.wholeTag(source, name)), 1)
}
