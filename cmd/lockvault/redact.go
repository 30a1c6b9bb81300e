package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

const (
	redactionsAtOnce = 16
	// maxRedactionRounds is how often a case is searched again because others got to its backups first.
	maxRedactionRounds = 64
)

func pathsToRemove(command *cobra.Command) *[]string {
	return command.Flags().StringArray("path", nil, "a file or folder `P`, literal: absolute on its source, or relative to a backup's top; may be repeated")
}

func caseFlag(command *cobra.Command) *string {
	return command.Flags().String("case", "", "add the receipt to the case with this `REFERENCE`")
}

type redactionJSON struct {
	Replacement *listingJSON    `json:"replacement"`
	Receipt     *client.Receipt `json:"receipt"`
}

func (r redactionJSON) String() string {
	if r.Replacement == nil {
		return fmt.Sprintf("Erased backup %s. Its replacement has since gone too.", r.Receipt.Backup)
	}
	return fmt.Sprintf("Replaced backup %s by %s.", r.Receipt.Backup, r.Replacement.ID)
}

func (a *app) redactCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "redact ID --path P",
		Short: "Replace a backup by one without some paths, and erase the original",
		Long: `Swaps a backup for a copy without the paths and their hard links, with the same date and retention,
and erases the original, all in one change. A locked or held backup is refused with exit 3, and nothing is queued.`,
		Example: `  lockvault redact 3f9c2a71 --path patients/4471
  lockvault redact 3f9c2a71 --case DSR-881 --yes`,
		Args: cobra.ExactArgs(1),
	}
	paths, reference, source, yes := pathsToRemove(command), caseFlag(command), sourceFlag(command), yesFlag(command)
	source.ToErase = true
	command.MarkFlagsOneRequired("path", "case")
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx := command.Context()
		c, id, err := a.chosenBackup(ctx, args[0], *source)
		if err == nil && !*yes {
			err = a.confirmErasure(ctx, c, "Redact", id)
		}
		if err != nil {
			return err
		}
		of, err := noteInCase(ctx, c, *reference, id)
		if err != nil {
			return err
		}
		of.Paths = append(of.Paths, *paths...)
		replacement, receipt, err := c.RedactCase(ctx, id, of)
		if err != nil {
			return err
		}
		done, saved := redactionJSON{listingAsJSON(replacement), receipt}, a.keepReceipt("", receipt)
		a.printDone(done, func(w io.Writer) { human.Printf(w, "%s\n%s", done, saved) })
		return nil
	}
	return command
}

func (a *app) caseRedactCommand() *cobra.Command {
	var yes *bool
	command := a.onCase(func(ctx context.Context, c *client.Client, of *client.Case) error {
		if !of.Closed.IsZero() {
			return vault.Errorf(vault.Failed, "case %q is closed", of.Reference)
		}
		of, found, err := surelyFound(ctx, c, of)
		if err != nil {
			return err
		}
		if asked := redactable(found); len(asked) > 0 && !*yes {
			if err := a.confirm(ctx, "Redact "+human.Count(len(asked), "backup")+", except any that are locked or held"); err != nil {
				return err
			}
		}
		run := &caseRedaction{Client: c, of: of, out: a.rows(), refused: map[client.BackupID]bool{}}
		left, failure := run.all(ctx, found)
		if a.shown(run.out.end(nil)); failure != nil {
			return run.after(failure)
		}
		if _, err := reviewed(ctx, c, of, left); err != nil {
			a.note("the case's state was not brought up to date: %v", err)
		}
		if len(left) > 0 {
			kind := vault.Locked
			if len(left) > len(redactable(left)) {
				if kind = vault.Failed; run.done > 0 {
					kind = vault.Incomplete
				}
			}
			return vault.Errorf(kind, `redacted %s, and left %d that are locked, held, unreadable or lookalikes: see "case show"`, human.Count(run.done, "backup"), len(left))
		}
		a.note("redacted %s", human.Count(run.done, "backup"))
		return nil
	}, "redact", "Redact every backup that is due; exit 3 if locked or held ones remain")
	yes = yesFlag(command)
	return command
}

// redactable includes the locked and held ones, so that each refusal is in the audit trail.
func redactable(found []*client.Finding) []*client.Finding {
	return slices.DeleteFunc(slices.Clone(found), cannotRedact)
}

func cannotRedact(f *client.Finding) bool {
	return findingStatus(f) == "unreadable" || len(f.Lookalikes) > 0
}

// caseRedaction is one run of "case redact".
type caseRedaction struct {
	*client.Client
	of *client.Case

	mu      sync.Mutex // guards the rest
	out     *rows
	done    int
	tries   vault.Tries
	refused map[client.BackupID]bool
	missed  bool // a backup had gone since the search, perhaps for another case's copy
}

// after gives a failure the kind that fits the whole run. Every other kind would say that no backup has changed.
func (r *caseRedaction) after(failure error) error {
	if r.done == 0 && !r.tries.Unknown() {
		return failure
	}
	return vault.Errorf(vault.Unknown, "redacted %s, and perhaps more: run it again to finish: %v", human.Count(r.done, "backup"), failure.Error())
}

// all returns the backups that it had to leave. A round goes on after a failure, and the first is returned.
func (r *caseRedaction) all(ctx context.Context, found []*client.Finding) (left []*client.Finding, err error) {
	for range maxRedactionRounds {
		if err := r.plan(ctx, found); err != nil {
			return nil, err
		}
		var group errgroup.Group
		group.SetLimit(redactionsAtOnce)
		r.missed = false
		for _, f := range slices.DeleteFunc(redactable(found), func(f *client.Finding) bool { return r.refused[f.Backup.ID] }) {
			group.Go(func() error { return r.one(ctx, f.Backup.ID) })
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		if err := r.markersAgain(ctx, found); err != nil {
			return nil, err
		}
		// The backups may have shown other names of the files.
		now, err := r.Case(ctx, r.of.Reference)
		if err != nil {
			return nil, err
		}
		if now.KnowsMoreThan(r.of) {
			r.of = now
		} else if !r.missed {
			return r.left(ctx, found)
		}
		if found, err = findings(ctx, r.Client, r.of); err != nil {
			return nil, err
		}
	}
	return nil, vault.Errorf(vault.Failed, "other changes keep replacing the case's backups: run it again")
}

// markersAgain asks once more for what may be S3's delete markers, which are refused until the versions beneath them have gone.
func (r *caseRedaction) markersAgain(ctx context.Context, found []*client.Finding) error {
	for _, f := range found {
		if b := f.Backup; r.done > 0 && r.refused[b.ID] && b.LogicalBytes == 0 && api.IsBucket(b.Source) {
			delete(r.refused, b.ID)
			if err := r.one(ctx, b.ID); err != nil {
				return err
			}
		}
	}
	return nil
}

// plan has one approval cover all that is due, if that passes the day's limit.
func (r *caseRedaction) plan(ctx context.Context, found []*client.Finding) error {
	var due []client.BackupID
	for _, f := range found {
		if findingStatus(f) == "due" {
			due = append(due, f.Backup.ID)
		}
	}
	return r.PlanErasures(ctx, due, r.of.Reference)
}

// left returns those of the last round's findings that remain. A backup's lookalikes show only once the case's own
// paths are gone from it, so it searches again if anything was redacted.
func (r *caseRedaction) left(ctx context.Context, found []*client.Finding) ([]*client.Finding, error) {
	left := slices.DeleteFunc(found, func(f *client.Finding) bool { return !r.refused[f.Backup.ID] && !cannotRedact(f) })
	if r.done == 0 {
		return left, nil
	}
	now, err := findings(ctx, r.Client, r.of)
	undecided := slices.DeleteFunc(now, func(f *client.Finding) bool { return !cannotRedact(f) })
	return append(redactable(left), undecided...), err
}

func (r *caseRedaction) one(ctx context.Context, id client.BackupID) error {
	if err := r.AddToCase(ctx, r.of.Reference, id); err != nil {
		return err
	}
	replacement, receipt, err := r.RedactCase(ctx, id, r.of)
	r.mu.Lock()
	defer r.mu.Unlock()
	switch r.tries.Note(err); client.KindOf(err) {
	case 0:
		r.done++
		_ = r.out.add(redactionJSON{listingAsJSON(replacement), receipt}) // end repeats a failure
	case client.Locked:
		r.refused[id] = true
	case client.NotFound:
		r.missed = true
	default:
		return err
	}
	return nil
}
