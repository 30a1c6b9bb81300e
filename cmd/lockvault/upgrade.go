package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) upgradeCommand() *cobra.Command {
	command := &cobra.Command{Use: "upgrade", Short: "Finish an upgrade of the nodes"}
	command.AddCommand(&cobra.Command{
		Use:   "finish",
		Short: "Raise the cluster's format level, once every node runs the new release",
		Long: `Raise the cluster's format level, once every node runs the new release.

Until then the nodes write only what the old release can read, and any of them may go back to it.
Afterwards none can. It needs the admin role, and every node must answer. Repeating it does no harm.`,
		Args:    cobra.NoArgs,
		Example: "  lockvault upgrade finish",
		RunE: func(command *cobra.Command, _ []string) error {
			c, err := a.connect()
			if err != nil {
				return err
			}
			level, err := c.FinishUpgrade(command.Context())
			if err != nil {
				return err
			}
			return a.print(map[string]int{"format_level": level}, func(w io.Writer) {
				human.Printf(w, "The cluster is at format level %d.\n", level)
			})
		},
	})
	return command
}
