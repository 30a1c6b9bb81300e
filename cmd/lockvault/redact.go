package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/show"
)

const redactionsAtOnce = 16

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
		Long: `Commits a copy of a backup without the paths, with the same date and retention, and then
erases the original. A locked or held backup is refused with exit 3, and nothing is queued.`,
		Example: `  lockvault redact 3f9c2a71 --path patients/4471
  lockvault redact 3f9c2a71 --case DSR-881 --yes`,
		Args: cobra.ExactArgs(1),
	}
	paths, reference, source, yes := pathsToRemove(command), caseFlag(command), sourceFlag(command), yesFlag(command)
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
		casePaths, err := noteInCase(ctx, c, *reference, id)
		if err != nil {
			return err
		}
		replacement, receipt, err := c.Redact(ctx, id, slices.Concat(*paths, casePaths))
		if err != nil {
			return err
		}
		done, saved := redactionJSON{listingAsJSON(replacement), receipt}, a.keepReceipt("", receipt)
		a.printDone(done, func(w io.Writer) { show.Printf(w, "%s\n%s", done, saved) })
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
		found, err := findings(ctx, c, of)
		if err != nil {
			return err
		}
		// Locked and held ones are asked for too, so that each refusal is in the audit trail.
		asked := slices.DeleteFunc(slices.Clone(found), func(f *client.Finding) bool { return findingStatus(f) == "unreadable" })
		if len(asked) > 0 && !*yes {
			if err := a.confirm(ctx, "Redact "+show.Count(len(asked), "backup")+", except any that are locked or held"); err != nil {
				return err
			}
		}
		out := a.rows()
		refused, failure := redactAll(ctx, c, of, asked, out)
		if err := out.end(nil); err != nil || failure != nil {
			return cmp.Or(failure, err)
		}
		done := len(asked) - refused
		if left := len(found) - done; left > 0 {
			kind := vault.Locked
			if left > refused {
				kind = vault.Failed
			}
			return vault.Errorf(kind, `redacted %s, and left %d locked, held or unreadable: see "case show"`, show.Count(done, "backup"), left)
		}
		a.note("redacted %s", show.Count(done, "backup"))
		return nil
	}, "redact", "Redact every backup that is due; exit 3 if locked or held ones remain")
	yes = yesFlag(command)
	return command
}

// redactAll goes on after a failure, and returns the first. A lock or a hold is no failure, and is counted.
func redactAll(ctx context.Context, c *client.Client, of *client.Case, asked []*client.Finding, out *rows) (refused int, err error) {
	var (
		group errgroup.Group
		mu    sync.Mutex // guards out and refused
	)
	group.SetLimit(redactionsAtOnce)
	for _, finding := range asked {
		group.Go(func() error {
			if err := c.AddToCase(ctx, of.Reference, finding.Backup.ID); err != nil {
				return err
			}
			replacement, receipt, err := c.Redact(ctx, finding.Backup.ID, of.Paths)
			mu.Lock()
			defer mu.Unlock()
			switch client.KindOf(err) {
			case 0:
				return out.add(redactionJSON{listingAsJSON(replacement), receipt})
			case client.Locked:
				refused++
			case client.NotFound: // it has expired or been erased since the search
			default:
				return err
			}
			return nil
		})
	}
	err = group.Wait()
	return refused, err
}
