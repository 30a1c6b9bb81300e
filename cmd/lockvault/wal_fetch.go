package main

import (
	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
)

func (a *app) walFetchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wal-fetch FILE [--source NAME]",
		Short: "Write one file of PostgreSQL's archived WAL to standard output",
		Long: `For PostgreSQL's restore_command. It exits 4 only if the archive ends before FILE. It exits 1
if FILE is missing and later WAL is stored, on its timeline or one that branches off, or none at all.
It exits 3 if FILE is stored with two contents, and 5 if FILE is only parked, unless --parked is given.
It also exits 5 for a missing segment while a site is silent, unless --one-site is given.`,
		Example: `  lockvault wal-fetch 000000010000000A000000F3 --source wal-records > segment`,
		Args:    cobra.MatchAll(cobra.ExactArgs(1), a.refuseJSON),
	}
	source := command.Flags().String("source", "", "the `NAME` of the source that holds the WAL (default: the credential's own)")
	options := client.ReadOptions{DataFolder: "."} // PostgreSQL runs its restore_command there
	a.readFlags(command, &options)
	parkedFlag(command, &options.ParkedWAL)
	// Gains a recovery that ends while a site is silent. Off, since it goes live without the segments that are parked there. Turn it on
	// when that site is destroyed, or nothing was parked. See journal/bugs/CH8-exit-4-for-what-exists.md.
	command.Flags().BoolVar(&options.OneSiteWAL, "one-site", false, "let the WAL end although a site is silent, and go without what it may have parked")
	command.Flags().BoolVar(&options.EndAtBranch, "end-at-branch", false, "let the WAL end with FILE's timeline, and go without those that branch off")
	command.Flags().BoolVar(&options.AllWAL, "all", false, "for a recovery with no target: stop too if a server that was recovered to an earlier moment has archived")
	command.RunE = func(command *cobra.Command, args []string) error {
		c, err := a.connect()
		if err != nil {
			return err
		}
		return c.WriteWAL(command.Context(), a.stdout, *source, args[0], options)
	}
	return command
}
