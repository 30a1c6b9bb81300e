package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) lsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ls ID [PATH]",
		Short: "List the files in a backup",
		Long: `Lists what a backup holds, or what it holds under PATH. In names, a backslash is
doubled and each byte that is not printable text is written as \xHH.`,
		Example: `  lockvault ls 3fa9
  lockvault ls latest Documents --source laptop-ana --depth 1`,
		Args: cobra.RangeArgs(1, 2),
	}
	source := sourceFlag(command)
	depth := command.Flags().Uint("depth", 0, "go at most `N` folders down (default: all the way)")
	command.RunE = func(command *cobra.Command, args []string) error {
		source.paths = args[1:]
		ctx, out, top := command.Context(), a.rows(), -1
		visit := func(e *client.Entry) error {
			level := strings.Count(e.Path, "/") + min(len(e.Path), 1)
			if top < 0 {
				if top = level; e.Kind == client.Dir {
					return nil
				}
			}
			if err := out.add(newEntryRow(e)); err != nil || *depth == 0 || uint(level-top) < *depth {
				return err
			}
			return fs.SkipDir
		}
		return out.end(a.readChosen(ctx, args[0], *source, func(c *client.Client, id client.BackupID) (bool, error) {
			err := c.Walk(ctx, id, strings.Join(args[1:], ""), visit)
			return top >= 0, err
		}))
	}
	return command
}

// entryRow is an entry as ls and find show it.
type entryRow struct {
	Path     string `json:"path"`
	Type     string `json:"type"`
	Size     int64  `json:"size"`
	Mode     string `json:"mode"`
	UID      uint32 `json:"uid"`
	GID      uint32 `json:"gid"`
	User     string `json:"user,omitempty"`
	Group    string `json:"group,omitempty"`
	Modified string `json:"modified"`
	Target   string `json:"target,omitempty"`
	Torn     bool   `json:"torn,omitempty"`

	entry *client.Entry
}

func newEntryRow(e *client.Entry) entryRow {
	return entryRow{
		Path: showPath(e.Path), Type: e.Kind.String(), Size: e.Size, Mode: fmt.Sprintf("%04o", e.Mode),
		UID: e.UID, GID: e.GID, User: human.Name(e.User), Group: human.Name(e.Group),
		Modified: e.ModTime.UTC().Format(time.RFC3339Nano), Target: human.Name(e.Target), Torn: e.Torn, entry: e,
	}
}

func (r entryRow) String() string {
	line := fmt.Sprintf("%-11s %-8s %-8s %12d %s %s", r.entry.FileMode(),
		cmp.Or(r.User, strconv.Itoa(int(r.UID))), cmp.Or(r.Group, strconv.Itoa(int(r.GID))), r.Size, human.Time(r.entry.ModTime), r.Path)
	if r.Target != "" {
		line += " -> " + r.Target
	}
	return line
}

// showPath escapes a path in a backup, whose top folder has the empty one.
func showPath(path string) string { return cmp.Or(human.Name(path), ".") }
