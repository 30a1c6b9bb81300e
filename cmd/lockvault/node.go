package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/config"
	"github.com/lockvault/lockvault/internal/node"
	"github.com/lockvault/lockvault/internal/retry"
	"github.com/lockvault/lockvault/internal/vault"
)

// restartPause keeps a node with a failing disk from spinning.
const restartPause = time.Second

func (a *app) nodeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run one node of a cluster, until it is told to stop",
		Long: `Run one node of a cluster, until it is told to stop.

FILE is the node's own config, which "lockvault init" makes. Logs go to standard error.`,
		Args:    cobra.NoArgs,
		Example: "  lockvault node --config /etc/lockvault/nodes/east-a-0.json",
		RunE: func(command *cobra.Command, _ []string) error {
			if a.configPath == "" {
				return vault.Errorf(vault.Invalid, "name the node's config with --config")
			}
			settings, err := config.LoadNode(a.configPath)
			if err != nil {
				return err
			}
			err = node.Run(command.Context(), settings)
			if errors.Is(err, node.ErrRestart) {
				a.note("%v", err)
				if retry.Sleep(command.Context(), restartPause) {
					return errors.Join(err, startAgain())
				}
			}
			return err
		},
	}
}
