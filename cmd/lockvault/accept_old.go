//go:build !client

package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) acceptOldCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "accept-old SITE --reason TEXT", Short: "Let a site on old disks serve, although it has forgotten backups, locks or erasures", Args: cobra.ExactArgs(1),
		Long: `A cell that finds itself on old disks serves nothing until it has caught up with the other site.
If that site is gone, or old too, this lets it serve what it has. That lacks later backups, locks,
holds and cases, and includes backups that were erased or expired since. Repeat those changes afterwards.
It needs only the one site, and goes into the audit trail. Cells whose other site is current ignore it.

A site that went back to images of whole machines cannot know that. A machine that remembers a later
backup refuses it, with exit 5. This command ends that too, for all machines.

A cell that has served before and is now empty at both sites serves nothing either. Mostly its disks
are not mounted: mount them, and restart its nodes. If they are really gone, --afresh starts it
again with nothing, and cleanup then frees the data of its backups in all other cells. Cell 0 then
also loses every erasure case, the list of credentials and its part of the audit trail.`,
		Example: `  lockvault site accept-old east --reason "west is destroyed, incident 4471"`,
	}
	reason, yes := command.Flags().String("reason", "", "why, as `TEXT` for the audit trail"), yesFlag(command)
	// Gains a start for cells that are empty at both sites (not measured). Off, since unmounted disks look the same, and all their backups
	// are given up. Turn it on when the disks are gone for good. See journal/bugs/D4-empty-cells-start-afresh.md.
	afresh := command.Flags().Bool("afresh", false, "give up all that was in the cells that are empty at both sites")
	cobra.CheckErr(command.MarkFlagRequired("reason"))
	command.RunE = func(command *cobra.Command, args []string) error {
		ctx, name := command.Context(), human.Name(args[0])
		question := fmt.Sprintf("Let %s go on without the backups, locks and holds that it has forgotten, and restore some that were erased", name)
		if *afresh {
			question = "Give up, for good, all that was in the cells that are empty at both sites, which in cell 0 includes every erasure case"
		}
		c, err := a.connect()
		if err == nil && !*yes {
			err = a.confirm(ctx, question)
		}
		if err != nil {
			return err
		}
		if *afresh {
			cells, err := c.StartAfresh(ctx, args[0], *reason)
			if err == nil {
				a.printAfresh(cells)
			}
			return err
		}
		forgotten, err := c.AcceptOld(ctx, args[0], *reason)
		if err != nil {
			return err
		}
		a.printDone(map[string]uint64{"forgotten": forgotten}, func(w io.Writer) {
			if forgotten == 0 {
				fmt.Fprintf(w, "No cell at %s knows of a loss. Machines that remember later backups no longer refuse it.\n", name)
			} else {
				fmt.Fprintf(w, "%s serves again. It has forgotten at least %s.\n", name, human.Count(forgotten, "change"))
			}
		})
		return nil
	}
	return command
}

func (a *app) printAfresh(cells []int) {
	a.printDone(map[string][]int{"afresh": append([]int{}, cells...)}, func(w io.Writer) {
		if len(cells) == 0 {
			fmt.Fprintln(w, "No cell is waiting for this.")
		}
		for _, cell := range cells {
			fmt.Fprintf(w, "Cell %d starts again with nothing. Run lockvault check, which names the backups that had data in it.\n", cell)
			if cell == 0 {
				fmt.Fprintln(w, "All erasure cases are gone: open the unfinished ones again. Check the S3 keys, buckets and jobs, which only the state folders keep.")
			}
		}
	})
}
