//go:build !client

package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/tools/bench/commands"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

// maxMachines keeps the machines' folders within a few gigabytes.
const maxMachines = 20_000

func (a *app) benchCommandsCommand() *cobra.Command {
	options := commands.Options{Report: func(f *commands.Figures) {
		if !a.json {
			human.Printf(a.stdout, "Night %d: window %.2f s for %s; p50 %.0f ms, p99 %.0f ms; the commands took %.1f CPU s\n",
				f.Night, f.Window, human.Count(f.Backups, "backup"), 1000*f.P50, 1000*f.P99, f.CommandCPU)
		}
	}}
	cmd := &cobra.Command{
		Use:   "commands",
		Short: "Back up 1,000 small machines, each with a new process",
		Long: `Writes the folders of some of the night's machines to disk, and runs "lockvault backup" once for
each, so that the program's start counts. It restores every backup at both sites, and fails on any
difference. The last line is the last night's window in seconds.`,
		Example: "  lockvault bench commands",
		Args:    cobra.NoArgs,
	}
	target := newBenchTarget(cmd.Flags())
	cmd.Flags().Uint64Var(&options.Seed, "seed", 1, "chooses the data and the schedule")
	cmd.Flags().IntVar(&options.Machines, "machines", 1000, "about how many machines there are")
	cmd.Flags().IntVar(&options.AtOnce, "at-once", 64, "commands that run at the same time")
	cmd.Flags().IntVar(&options.Nights, "nights", 2, "nights to play")
	cmd.Flags().StringVar(&options.Program, "program", "", "the lockvault that backs up, if not this one")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if options.Machines < 1 || options.Machines > maxMachines || options.AtOnce < 1 || options.Nights < 1 || options.Nights > maxNights {
			return vault.Errorf(vault.Invalid, "--machines must be from 1 to %d, --nights from 1 to %d, and --at-once at least 1", maxMachines, maxNights)
		}
		if options.Program == "" {
			if options.Program, err = os.Executable(); err != nil {
				return err
			}
		}
		return a.onCluster(cmd, target, func(cluster *stage.Cluster) error {
			nights, err := commands.Run(cmd.Context(), cluster, options)
			if err != nil {
				return err
			}
			return a.print(nights, func(w io.Writer) { human.Printf(w, "%.2f\n", nights[len(nights)-1].Window) })
		})
	}
	return cmd
}
