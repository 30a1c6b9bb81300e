package dashboard

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/protocol/health"
)

const (
	day      = 24 * time.Hour
	fleet    = 52_000
	absent   = 260 // every 200th
	password = "correct horse battery"
)

var now = time.Date(2031, 5, 4, 8, 0, 0, 0, time.UTC)

// hospital is a made-up cluster with a week of nightly backups.
type hospital struct {
	odd      string       // if set, also the name of a source, a site, a case and a problem
	listings atomic.Int32 // of all backups
	cases    int          // beside the usual four
	attacked bool         // a source is encrypted, a backup is parked and a request waits
}

func (h *hospital) Status(context.Context) (*client.Status, error) {
	site := client.SiteStatus{
		Name: "east", Reachable: true, Nodes: 8, NodesUp: 8, FailuresTolerated: 2, Leaders: []string{"east-0"},
		ChunkBytes: 41 << 40, DiskBytes: 62 << 40, FreeBytes: 66 << 40, CleanupCycle: 900, CleanupAge: 212, OldestDeadByteAge: 4380,
	}
	status := &client.Status{Verdict: health.Healthy, Healthy: true, Writable: true, Time: now, Sites: []client.SiteStatus{site, site}}
	status.Sites[1].Name = "west"
	status.Rehearsal = &health.Rehearsal{
		Finished: now.Add(-5 * day), By: "ops" + h.odd, Plan: "outage.yaml" + h.odd, Site: "west", Met: true, Sources: 200, CriticalSources: 20,
		Bytes: 9 << 40, Took: 5400, DueTook: 1310, Deadline: 3600, Limit: "this machine's network",
	}
	if h.attacked {
		status.Sites[0].Parked = 1
	}
	if h.odd != "" {
		status.Healthy, status.Sites[1].Name, status.Problems = false, h.odd, []string{h.odd}
	}
	return status, nil
}

func (h *hospital) Credentials(context.Context, string) ([]client.Credential, error) {
	return []client.Credential{{Source: h.odd, Roles: []string{"source"}, State: "enrolled"}}, nil
}

func (h *hospital) Cases(context.Context) iter.Seq2[*client.Case, error] {
	return func(yield func(*client.Case, error) bool) {
		for i, left := range append([]time.Duration{3 * day, 11 * day, 19 * day, 27 * day}, slices.Repeat([]time.Duration{29 * day}, h.cases)...) {
			if !yield(&client.Case{Reference: fmt.Sprint("DSR-", 881+i, h.odd), Deadline: now.Add(left), Left: left}, nil) {
				return
			}
		}
		yield(&client.Case{Reference: "DSR-412", Deadline: now.Add(-90 * day), Left: -90 * day, RetainedUntil: now.AddDate(3, 0, 0)}, nil)
	}
}

func (*hospital) LocksLeft(context.Context, []client.BackupID) (map[client.BackupID]time.Duration, error) {
	return map[client.BackupID]time.Duration{}, nil
}

func (h *hospital) List(_ context.Context, source string) iter.Seq2[*client.Listing, error] {
	if source == "" {
		h.listings.Add(1)
	}
	return func(yield func(*client.Listing, error) bool) {
		random := rand.New(rand.NewPCG(1, 2))
		for i := range fleet {
			name := fmt.Sprintf("%s-%05d", []string{"ward", "lab", "imaging"}[i%3], i)
			size, growth := uint64(1e8+random.ExpFloat64()*2e9), uint64(random.ExpFloat64()*2e7)
			for night := range 7 {
				if i%(fleet/absent) == 0 && night > 5-i%7/3 {
					continue
				}
				start := now.Add(time.Duration(night-6)*day - 10*time.Hour)
				l := &client.Listing{
					Source: name, LogicalBytes: size + uint64(night)*growth, Incomplete: i%3001 == 1,
					Created: start.Add(time.Duration(random.Float64() * random.Float64() * float64(6*time.Hour))),
				}
				if i%3 == 0 {
					l.Job = "wards"
				}
				if night == 6 && i == 7 {
					l.ShrunkFrom, l.LogicalBytes = l.LogicalBytes, l.LogicalBytes/10
				}
				if h.attacked && night == 5 && i == 10 {
					l.Unusual, l.Files, l.Churn = true, 2369, &client.Churn{NewBytes: size, ChangedFiles: 2369}
					l.Alarmed = l.Created
				}
				if night == 3 {
					l.LockedUntil = now.AddDate(7, 0, 0)
				}
				if l.ID = vault.NewBackupID(0, 0, l.Created.UnixMilli(), random.Uint64()); i == 7 && night == 0 {
					l.Holds = []client.Hold{{Name: "inquest" + h.odd, PlacedBy: "olga"}}
				}
				if (source == "" || source == name) && !yield(l, nil) {
					return
				}
			}
		}
	}
}

func configFor(t testing.TB, h *hospital) Config {
	return Config{
		Connect:  func(_ context.Context, use func(report.Cluster) error) error { return use(h) },
		Password: password, Window: report.Night, Zone: time.UTC, History: filepath.Join(t.TempDir(), "space"), Logger: slog.New(slog.DiscardHandler),
	}
}

// open returns a dashboard that has three months of history and has taken its readings.
func open(t testing.TB, h *hospital) *Dashboard {
	d, err := New(configFor(t, h))
	require.NoError(t, err)
	for ago := uint64(90); ago > 0; ago-- {
		size := 62<<40 - ago*(300<<30) - (ago%7)*(400<<30)
		d.history.samples = append(d.history.samples, sample{now.Add(-time.Duration(ago) * day), [2]uint64{size, size}})
	}
	d.status.ctx, d.report.ctx = t.Context(), t.Context()
	require.NoError(t, d.status.get(t.Context()).Failure)
	require.NoError(t, d.report.get(t.Context()).Failure)
	return d
}

func (*hospital) Archives(context.Context) ([]*client.Archive, error) { return nil, nil }

func (*hospital) LapsedSources(context.Context) (map[string]time.Time, error) {
	return map[string]time.Time{}, nil
}
