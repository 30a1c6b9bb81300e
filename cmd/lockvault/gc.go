package main

import (
	"io"
	"time"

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
sites. Backups and restores go on meanwhile. The cluster also does this by itself.

After the sites have been apart, nothing expires until they have been in touch for as long, up to a day.
With --wait it says how many backups that has put off.`,
		Example: "  lockvault gc --wait",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.connect()
			if err != nil {
				return err
			}
			done := &client.Cleanup{Sites: []client.Reclaimed{}}
			if wait {
				done, err = c.CleanUp(cmd.Context())
			} else {
				err = c.StartGC(cmd.Context())
			}
			if err != nil {
				return err
			}
			out := map[string]any{
				"finished": wait, "sites": done.Sites, "put_off": done.PutOff, "put_off_seconds": done.PutOffFor.Seconds(),
				"nodes_left_out": append([]string{}, done.NodesLeftOut...),
			}
			return a.print(out, func(w io.Writer) {
				if !wait {
					human.Printf(w, "Cleanup has started. Use --wait to wait for its end.\n")
				}
				for _, s := range done.Sites {
					human.Printf(w, "Reclaimed %s at %s.\n", human.Count(s.Chunks, "chunk"), human.Name(s.Site))
				}
				printLeftOut(w, done.NodesLeftOut, "Each wipes its part after it returns.")
				if done.PutOff > 0 {
					human.Printf(w, "Put off the expiry of %s for another %s, since the sites have lately been out of touch. "+
						"Repeat any hold or lock that was refused meanwhile.\n",
						human.Count(done.PutOff, "backup"), (done.PutOffFor + time.Second - 1).Truncate(time.Second))
				}
			})
		},
	}
	// Gains an exit that means the space is free (not measured). Off, since it blocks for as long as cleanup takes. Turn it on when an
	// erasure is urgent. See journal/cleanup.md.
	cmd.Flags().BoolVar(&wait, "wait", false, "return only when the space is free at both sites")
	return cmd
}
