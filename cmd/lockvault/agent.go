package main

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/agent"
)

func (a *app) agentCommand() *cobra.Command {
	config := agent.Config{Connect: a.newClient, WatchHangUps: watchHangUps}
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run this machine's jobs until stopped",
		Long: `Asks the cluster for this machine's jobs, runs each once in its window, and reports how it went.
While the cluster is out of reach, it goes by the jobs that it last had. Logs go to standard error.`,
		Example: "  lockvault agent --config /etc/lockvault/client.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			a.startDaemon()
			defer limitMemory()()
			if err := a.needRole(vault.RoleSource, "an agent needs the credential of a source"); err != nil {
				return err
			}
			c, err := a.connect()
			if err != nil {
				return err
			}
			if config.Source = cmp.Or(config.Source, c.OwnSource()); config.Source == "" {
				return vault.Errorf(vault.Invalid, "give --source NAME: the name of this machine")
			}
			if config.StateDir == "" {
				cache, err := os.UserCacheDir()
				if err != nil {
					return vault.Errorf(vault.Invalid, "give --state DIR: %v", err)
				}
				config.StateDir = filepath.Join(cache, "lockvault-agent")
			}
			if config.ConfigFile, err = a.configFile(); err != nil {
				return err
			}
			config.Logger, config.CommandLog = a.log.Logger, a.log
			return agent.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Source, "source", "", "the `NAME` of this machine (default: the credential's own)")
	flags.StringVar(&config.StateDir, "state", "", "the `DIR` that keeps the jobs across restarts (default: beside the cache)")
	flags.StringVar(&config.CommandDir, "commands", "/etc/lockvault/commands", "the `DIR` of the programs that a job may name")
	trustRestartsFlag(command, &config.TrustRestarts)
	for _, name := range []string{"covered-file", "timer-paths"} { // a unit that was copied from 0.8.0 still gives them
		flags.String(name, "", "")
		flags.Lookup(name).Hidden = true
	}
	return command
}
