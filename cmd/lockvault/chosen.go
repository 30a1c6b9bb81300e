package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
)

// sourceFlag adds the flag that goes with an ID of "latest".
func sourceFlag(command *cobra.Command) *string {
	return command.Flags().String("source", "", "the `NAME` of the source that \"latest\" or a prefix refers to")
}

// chosenBackup connects, and finds the backup that an argument names: a whole ID, the start of one, or "latest".
func (a *app) chosenBackup(ctx context.Context, text, source string) (*client.Client, client.BackupID, error) {
	c, err := a.connect()
	if err != nil {
		return nil, client.BackupID{}, err
	}
	id, err := c.Resolve(ctx, text, source)
	return c, id, err
}
