package client

import (
	"context"
	"fmt"

	"github.com/lockvault/lockvault/internal/client/recovery"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/client/snapshot"
)

// A source that has come back may be in use. It is never restored again unless its place is empty, or the user starts afresh.

const startAfresh = `to restore it again, give "--restart --only" and its name`

// passOverIfBack ends the task of a source that an earlier try has brought back, as recovered or else as failed.
func (c *Client) passOverIfBack(ctx context.Context, t *task, journal *recovery.Journal) {
	place, placed := journal.Get(t.step.PlaceKey(t.Source))
	if placed = placed && place.Stage == recovery.Done; !placed && t.earlier != recovery.Done {
		return
	}
	same, known := journal.Get(t.step.PathsKey(t.Source))
	asPlanned := t.earlier == recovery.Done && (!placed || place.Backup == t.Backup.ID) ||
		known && same == recovery.Record{Backup: t.Backup.ID, Stage: recovery.Done} && place.Backup == t.Backup.ID
	var found restore.Presence
	err := c.withSelection(ctx, t.Backup.ID, ReadOptions{Paths: t.step.Paths}, func(s *snapshot.Snapshot, selection snapshot.Selection) (err error) {
		found, err = restore.FindPresence(s, selection, t.Dest)
		return err
	})
	switch {
	case KindOf(err) == NotFound && asPlanned && restore.IsBlank(t.Dest):
		journal.Note(t.key, recovery.Record{Backup: t.Backup.ID, Stage: recovery.Dropped})
		t.fail(fmt.Errorf("%w; the next try chooses another", err))
	case err != nil && (KindOf(err) != NotFound || !asPlanned):
		t.fail(fmt.Errorf("it was restored earlier, but whether it is still there cannot be told: %w", err))
	case found.Blank && (found.Lacking != "" || !asPlanned):
		t.earlier = recovery.Chosen
		journal.Note(t.key, recovery.Record{Backup: t.Backup.ID, Stage: recovery.Chosen})
		journal.Note(t.step.PlaceKey(t.Source), recovery.Record{Backup: t.Backup.ID, Stage: recovery.Chosen})
	case !asPlanned:
		t.fail(fmt.Errorf("it was restored earlier, from backup %s, and may be in use, but the plan now asks for another backup or other paths: %s", place.Backup, startAfresh))
	case found.Lacking != "":
		t.fail(fmt.Errorf("it was restored earlier, but %s has none of its files now: %s", found.Lacking, startAfresh))
	default:
		t.State, t.Earlier, t.Done = Recovered, true, t.Total
		t.noteDone(journal)
	}
}

func (t *task) noteDone(journal *recovery.Journal) {
	journal.NoteDone(t.Backup.ID, t.step.PlaceKey(t.Source), t.step.PathsKey(t.Source), t.key)
}
