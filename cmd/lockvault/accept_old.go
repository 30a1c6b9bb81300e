package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) acceptOldCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "accept-old SITE --reason TEXT", Short: "Let a site on old disks serve, although it has forgotten erasures", Args: cobra.ExactArgs(1),
		Long: `A cell that finds itself on old disks serves nothing until it has caught up with the other site.
If that site is gone, this lets it serve what it has, which includes backups that were erased or
expired since. Erase those again afterwards. It needs only the one site, and goes into the audit
trail. Cells that have forgotten nothing ignore it.`,
		Example: `  lockvault site accept-old east --reason "west is destroyed, incident 4471"`,
	}
	reason, yes := command.Flags().String("reason", "", "why, as `TEXT` for the audit trail"), yesFlag(command)
	cobra.CheckErr(command.MarkFlagRequired("reason"))
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx, name := command.Context(), human.Name(args[0])
		c, err := a.connect()
		if err == nil && !*yes {
			err = a.confirm(ctx, fmt.Sprintf("Let %s restore backups that were erased", name))
		}
		if err != nil {
			return err
		}
		forgotten, err := c.AcceptOld(ctx, args[0], *reason)
		if err != nil {
			return err
		}
		a.printDone(map[string]uint64{"forgotten": forgotten}, func(w io.Writer) {
			if forgotten == 0 {
				fmt.Fprintf(w, "No cell at %s is waiting for this.\n", name)
			} else {
				fmt.Fprintf(w, "%s serves again. It has forgotten the erasure or expiry of %s.\n", name, human.Count(forgotten, "backup"))
			}
		})
		return nil
	}
	return command
}
