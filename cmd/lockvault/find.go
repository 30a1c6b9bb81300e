package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) findCommand() *cobra.Command {
	var options client.FindOptions
	command := &cobra.Command{
		Use:   "find PATTERN",
		Short: "Find files by name across backups",
		Long: `Lists what matches PATTERN in every backup, the oldest first. A pattern may use *, ?,
[...], {a,b} and **. With a "/" it must match the whole path, and otherwise the name.
A first "/" may also stand for the source's root. It shows no content, and the compliance role may run it.`,
		Example: `  lockvault find 'thesis*.tex' --source laptop-ana
  lockvault find 'etc/**/*.conf' --json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			c, err := a.connect()
			if err != nil {
				return err
			}
			a.noteUnsearched(command.Context(), c, options.Source)
			out, found := a.rows(), false
			err = c.Find(command.Context(), args[0], options, func(backup *client.Listing, e *client.Entry) error {
				found = true
				return out.add(matchRow{backup.ID, human.Name(backup.Source), human.Exact{Time: backup.Created}, newEntryRow(e)})
			})
			if err == nil && !found && options.Source != "" {
				err = checkSearched(command.Context(), c, options.Source)
			}
			return out.end(err)
		},
	}
	command.Flags().StringVar(&options.Source, "source", "", "search only the backups of the source with this `NAME`, or of those that match it as a glob")
	jobFlag(command, &options.Job)
	// Gains matches in either case (not measured). Off, since names that differ in case can be different files. Turn it on when the spelling
	// is unsure. It has no journal entry.
	command.Flags().BoolVarP(&options.IgnoreCase, "ignore-case", "i", false, "take capital and small letters as the same")
	return command
}

// checkSearched keeps a mistyped source from passing for one that lacks the files.
func checkSearched(ctx context.Context, c *client.Client, source string) error {
	for _, err := range c.Backups(ctx, client.ListOptions{Source: source}) {
		return err
	}
	return vault.Errorf(vault.NotFound, "nothing was searched, since no committed backup's source matches %q", source)
}

type matchRow struct {
	ID      client.BackupID `json:"id"`
	Source  string          `json:"source"`
	Created human.Exact     `json:"created"`
	entryRow
}

func (r matchRow) String() string { return fmt.Sprintf("%s %s %s", r.ID, r.Source, r.entryRow) }

// noteUnsearched says so if any of some sources has parked backups, which no search looks into.
func (a *app) noteUnsearched(ctx context.Context, c *client.Client, sources ...string) {
	for _, source := range sources {
		for _, err := range c.Backups(ctx, client.ListOptions{Source: source, Parked: true}) {
			if err == nil {
				a.note("some backups are parked, and are not searched until they are committed: see lockvault list --parked")
			}
			return // after an error, the search itself says what is wrong
		}
	}
}
