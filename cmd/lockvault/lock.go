package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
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
	source.OneJob = true
	return command
}

func (a *app) holdCommand() *cobra.Command {
	return a.holdOrRelease((*client.Client).Hold, (*client.Client).HoldSources, &cobra.Command{
		Use:   "hold {ID | --source NAME} --name NAME --reason TEXT",
		Short: "Place a legal hold on a backup, or on a whole source",
		Long: `Places a legal hold. Until it is released, the backup can neither be erased nor expire.
Several holds can stand on one backup, each under its own name.

With --source and no ID, the hold covers every backup of that source, future ones included.
NAME may then end in *, for all the sources that start with the rest.

While a site is away, the other takes the hold alone, and this exits 9.`,
		Example: `  lockvault hold 3f9c2a71 --name case-2291 --reason "Court order of 4 May"
  lockvault hold --source laptop-ana --name case-2291 --reason "Court order of 4 May"`,
	})
}

func (a *app) releaseCommand() *cobra.Command {
	return a.holdOrRelease((*client.Client).Release, (*client.Client).ReleaseSources, &cobra.Command{
		Use:   "release {ID | --source NAME} --name NAME --reason TEXT",
		Short: "Release a legal hold",
		Long: `Releases one legal hold. Other holds and the lock stay. If this was the last thing
that kept a backup past its retention, the backup then expires.`,
		Example: `  lockvault release 3f9c2a71 --name case-2291 --reason "Case closed"`,
	})
}

func (a *app) holdOrRelease(
	change func(c *client.Client, ctx context.Context, id client.BackupID, name, reason string) (*client.Listing, error),
	changeSources func(c *client.Client, ctx context.Context, sources, name, reason string) ([]client.Hold, error), command *cobra.Command,
) *cobra.Command {
	var name, reason string
	var source *choice
	command.Args = cobra.MaximumNArgs(1)
	command.RunE = func(command *cobra.Command, args []string) error {
		if len(args) == 0 {
			sources := command.Flag("source").Value.String()
			if sources == "" || command.Flags().Changed("at") || source.Job != "" {
				return vault.Errorf(vault.Invalid, "give a backup's ID or, for a whole source, only --source NAME")
			}
			return a.printHolds(func(c *client.Client) ([]client.Hold, error) {
				return changeSources(c, command.Context(), sources, name, reason)
			})
		}
		c, id, err := a.chosenBackup(command.Context(), args[0], *source)
		if err != nil {
			return err
		}
		listing, err := change(c, command.Context(), id, name, reason)
		if tookEffect(err) {
			a.printChanged(id, listing)
		}
		return err
	}
	command.Flags().StringVar(&name, "name", "", "the hold's `NAME`, such as a case number")
	command.Flags().StringVar(&reason, "reason", "", "why, as `TEXT` for the audit trail")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	cobra.CheckErr(command.MarkFlagRequired("reason"))
	source = sourceFlag(command)
	source.OneJob = true
	return command
}

func (a *app) holdsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "holds", Short: "List the legal holds on whole sources", Example: "  lockvault holds", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return a.printHolds(func(c *client.Client) ([]client.Hold, error) { return c.SourceHolds(command.Context()) })
		},
	}
}

func (a *app) printHolds(get func(*client.Client) ([]client.Hold, error)) error {
	c, err := a.connect()
	if err != nil {
		return err
	}
	holds, err := get(c)
	if !tookEffect(err) {
		return err
	}
	out, rows := []holdJSON{}, [][]string{}
	for _, h := range holds {
		out = append(out, holdJSON(h))
		rows = append(rows, []string{human.Name(h.Sources), human.Name(h.Name), human.Time(h.Placed), human.Name(h.PlacedBy), human.Name(h.Reason)})
	}
	a.printDone(out, func(w io.Writer) {
		if len(rows) == 0 {
			human.Printf(w, "No source is held.\n")
			return
		}
		human.Table(w, []string{"SOURCES", "HOLD", "PLACED", "BY", "REASON"}, rows)
	})
	return err
}

// printChanged shows what now protects a backup. listing is nil if it has gone since the change.
func (a *app) printChanged(id client.BackupID, listing *client.Listing) {
	a.printDone(listingAsJSON(listing), func(w io.Writer) {
		switch {
		case listing == nil:
			human.Printf(w, "Done. Backup %s has since expired or been erased.\n", id)
			return
		case listing.LockedUntil.IsZero():
			human.Printf(w, "Backup %s has %s and no lock.\n", id, human.Count(len(listing.Holds), "hold"))
		default:
			human.Printf(w, "Backup %s is locked until %s.\n", id, human.Time(listing.LockedUntil))
		}
		for _, hold := range listing.Holds {
			human.Printf(w, "  held: %s (%s)\n", human.Name(hold.Name), human.Name(hold.Reason))
		}
	})
}
