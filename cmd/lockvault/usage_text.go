package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// printUsage is cobra's layout with the examples last, where a reader's eye ends.
// It is no template, since one makes the linker keep every exported method: see journal/client-package.md.
func printUsage(c *cobra.Command) error {
	line := c.UseLine()
	if c.HasAvailableSubCommands() {
		line = c.CommandPath() + " COMMAND"
	}
	sections := []string{"Usage:\n  " + line}
	add := func(title, body string) {
		if body = strings.TrimRight(body, " \n"); body != "" {
			sections = append(sections, title+"\n"+body)
		}
	}
	others := "Commands:"
	for _, group := range c.Groups() {
		add(group.Title, commandsIn(c, group.ID))
		others = "Other commands:"
	}
	add(others, commandsIn(c, ""))
	add("Flags:", c.LocalFlags().FlagUsages())
	add("Global flags:", c.InheritedFlags().FlagUsages())
	add("Examples:", c.Example)
	_, err := fmt.Fprintln(c.OutOrStderr(), strings.Join(sections, "\n\n"))
	return err
}

func commandsIn(parent *cobra.Command, group string) string {
	var lines strings.Builder
	for _, c := range parent.Commands() {
		if c.GroupID == group && c.IsAvailableCommand() {
			fmt.Fprintf(&lines, "  %-*s %s\n", c.NamePadding(), c.Name(), c.Short)
		}
	}
	return lines.String()
}
