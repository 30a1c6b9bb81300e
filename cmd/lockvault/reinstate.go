package main

import (
	"context"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) reinstateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reinstate ID --reason TEXT",
		Short: "Give back a backup that one site has wrongly removed",
		Long: `A site that finds a backup removed at the other, while its own record shows a later lock or a hold
that the removal did not know of, keeps the key and the data and serves none of it. "status" then names the backup.
So does one that never accepted a removal which the other made under release 0.4.0 or earlier.

This lists it again at both sites, with its lock and its holds, and goes into the audit trail.
It reopens each erasure case of the backup's source that has closed since the removal.`,
		Example: `  lockvault reinstate 3f9c2a71 --reason "Both sites were restored from images, incident 4471"`,
		Args:    cobra.ExactArgs(1),
	}
	reason := command.Flags().String("reason", "", "why, as `TEXT` for the audit trail")
	cobra.CheckErr(command.MarkFlagRequired("reason"))
	command.RunE = func(command *cobra.Command, args []string) error {
		c, id, err := a.chosenBackup(command.Context(), args[0], choice{})
		if err == nil {
			err = c.Reinstate(command.Context(), id, *reason)
		}
		if err != nil {
			return err
		}
		cases := a.casesAwaiting(command.Context(), c, func(told client.BackupID) bool { return told == id })
		a.printDone(map[string]any{"id": id.String(), "open_cases": cases}, func(w io.Writer) {
			human.Printf(w, "Backup %s is back at both sites. Run \"lockvault check\": cleanup may have taken chunks at one.\n", id)
			for _, reference := range cases {
				human.Printf(w, "Case %s is open, and the backup may hold its files: see \"lockvault case show\".\n", human.Name(reference))
			}
		})
		return nil
	}
	return command
}

// casesAwaiting returns the references of the open cases that have been told of a reinstated or imported backup, or nil if it cannot tell.
func (a *app) casesAwaiting(ctx context.Context, c *client.Client, isOurs func(client.BackupID) bool) []string {
	references := []string{}
	for one, err := range c.Cases(ctx) {
		if err != nil {
			a.note(`could not list the cases that this has reopened, so run "lockvault case list": %v`, err)
			return nil
		}
		if one.Closed.IsZero() && slices.ContainsFunc(one.Reinstated, isOurs) {
			references = append(references, one.Reference)
		}
	}
	return references
}
