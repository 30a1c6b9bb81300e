package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) caseIncludeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "include REFERENCE (ID... | --all | --path P)",
		Short: "Add backups' lookalikes, or more paths, to a case",
		Long: `A backup keeps a case open if another path in it ends like one of the case's, or holds a file with the same size,
times and first bytes as one of its files. "case show" lists these lookalikes. Read them first: each may be a snapshot
of the person's files, or somebody else's.
To include a backup makes them count as the case's paths in that backup, and "case redact" then removes them.

With --path it adds paths for all of the case's sources. A case that was reopened needs all of its paths again.`,
		Example: `  lockvault case include DSR-881 3f9c2a71
  lockvault case include DSR-881 --path /srv/records/patients/4471`,
	}
	paths, absent := pathsToRemove(command), absentFlag(command)
	rule := a.rulingFlags(command, "Include", func(ctx context.Context, c *client.Client, reference string, f *client.Finding) error {
		return c.IncludeInCase(ctx, reference, f)
	})
	command.MarkFlagsMutuallyExclusive("path", "all")
	command.RunE = a.withCase(func(ctx context.Context, c *client.Client, of *client.Case) error {
		if len(*paths) == 0 {
			return rule(ctx, c, of)
		}
		if command.Flags().NArg() > 1 {
			return vault.Errorf(vault.Invalid, "give backups' IDs or --path, and not both")
		}
		if err := c.AddPathsToCase(ctx, absent(), of, *paths); err != nil {
			return err
		}
		a.printDone(map[string]any{"reference": of.Reference, "paths": shownPaths(*paths)}, func(w io.Writer) {
			human.Printf(w, "Added %s to case %s.\n", human.Count(len(*paths), "path"), human.Name(of.Reference))
		})
		return nil
	})
	return command
}

func (a *app) caseRuleOutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rule-out REFERENCE (ID... | --all) --reason TEXT",
		Short: "Say that backups' lookalikes are not a case's files",
		Long: `Says that the lookalikes which "case show" lists for these backups are other files. They stay in the backups,
and no longer keep the case open. The reason stays in the audit trail for good, so it should not name the person.`,
		Example: `  lockvault case rule-out DSR-881 3f9c2a71 --reason "An invoice with the same number"`,
	}
	reason := command.Flags().String("reason", "", "why, as `TEXT` for the audit trail")
	cobra.CheckErr(command.MarkFlagRequired("reason"))
	command.RunE = a.withCase(a.rulingFlags(command, "Rule out", func(ctx context.Context, c *client.Client, reference string, f *client.Finding) error {
		return c.RuleOutOfCase(ctx, reference, f, *reason)
	}))
	return command
}

// ruling includes one backup's lookalikes in a case, or rules them out.
type ruling func(ctx context.Context, c *client.Client, reference string, found *client.Finding) error

type lookalikeJSON struct {
	ID         string   `json:"id"`
	Source     string   `json:"source"`
	Lookalikes []string `json:"lookalikes"`
}

// rulingFlags has a command take backups' IDs or --all, and returns what rules on those once the user has agreed.
func (a *app) rulingFlags(command *cobra.Command, verb string, rule ruling) caseAction {
	command.Args = cobra.MinimumNArgs(1)
	all, yes := command.Flags().Bool("all", false, "take every backup that has lookalikes"), yesFlag(command)
	return func(ctx context.Context, c *client.Client, of *client.Case) error {
		ids := command.Flags().Args()[1:]
		if *all == (len(ids) > 0) {
			return vault.Errorf(vault.Invalid, `give the IDs of backups that "case show" lists with lookalikes, or --all`)
		}
		chosen, err := a.chosenLookalikes(ctx, c, of, ids)
		if err == nil && len(chosen) > 0 && !*yes {
			var shown strings.Builder
			printLookalikes(&shown, chosen)
			err = a.confirm(ctx, fmt.Sprintf("%s%s these paths", shown.String(), verb))
		}
		if err != nil {
			return err
		}
		done := []lookalikeJSON{}
		for _, f := range chosen {
			if err := rule(ctx, c, of.Reference, f); err != nil && len(done) > 0 {
				return vault.Errorf(vault.Unknown, "ruled on %s: run it again for the rest: %v", human.Count(len(done), "backup"), err.Error())
			} else if err != nil {
				return err
			}
			done = append(done, lookalikeJSON{f.Backup.ID.String(), f.Backup.Source, shownPaths(f.Lookalikes)})
		}
		a.printDone(done, func(w io.Writer) {
			human.Printf(w, "Recorded %s in case %s.\n", human.Count(len(done), "ruling"), human.Name(of.Reference))
		})
		return nil
	}
}

// chosenLookalikes returns the findings of some backups, or with no IDs of all that have lookalikes.
func (a *app) chosenLookalikes(ctx context.Context, c *client.Client, of *client.Case, ids []string) ([]*client.Finding, error) {
	if !of.Closed.IsZero() {
		return nil, vault.Errorf(vault.Failed, "case %q is closed", of.Reference)
	}
	found, err := findings(ctx, c, of)
	if err != nil {
		return nil, err
	}
	undecided := withLookalikes(found)
	if len(ids) == 0 {
		return undecided, nil
	}
	var chosen []*client.Finding
	for _, given := range ids {
		_, id, err := a.chosenBackup(ctx, given, choice{})
		if err != nil {
			return nil, err
		}
		at := slices.IndexFunc(undecided, func(f *client.Finding) bool { return f.Backup.ID == id })
		if at < 0 {
			return nil, vault.Errorf(vault.Failed, `backup %s has no lookalike in case %q that awaits a ruling: see "case show"`, id, of.Reference)
		}
		chosen = append(chosen, undecided[at])
	}
	return chosen, nil
}

func withLookalikes(found []*client.Finding) []*client.Finding {
	return slices.DeleteFunc(slices.Clone(found), func(f *client.Finding) bool { return len(f.Lookalikes) == 0 })
}

func printLookalikes(w io.Writer, found []*client.Finding) {
	var rows [][]string
	for _, f := range found {
		for _, name := range shownPaths(f.Lookalikes) {
			rows = append(rows, []string{f.Backup.ID.String(), f.Backup.Source, name})
		}
	}
	human.Printf(w, "Each path ends like one of the case's, or holds a file with the same size, times and first bytes as one of its files.\n")
	human.Printf(w, "It may be a snapshot of the person's files, or belong to somebody else who has the same name or form.\n")
	human.Table(w, []string{"ID", "SOURCE", "LOOKALIKE"}, rows)
}
