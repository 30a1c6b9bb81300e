//go:build !client

package main

import "github.com/spf13/cobra"

// serverCommands are those of running a cluster that the client's build leaves out.
func (a *app) serverCommands() []*cobra.Command {
	return []*cobra.Command{
		a.initCommand(), a.credentialCommand(), a.dashboardCommand(),
		a.nodeCommand(), a.cellCommand(), a.siteCommand(), a.tiebreakerCommand(), a.secretCommand(),
	}
}

func (a *app) trialCommands() []*cobra.Command {
	return []*cobra.Command{a.demoCommand(), a.devCommand(), a.benchCommand()}
}
