//go:build !client

package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) acceptDiskCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "accept-disk NODE...",
		Short: "Say that nodes are on the right disks, and that their former ones are gone for good",
		Long: `Say that nodes are on the right disks, and that their former ones are gone for good.

A node that starts on an empty or old disk is in doubt for a week, and "lockvault status" names it.
While three nodes of a cell are, repair may keep the key shards that it has replaced, in case the
former disks come back. This ends the doubt, and goes into the audit trail. Run it after each swap
of a disk, so that discarded disks open no backup. Never run it while a former disk may come back.`,
		Args:    cobra.MinimumNArgs(1),
		Example: "  lockvault node accept-disk east-3",
		RunE: func(command *cobra.Command, nodes []string) error {
			c, err := a.connect()
			if err != nil {
				return err
			}
			if err := c.AcceptDisks(command.Context(), nodes...); err != nil {
				return err
			}
			a.printDone(map[string][]string{"accepted": nodes}, func(w io.Writer) {
				human.Printf(w, "Accepted the disks of %s.\n", human.Count(len(nodes), "node"))
			})
			return nil
		},
	}
}
