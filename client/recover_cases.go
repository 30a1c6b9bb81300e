package client

import (
	"context"
	"fmt"

	"github.com/lockvault/lockvault/internal/client/recovery"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// An earlier try may have run with another WithoutCases. What it has restored counts only if that made no difference.

// checkSameCases is for a source of which an earlier try may have placed some or all.
func (c *Client) checkSameCases(ctx context.Context, t *task, journal *recovery.Journal) error {
	mark, marked := journal.Get(t.place.WithoutCasesKey())
	leftOut := marked && mark.Backup == t.Backup.ID
	switch {
	case !t.withoutCases && leftOut:
		return fmt.Errorf("it was restored earlier without the files of erasure requests: give --without-cases again, or %s", startAfresh)
	case !t.withoutCases, leftOut && (t.step.Overwrite || t.step.Delete) && !t.wasBegunWithCases(journal):
		return nil // a rollback spares those that were there
	}
	var cases, found []string
	options := ReadOptions{Paths: t.step.Paths, WithoutCases: true, LeftOut: func(_ uint64, references []string) { cases = references }}
	err := c.withSelection(ctx, t.Backup.ID, options, func(s *snapshot.Snapshot, selection snapshot.Selection) (err error) {
		found, err = restore.FindOmitted(s, selection, t.Dest)
		return err
	})
	if err != nil {
		return fmt.Errorf("it was restored earlier, but whether with the files of erasure requests cannot be told: %w", err)
	}
	if len(found) > 0 {
		return fmt.Errorf("it was restored earlier, and has %s that the erasure requests %q cover, such as %q: remove those, and try again",
			human.Count(len(found), "file"), cases, found[0])
	}
	return nil
}

// noteBegunWithCases comes before a try changes anything. In a folder that is overwritten, only this record tells the
// files that it has brought back from those that were there. It stays until the source is back.
func (t *task) noteBegunWithCases(journal *recovery.Journal) {
	if !t.withoutCases && (t.step.Overwrite || t.step.Delete) {
		journal.Note(t.place.WithCasesKey(), recovery.Record{Backup: t.Backup.ID, Stage: recovery.Redone})
	}
}

func (t *task) wasBegunWithCases(journal *recovery.Journal) bool {
	_, begun := journal.Get(t.place.WithCasesKey())
	return begun
}
