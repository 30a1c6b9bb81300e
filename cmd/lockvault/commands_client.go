//go:build client

package main

import (
	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// The build tag "client" makes the small program for machines that are only backed up. It links no server code.

func (*app) serverCommands() []*cobra.Command {
	return lacking("init", "credential", "dashboard", "node", "cell", "site", "tiebreaker", "secret", "demo", "dev", "bench")
}

func (*app) trialCommands() []*cobra.Command { return nil }

// lacking returns commands that only say where the real ones are, whatever their arguments.
func lacking(names ...string) (commands []*cobra.Command) {
	for _, name := range names {
		where := `"` + name + `" is in the package lockvault, and this program is from lockvault-client`
		commands = append(commands, &cobra.Command{
			Use: name, Short: where, Hidden: true, DisableFlagParsing: true,
			RunE: func(*cobra.Command, []string) error { return vault.Errorf(vault.Invalid, "%s", where) },
		})
	}
	return commands
}
