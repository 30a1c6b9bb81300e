//go:build !client

package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/tools/bench/cycle"
)

func (a *app) benchCycleCommand() *cobra.Command {
	var options cycle.Options
	cmd := &cobra.Command{
		Use:   "cycle",
		Short: "Time a cleanup cycle over billions of generated slots",
		Long: `Generates one site's pack directories and refsets in memory, with no chunk bytes behind
them, and runs two cycles through the real mark, exchange and sweep code. It then checks
that exactly the unreachable slots were reclaimed. It needs no cluster, and about 3 GB of
memory for each billion slots, or with --dir about 400 MB of disk.

With --small the store is shaped like one that "bench night" has aged. That needs about 2 GB for
each ten million slots, so the default is then 25 million.`,
		Example: "  lockvault bench cycle --slots 200000000",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if options.Small && !cmd.Flags().Changed("slots") {
				options.Slots = 25_000_000
			}
			r, err := cycle.Run(cmd.Context(), options)
			if err != nil {
				return err
			}
			return a.print(r, func(w io.Writer) {
				human.Printf(w, "%s in %s, %s and %s; generated, with no chunk bytes and no replication.\n",
					human.Count(r.Slots, "slot"), human.Count(r.Packs, "pack"), human.Count(r.Backups, "backup"), human.Count(r.Cells, "cell"))
				if r.StateBytes > 0 {
					human.Printf(w, "Their records take %s on disk.\n", human.Bytes(r.StateBytes))
				}
				row := func(name string, t cycle.Timing) []string {
					return []string{name, fmt.Sprintf("%.3f s", t.Seconds), fmt.Sprint(t.Pairs), fmt.Sprint(t.LogEntries), human.Bytes(t.Memory)}
				}
				human.Table(w, []string{"CYCLE", "TIME", "PAIRS MARKED", "LOG ENTRIES", "PEAK MEMORY"}, [][]string{row("cold", r.Cold), row("warm", r.Warm)})
				human.Printf(w, "Reclaimed exactly the %s that no backup reaches.\n", human.Count(r.Reclaimed, "slot"))
			})
		},
	}
	cmd.Flags().Uint64Var(&options.Slots, "slots", 2_000_000_000, "slots to generate")
	// Gains a cycle's cost for a fleet of small backups, which is far more for each slot. Off, since the default models large backups. Turn
	// it on when sizing cleanup for many small machines. See journal/figures-0.3.0.md.
	cmd.Flags().BoolVar(&options.Small, "small", false, "generate many small backups instead of large ones")
	cmd.Flags().IntVar(&options.Cells, "cells", 50, "cells in the site")
	cmd.Flags().StringVar(&options.Dir, "dir", "", "keep the records on disk, in this folder, instead of in memory")
	cmd.Flags().Uint64Var(&options.Seed, "seed", 1, "seed of the generated store")
	return cmd
}
