package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
)

func (a *app) catCommand() *cobra.Command {
	var options client.ReadOptions
	command := &cobra.Command{
		Use:   "cat ID PATH",
		Short: "Write one file of a backup to standard output",
		Example: `  lockvault cat 3fa9 etc/fstab
  lockvault cat latest records.dump --source records-db | pg_restore --dbname records
  lockvault cat latest 000000010000000A000000F3 --by-name --source records-wal`,
		Args: cobra.MatchAll(cobra.ExactArgs(2), func(*cobra.Command, []string) error {
			if a.json {
				return errors.New("cat writes the file's own bytes, and takes no --json")
			}
			return nil
		}),
	}
	source := sourceFlag(command)
	a.readFlags(command, &options)
	// Gains one stream among a source's many (0.15 s among 10,000 on a cold node: docs/figures.md). Off, since "latest" otherwise means the
	// source's newest backup. Turn it on when fetching a database's archived log. It has no journal entry.
	byName := command.Flags().Bool("by-name", false, `"latest" is the newest backup that was made with --stdin-name PATH`)
	command.RunE = func(command *cobra.Command, args []string) error {
		if *byName {
			source.Stream = args[1]
		}
		c, id, err := a.chosenBackup(command.Context(), args[0], *source)
		if err != nil {
			return err
		}
		a.noteCases(command.Context(), c, id, &options, args[1])
		return c.WriteFile(command.Context(), a.stdout, id, args[1], options)
	}
	return command
}
