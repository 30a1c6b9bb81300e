package dashboard

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
)

// busyHospital is the hospital with an agent, two central jobs and one from cron on every source.
type busyHospital struct {
	hospital
	machines []*client.Machine
}

func (*busyHospital) Jobs(context.Context) ([]*client.Job, error) {
	return []*client.Job{
		{Name: "dump", Sources: []string{"*"}, Window: "20:00-06:00"},
		{Name: "files", Sources: []string{"ward-*", "lab-*", "imaging-*"}, Window: "20:00-06:00"},
	}, nil
}

func (h *busyHospital) Machines(context.Context) ([]*client.Machine, error) { return h.machines, nil }

func (h *busyHospital) List(ctx context.Context, source string) iter.Seq2[*client.Listing, error] {
	return func(yield func(*client.Listing, error) bool) {
		for l, err := range h.hospital.List(ctx, source) {
			for i, job := range []string{"dump", "files", ""} {
				one := *l
				one.Job, one.Series = job, uint32(i+1)
				if !yield(&one, err) {
					return
				}
			}
		}
	}
}

func BenchmarkReport(b *testing.B) {
	busy := new(busyHospital)
	for l, err := range busy.hospital.List(b.Context(), "") {
		require.NoError(b, err)
		if !l.LockedUntil.IsZero() { // as one backup of each source is
			jobs := []client.JobState{{Job: "dump", Ended: now}, {Job: "files", Ended: now}}
			busy.machines = append(busy.machines, &client.Machine{Source: l.Source, LastContact: time.Now(), Jobs: jobs})
		}
	}
	for name, cluster := range map[string]report.Cluster{"one-job": new(hospital), "three-jobs": busy} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				made, err := report.MakeWithCatalogue(b.Context(), cluster, report.Night, time.UTC)
				require.NoError(b, err)
				require.Len(b, made.Missed, absent)
			}
		})
	}
}
