package main

import (
	"errors"
	"fmt"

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
  lockvault cat latest billing.dump --by-name --source dumps`,
		Args: cobra.MatchAll(cobra.ExactArgs(2), a.refuseJSON),
	}
	source := sourceFlag(command)
	a.readFlags(command, &options)
	// Gains one stream among a source's many. Off, since "latest" otherwise means the source's newest backup. Turn it on
	// when a source holds streams of several names. See journal/saving-a-name-once.md.
	byName := command.Flags().Bool("by-name", false, `"latest" is the newest backup that was made with --stdin-name PATH`)
	// Gains exit 3 for a name with two contents. Off, since a nightly dump has many. Turn it on when the name was to be
	// saved once. See journal/saving-a-name-once.md.
	command.Flags().BoolVar(&source.Once, "once", false, "as --by-name, but exit 3 if that name is stored with two contents")
	parkedFlag(command, &source.Parked)
	command.RunE = func(command *cobra.Command, args []string) error {
		if *byName || source.Once {
			source.Stream = args[1]
		}
		source.paths = args[1:]
		ctx := command.Context()
		return a.readChosen(ctx, args[0], *source, func(c *client.Client, id client.BackupID) (bool, error) {
			options := options
			a.noteCases(ctx, c, id, &options, args[1])
			err := c.WriteFile(ctx, a.stdout, id, args[1], options)
			return !errors.Is(err, client.ErrNothingWritten), err
		})
	}
	return command
}

// refuseJSON checks the arguments of a command that prints a file.
func (a *app) refuseJSON(command *cobra.Command, _ []string) error {
	if a.json {
		return fmt.Errorf("%s writes the file's own bytes, and takes no --json", command.Name())
	}
	return nil
}
