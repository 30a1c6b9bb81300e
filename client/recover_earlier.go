package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/lockvault/lockvault/internal/client/recovery"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/client/snapshot"
)

// A source that has come back may be in use. It is never restored again unless its place is empty, or the user starts afresh.

const startAfresh = `to restore it again, give "--restart --only" and its name`

var errPartlyBack = errors.New(`it was restored earlier but for some paths, and may be in use: bring those back with "restore --overwrite --path", or ` + startAfresh)

// restoreUnlessBack looks again when a source's turn has come, since another recovery may have brought it back meanwhile.
func (r *recoverer) restoreUnlessBack(ctx context.Context, c *Client, t *task) (Restored, error) {
	release, err := r.journal.Claim(ctx, t.place.Key())
	if err != nil {
		return Restored{}, err
	}
	defer release()
	switch back, err := c.isBack(ctx, t, r.journal); {
	case err != nil:
		return Restored{}, err
	case back:
		r.locked(func() { t.Earlier = true })
		return Restored{Bytes: t.Total}, nil
	}
	return r.restore(ctx, c, t)
}

// isBack says whether an earlier try has brought a source back as planned. It fails if that source may be in use, and is not as planned.
func (c *Client) isBack(ctx context.Context, t *task, journal *recovery.Journal) (bool, error) {
	place, placed := journal.Get(t.place.Key())
	redone := placed && place.Stage == recovery.Redone
	if placed = redone || placed && place.Stage == recovery.Done; !placed && t.earlier != recovery.Done {
		if t.elsewhere != "" && !restore.IsBlank(t.Dest) {
			return false, fmt.Errorf("it came back to %s by a link that now leads here, so this folder may be stale or in use: %s", t.elsewhere, startAfresh)
		}
		return false, nil
	}
	if redone && t.earlier == recovery.Partly && place.Backup == t.Backup.ID && !restore.IsBlank(t.Dest) {
		return false, nil // what it lacks may yet be added
	}
	same, known := journal.Get(t.place.PathsKey(t.step.Paths))
	asPlanned := t.earlier == recovery.Done && (!placed || place.Backup == t.Backup.ID) ||
		known && same == recovery.Record{Backup: t.Backup.ID, Stage: recovery.Done} && place.Backup == t.Backup.ID
	asPlanned = asPlanned && !redone
	var found restore.Presence
	err := c.withSelection(ctx, t.Backup.ID, ReadOptions{Paths: t.step.Paths}, func(s *snapshot.Snapshot, selection snapshot.Selection) (err error) {
		found, err = restore.FindPresence(s, selection, t.Dest)
		return err
	})
	switch {
	case KindOf(err) == NotFound && asPlanned && restore.IsBlank(t.Dest):
		t.noteChoice(journal, t.Backup.ID, recovery.Dropped)
		return false, fmt.Errorf("%w; the next try chooses another", err)
	case err != nil && (KindOf(err) != NotFound || !asPlanned):
		return false, fmt.Errorf("it was restored earlier, but whether it is still there cannot be told: %w", err)
	case found.Blank && (found.Lacking != "" || !asPlanned):
		t.earlier = recovery.Chosen
		journal.Note(t.key, recovery.Record{Backup: t.Backup.ID, Stage: recovery.Chosen})
		journal.Note(t.place.Key(), recovery.Record{Backup: t.Backup.ID, Stage: recovery.Chosen})
		return false, nil
	case redone:
		return false, fmt.Errorf("it was restored earlier, and may be in use, but a recovery that began to put backup %s there has not finished: finish that one, or %s", place.Backup, startAfresh)
	case !asPlanned:
		return false, fmt.Errorf("it was restored earlier, from backup %s, and may be in use, but the plan now asks for another backup or other paths: %s", place.Backup, startAfresh)
	case found.Lacking != "":
		return false, fmt.Errorf("it was restored earlier, but %s has none of its files now: %s", found.Lacking, startAfresh)
	}
	if err := c.checkSameCases(ctx, t, journal); err != nil {
		return false, err
	}
	t.noteDone(journal)
	return true, nil
}

func (t *task) noteDone(journal *recovery.Journal, more ...string) {
	journal.NoteDone(t.Source, t.Backup.ID, t.place.Key(), append(more, t.place.PathsKey(t.step.Paths), t.key)...)
}

// noteRestored is noteDone for what this try has restored itself.
func (t *task) noteRestored(journal *recovery.Journal) {
	if t.wasBegunWithCases(journal) {
		journal.Drop(t.place.WithCasesKey())
	}
	mark := t.place.WithoutCasesKey()
	if t.LeftOut > 0 {
		t.noteDone(journal, mark)
		return
	}
	journal.Drop(mark)
	t.noteDone(journal)
}

// notePartly keeps later tries, of any recovery, from replacing or deleting anything in a source that lacks some paths.
func (t *task) notePartly(journal *recovery.Journal) {
	journal.Note(t.key, recovery.Record{Backup: t.Backup.ID, Stage: recovery.Partly})
	journal.NoteUnfinished(t.Source, t.Backup.ID, t.place.Key())
}

func (t *task) noteChoice(journal *recovery.Journal, backup BackupID, stage recovery.Stage) {
	journal.Note(t.key, recovery.Record{Backup: backup, Stage: stage})
	journal.Note(t.step.ChoiceKey(t.Source), recovery.Record{Backup: backup, Stage: stage})
}

// namePlaces gives each task's place the name under which the journals know it.
func (r *recoverer) namePlaces(ctx context.Context) {
	places := make([]*recovery.Place, len(r.tasks))
	for i, t := range r.tasks {
		t.place = recovery.Place{Source: t.Source, Folder: t.Dest}
		places[i] = &t.place
	}
	for i, folder := range r.journal.Respell(ctx, places) {
		r.tasks[i].elsewhere = folder
	}
}
