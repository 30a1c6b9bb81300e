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
  lockvault cat latest records.dump --source records-db | pg_restore --dbname records`,
		Args: cobra.MatchAll(cobra.ExactArgs(2), func(*cobra.Command, []string) error {
			if a.json {
				return errors.New("cat writes the file's own bytes, and takes no --json")
			}
			return nil
		}),
	}
	source := sourceFlag(command)
	a.readFlags(command, &options)
	command.RunE = func(command *cobra.Command, args []string) error {
		c, id, err := a.chosenBackup(command.Context(), args[0], *source)
		if err != nil {
			return err
		}
		return c.WriteFile(command.Context(), a.stdout, id, args[1], options)
	}
	return command
}
