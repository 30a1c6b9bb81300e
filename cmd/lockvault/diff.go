package main

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) diffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diff OLD NEW",
		Short: "Show what changed between two backups",
		Long: `Lists each path that was added, removed or modified between two backups. One marked
"metadata" has the same content, but another mode, owner, time or attribute. --at applies to the first "latest".`,
		Example: `  lockvault diff 3fa9 c07e
  lockvault diff 3fa9 latest --source laptop-ana --json
  lockvault diff latest latest --source files-1 --at '3d ago'`,
		Args: cobra.ExactArgs(2),
	}
	source := sourceFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		older, newer := *source, *source
		if args[1] == client.Latest && args[0] != client.Latest {
			older.at = human.Moment{}
		} else {
			newer.at = human.Moment{}
		}
		if args[0] == client.LastNormal {
			newer.alarmsSince = human.Moment{}
		} else {
			older.alarmsSince = human.Moment{}
		}
		if !isRelative(args[0]) && isRelative(args[1]) {
			older.Job = ""
		} else if !isRelative(args[1]) && isRelative(args[0]) {
			newer.Job = ""
		}
		c, from, err := a.chosenBackup(command.Context(), args[0], older)
		if err != nil {
			return err
		}
		_, to, err := a.chosenBackup(command.Context(), args[1], newer)
		if err != nil {
			return err
		}
		out := a.rows()
		return out.end(c.Diff(command.Context(), from, to, func(change client.Change) error {
			return out.add(newChangeRow(change))
		}))
	}
	return command
}

type changeRow struct {
	Change  string `json:"change"`
	Path    string `json:"path"`
	Type    string `json:"type"`
	OldSize *int64 `json:"old_size"`
	NewSize *int64 `json:"new_size"`
}

func newChangeRow(change client.Change) changeRow {
	e := cmp.Or(change.New, change.Old)
	row := changeRow{Change: "metadata", Path: showPath(e.Path), Type: e.Kind.String()}
	if change.Content {
		row.Change = "modified"
	}
	if change.Old == nil {
		row.Change = "added"
	} else {
		row.OldSize = &change.Old.Size
	}
	if change.New == nil {
		row.Change = "removed"
	} else {
		row.NewSize = &change.New.Size
	}
	return row
}

func (r changeRow) String() string { return fmt.Sprintf("%-9s %s", r.Change, r.Path) }
