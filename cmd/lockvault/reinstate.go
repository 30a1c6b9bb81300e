package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) reinstateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reinstate ID --reason TEXT",
		Short: "Give back a backup that one site has wrongly removed",
		Long: `A site that finds a backup removed at the other, while its own record shows a later lock in force,
keeps the key and the data and serves none of it. "status" then names the backup.
So does one that never accepted a removal which the other made under release 0.4.0 or earlier.

This lists it again at both sites, with its lock, and goes into the audit trail. It can be erased once the lock has ended.`,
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
		if err == nil {
			a.printDone(map[string]string{"id": id.String()}, func(w io.Writer) {
				human.Printf(w, "Backup %s is back at both sites. Run \"lockvault check\": cleanup may have taken chunks at one.\n", id)
			})
		}
		return err
	}
	return command
}
