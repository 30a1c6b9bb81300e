package report

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// alarmLife is how long a source is reported after an unusual backup, if the window is shorter. It outlasts a weekend.
const alarmLife = 3 * 24 * time.Hour

// sourcesAtOnce bounds the listings that look for last normal backups.
const sourcesAtOnce = 32

// Alarm says what was unusual about a backup, and which one to go back to.
type Alarm struct {
	NewBytes     uint64 `json:"new_bytes"`
	ChangedFiles uint64 `json:"changed_files"`
	Files        uint64 `json:"files"`
	// LastNormal is the last backup of the same job before the alarms and doubts of the last 30 days, or empty if none is left.
	LastNormal     string    `json:"last_normal"`
	LastNormalDate time.Time `json:"-"`

	backup *client.Listing
}

// Change puts the figures into words.
func (a *Alarm) Change() string {
	return human.Bytes(a.NewBytes) + " in " + comma(int(a.ChangedFiles)) + " of " + human.Count(a.Files, "file")
}

// watch keeps each source's first unusual backup that is still to be reported, or the next one if that has gone.
func (t *tally) watch(h *history, l *client.Listing) {
	age := t.Made.Sub(l.Alarmed)
	recent := age <= alarmLife || age <= policy.AlarmWindow && !l.Alarmed.Before(t.Window.From)
	if recent && h.unusual == nil {
		h.unusual = new(describe(h.name, l))
		h.unusual.Alarm = &Alarm{NewBytes: l.Churn.NewBytes, ChangedFiles: l.Churn.ChangedFiles, Files: l.Files, backup: l}
	}
}

// findLastNormals lists each source that has an alarm once more. The first listing keeps too little to go back from one.
func (r *Report) findLastNormals(ctx context.Context, cluster Cluster) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(sourcesAtOnce)
	for _, source := range r.Unusual {
		group.Go(func() error { return source.Alarm.findLastNormal(ctx, cluster, r.Made.Add(-policy.AlarmWindow)) })
	}
	return group.Wait()
}

func (a *Alarm) findLastNormal(ctx context.Context, cluster Cluster, since time.Time) error {
	var backups []*client.Listing
	for l, err := range cluster.List(ctx, a.backup.Source) {
		if err != nil {
			return fmt.Errorf("list the backups of %q: %w", a.backup.Source, err)
		}
		backups = append(backups, l)
	}
	if !slices.ContainsFunc(backups, func(l *client.Listing) bool { return l.ID == a.backup.ID }) { // only the other site has listed it
		backups = append(backups, a.backup)
	}
	if normal := client.LastNormalOf(a.backup, backups, since); normal != nil {
		a.LastNormal, a.LastNormalDate = normal.ID.String(), normal.Created
	}
	return nil
}
