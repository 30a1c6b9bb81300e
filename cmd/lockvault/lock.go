package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/show"
)

func (a *app) lockCommand() *cobra.Command {
	var (
		source *choice
		span   client.Span
	)
	command := &cobra.Command{
		Use:   "lock ID --for DUR",
		Short: "Lock a backup, or make its lock longer",
		Long: `Locks a backup until DUR from now. Until then it can neither be erased nor expire.
Nobody can undo or shorten a lock: asking for a shorter one exits 3.`,
		Example: `  lockvault lock 3f9c2a71 --for 7y
  lockvault lock latest --source records-db --for 90d`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			c, id, err := a.chosenBackup(command.Context(), args[0], *source)
			if err != nil {
				return err
			}
			listing, err := c.Lock(command.Context(), id, span)
			if err != nil {
				return err
			}
			a.printChanged(id, listing)
			return nil
		},
	}
	command.Flags().Var(&span, "for", "how long from now the lock lasts, such as 30d or 7y")
	cobra.CheckErr(command.MarkFlagRequired("for"))
	source = sourceFlag(command)
	return command
}

func (a *app) holdCommand() *cobra.Command {
	return a.holdOrRelease((*client.Client).Hold, &cobra.Command{
		Use:   "hold ID --name NAME --reason TEXT",
		Short: "Place a legal hold on a backup",
		Long: `Places a legal hold. Until it is released, the backup can neither be erased nor expire.
Several holds can stand on one backup, each under its own name.`,
		Example: `  lockvault hold 3f9c2a71 --name case-2291 --reason "Court order of 4 May"`,
	})
}

func (a *app) releaseCommand() *cobra.Command {
	return a.holdOrRelease((*client.Client).Release, &cobra.Command{
		Use:   "release ID --name NAME --reason TEXT",
		Short: "Release a legal hold",
		Long: `Releases one legal hold. Other holds and the lock stay. If this was the last thing
that kept a backup past its retention, the backup then expires.`,
		Example: `  lockvault release 3f9c2a71 --name case-2291 --reason "Case closed"`,
	})
}

func (a *app) holdOrRelease(
	change func(c *client.Client, ctx context.Context, id client.BackupID, name, reason string) (*client.Listing, error), command *cobra.Command,
) *cobra.Command {
	var name, reason string
	var source *choice
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, args []string) error {
		c, id, err := a.chosenBackup(command.Context(), args[0], *source)
		if err != nil {
			return err
		}
		listing, err := change(c, command.Context(), id, name, reason)
		if err != nil {
			return err
		}
		a.printChanged(id, listing)
		return nil
	}
	command.Flags().StringVar(&name, "name", "", "the hold's `NAME`, such as a case number")
	command.Flags().StringVar(&reason, "reason", "", "why, as `TEXT` for the audit trail")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	cobra.CheckErr(command.MarkFlagRequired("reason"))
	source = sourceFlag(command)
	return command
}

// printChanged shows what now protects a backup. listing is nil if it has gone since the change.
func (a *app) printChanged(id client.BackupID, listing *client.Listing) {
	a.printDone(listingAsJSON(listing), func(w io.Writer) {
		switch {
		case listing == nil:
			show.Printf(w, "Done. Backup %s has since expired or been erased.\n", id)
			return
		case listing.LockedUntil.IsZero():
			show.Printf(w, "Backup %s has %s and no lock.\n", id, show.Count(len(listing.Holds), "hold"))
		default:
			show.Printf(w, "Backup %s is locked until %s.\n", id, show.Time(listing.LockedUntil))
		}
		for _, hold := range listing.Holds {
			show.Printf(w, "  held: %s (%s)\n", show.Name(hold.Name), show.Name(hold.Reason))
		}
	})
}
