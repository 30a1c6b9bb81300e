package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/protocol/human"
)

func parkedFlag(command *cobra.Command, to *bool) {
	// Gains a stream that was parked while a site was away. Off, since that is not saved, and the other site may have
	// other bytes under its name. Turn it on for a recovery that cannot wait for both sites. See journal/parking.md.
	command.Flags().BoolVar(to, "parked", false, "read a parked backup if no saved one has that name")
}

func (a *app) admitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "admit ID",
		Short: "Let a parked backup of a revoked credential be committed",
		Long: `A backup that one site parked after the other had revoked its credential is not committed by itself.
"list --parked" shows it as awaiting an officer. Admit it if it can be trusted, and otherwise erase it.
This needs both sites and the compliance role, and goes into the audit trail.`,
		Example: `  lockvault admit 3f9c2a71`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			c, id, err := a.chosenBackup(command.Context(), args[0], choice{})
			if err == nil {
				err = c.Admit(command.Context(), id)
			}
			if err != nil {
				return err
			}
			a.printDone(map[string]any{"id": id.String()}, func(w io.Writer) {
				human.Printf(w, "Backup %s is admitted, and will now be committed.\n", id)
			})
			return nil
		},
	}
}
