package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/show"
)

type listingJSON struct {
	ID           client.BackupID `json:"id"`
	Source       string          `json:"source"`
	State        string          `json:"state"`
	LogicalBytes uint64          `json:"logical_bytes"`
	LockedUntil  *time.Time      `json:"locked_until"`
	KeepUntil    *time.Time      `json:"keep_until"`
	Created      time.Time       `json:"created"`
	Files        uint64          `json:"files"`
	Incomplete   bool            `json:"incomplete"`
	Damaged      bool            `json:"damaged"`
	Holds        []holdJSON      `json:"holds"`

	listing *client.Listing
}

type holdJSON struct {
	Name     string    `json:"name"`
	Reason   string    `json:"reason"`
	PlacedBy string    `json:"placed_by"`
	Placed   time.Time `json:"placed"`
}

func dateOrNull(date time.Time) *time.Time {
	if date.IsZero() {
		return nil
	}
	return &date
}

func listingAsJSON(l *client.Listing) *listingJSON {
	if l == nil {
		return nil
	}
	out := &listingJSON{
		ID: l.ID, Source: l.Source, State: "committed", LogicalBytes: l.LogicalBytes,
		LockedUntil: dateOrNull(l.LockedUntil), KeepUntil: dateOrNull(l.KeepUntil), Created: l.Created,
		Files: l.Files, Incomplete: l.Incomplete, Damaged: l.Damaged, Holds: []holdJSON{}, listing: l,
	}
	if l.Unconfirmed {
		out.State = "unconfirmed"
	}
	for _, hold := range l.Holds {
		out.Holds = append(out.Holds, holdJSON(hold))
	}
	return out
}

func (a *app) listCommand() *cobra.Command {
	var source string
	command := &cobra.Command{
		Use:   "list",
		Short: "List backups, oldest first",
		Long: `Lists backups, oldest first. Erased, expired and unfinished ones are absent.
A source's credential sees only its own.`,
		Example: `  lockvault list
  lockvault list --source laptop --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if source == "" && command.Flags().Changed("source") {
				return vault.Errorf(vault.Invalid, "the source name is empty")
			}
			c, err := a.connect()
			if err != nil {
				return err
			}
			return printRows(a, c.List(command.Context(), source), func(l *client.Listing) fmt.Stringer { return listingAsJSON(l) },
				fmt.Sprintf(listingColumns, "ID", "CREATED", "SIZE", "LOCKED UNTIL", "SOURCE"), "No backups.")
		},
	}
	command.Flags().StringVar(&source, "source", "", "list only the backups of the source with this `NAME`")
	return command
}

const listingColumns = "%-32s  %-19s  %10s  %-19s  %s"

func (j *listingJSON) String() string {
	l := j.listing
	return fmt.Sprintf(listingColumns, l.ID, show.Time(l.Created), show.Bytes(l.LogicalBytes), show.Time(l.LockedUntil), show.Name(l.Source)+remarks(l))
}

// remarks says what is unusual about a backup.
func remarks(l *client.Listing) string {
	var all []string
	if l.Unconfirmed {
		all = append(all, "unconfirmed")
	}
	if l.Incomplete {
		all = append(all, "incomplete")
	}
	if l.Damaged {
		all = append(all, "damaged")
	}
	for _, hold := range l.Holds {
		all = append(all, "held: "+show.Name(hold.Name))
	}
	if len(all) == 0 {
		return ""
	}
	return "  (" + strings.Join(all, ", ") + ")"
}
