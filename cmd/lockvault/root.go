package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/daemon"
)

// app is what every command shares: the global flags and the standard streams.
type app struct {
	configPath string
	site       string
	json       bool

	args           []string // as typed, without the program's name
	stdin          io.Reader
	stdout, stderr io.Writer
	ownsProcess    bool // nothing runs beside the command, or after it

	client *client.Client // once connect has made it
	log    *daemon.Log    // once startDaemon has made it
	// advise, if set, says what else the user can do after the command has failed.
	advise func(context.Context, error)

	// started is set once a command's own code runs. Any error before that is wrong usage.
	started bool
}

type commandGroup struct {
	title    string
	commands []*cobra.Command
}

func (a *app) rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:     "lockvault",
		Short:   "Lockvault keeps deduplicated, encrypted backups at two sites",
		Version: version(),
		Example: `  lockvault dev up --dir /tmp/vault
  export LOCKVAULT_CONFIG=/tmp/vault/client.json
  lockvault backup ~/Documents --source laptop
  lockvault restore latest /tmp/documents --source laptop`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(a.stdin)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	root.SetUsageFunc(printUsage)

	flags := root.PersistentFlags()
	flags.StringVar(&a.configPath, "config", "", "the client's config `FILE` (default $LOCKVAULT_CONFIG)")
	flags.StringVar(&a.site, "site", "", "talk only to the site with this `NAME` (default: either, with failover)")
	// Gains output of a fixed shape (not measured). Off, since people read the text. Turn it on when a program reads the result. It has no
	// journal entry.
	flags.BoolVar(&a.json, "json", false, "print one JSON value on standard output")

	for _, group := range a.commands() {
		if len(group.commands) == 0 {
			continue
		}
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, command := range group.commands {
			command.GroupID = group.title
			root.AddCommand(command)
		}
	}
	root.InitDefaultCompletionCmd()
	a.separateUsageErrors(root)
	return root
}

// separateUsageErrors makes every command mark when its own code starts, and makes
// those that only hold other commands refuse an unknown one.
func (a *app) separateUsageErrors(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, args []string) error {
			a.started = true
			return run(command, args)
		}
	} else if command.Run == nil {
		command.Args = knownCommand
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, child := range command.Commands() {
		a.separateUsageErrors(child)
	}
}

func knownCommand(parent *cobra.Command, args []string) error {
	if len(args) == 0 {
		return nil
	}
	parent.SuggestionsMinimumDistance = 2
	if near := parent.SuggestionsFor(args[0]); len(near) > 0 {
		return fmt.Errorf("unknown command %q: did you mean %q?", args[0], near[0])
	}
	return fmt.Errorf("unknown command %q", args[0])
}
