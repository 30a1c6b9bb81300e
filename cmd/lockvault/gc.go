package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) gcCommand() *cobra.Command {
	var wait bool
	cmd := &cobra.Command{
		Use:   "gc",
		Short: "Expire what is due and free unused space now",
		Long: `Expires the backups that are due, then frees the chunks that no backup uses, at both
sites. Backups and restores go on meanwhile. The cluster also does this by itself.`,
		Example: "  lockvault gc --wait",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.connect()
			if err != nil {
				return err
			}
			sites := []client.Reclaimed{}
			if wait {
				sites, err = c.GC(cmd.Context())
			} else {
				err = c.StartGC(cmd.Context())
			}
			if err != nil {
				return err
			}
			return a.print(map[string]any{"finished": wait, "sites": sites}, func(w io.Writer) {
				if !wait {
					human.Printf(w, "Cleanup has started. Use --wait to wait for its end.\n")
				}
				for _, s := range sites {
					human.Printf(w, "Reclaimed %s at %s.\n", human.Count(s.Chunks, "chunk"), human.Name(s.Site))
				}
			})
		},
	}
	// Gains an exit that means the space is free (not measured). Off, since it blocks for as long as cleanup takes. Turn it on when an
	// erasure is urgent. See journal/cleanup.md.
	cmd.Flags().BoolVar(&wait, "wait", false, "return only when the space is free at both sites")
	return cmd
}
