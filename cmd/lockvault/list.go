package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

type listingJSON struct {
	ID           client.BackupID `json:"id"`
	Source       string          `json:"source"`
	Job          string          `json:"job"`
	State        string          `json:"state"`
	LogicalBytes uint64          `json:"logical_bytes"`
	LockedUntil  *time.Time      `json:"locked_until"`
	KeepUntil    *time.Time      `json:"keep_until"`
	Created      human.Exact     `json:"created"`
	Files        uint64          `json:"files"`
	Incomplete   bool            `json:"incomplete"`
	Damaged      bool            `json:"damaged"`
	Suspect      bool            `json:"suspect"`
	MayBeSuspect bool            `json:"may_be_suspect,omitempty"`
	Shrunk       bool            `json:"shrunk"`
	Holds        []holdJSON      `json:"holds"`
	Unusual      bool            `json:"unusual"`
	Doubtful     bool            `json:"doubtful"`
	// These are null for a backup that was compared with no earlier one.
	NewBytes     *uint64 `json:"new_bytes"`
	ChangedFiles *uint64 `json:"changed_files"`
	// Imported appears only for a backup from an archive or from another tool's history.
	Imported time.Time `json:"imported,omitzero"`
	// These appear only for a backup that is or was parked.
	Unparked      time.Time `json:"unparked,omitzero"`
	AwaitsOfficer bool      `json:"awaits_officer,omitempty"`
	Clashes       bool      `json:"clashes,omitempty"`
	// These are null where they cannot be read.
	Top    *string           `json:"top"`
	Paths  []string          `json:"paths"`
	Labels map[string]string `json:"labels"`

	listing *client.Listing
}

type holdJSON struct {
	Name     string    `json:"name"`
	Reason   string    `json:"reason"`
	PlacedBy string    `json:"placed_by"`
	Placed   time.Time `json:"placed"`
	Sources  string    `json:"sources,omitempty"`
}

func dateOrNull(date time.Time) *time.Time {
	if date.IsZero() {
		return nil
	}
	return &date
}

const stateCommitted = "committed"

func stateOf(l *client.Listing) string {
	switch {
	case l.Parked:
		return "parked"
	case l.Unconfirmed:
		return "unconfirmed"
	case l.Copying:
		return "copying"
	}
	return stateCommitted
}

func listingAsJSON(l *client.Listing) *listingJSON {
	if l == nil {
		return nil
	}
	out := &listingJSON{
		ID: l.ID, Source: l.Source, Suspect: l.Suspect, MayBeSuspect: l.MayBeSuspect, State: stateOf(l), LogicalBytes: l.LogicalBytes,
		LockedUntil: dateOrNull(l.LockedUntil), KeepUntil: dateOrNull(l.KeepUntil), Created: human.Exact{Time: l.Created},
		Files: l.Files, Incomplete: l.Incomplete, Damaged: l.Damaged, Shrunk: l.ShrunkFrom > 0, Holds: []holdJSON{}, listing: l,
		Imported: l.Imported, Unparked: l.Unparked, AwaitsOfficer: l.AwaitsOfficer, Clashes: l.Clashes, Job: l.Job, Doubtful: l.Doubtful,
	}
	if l.Churn != nil {
		out.Unusual, out.NewBytes, out.ChangedFiles = l.Unusual, &l.Churn.NewBytes, &l.Churn.ChangedFiles
	}
	for _, hold := range l.Holds {
		out.Holds = append(out.Holds, holdJSON(hold))
	}
	if d := l.Details; d != nil {
		out.Top, out.Paths, out.Labels = new(human.Name(d.Top)), []string{}, d.Labels
		for _, path := range d.Paths {
			out.Paths = append(out.Paths, human.Name(path))
		}
	}
	return out
}

func (a *app) listCommand() *cobra.Command {
	var options client.ListOptions
	var since, until human.Moment
	var labels []string
	var brief bool
	command := &cobra.Command{
		Use:   "list",
		Short: "List backups, oldest first",
		Long: `Lists backups, oldest first. Erased, expired and unfinished ones are absent.
A source's credential sees only its own. Paths and labels are shown to those who may restore the backup.`,
		Example: `  lockvault list
  lockvault list --source 'web*' --since '7d ago'
  lockvault list --label ticket=881 --until 2027-01-05 --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Source == "" && command.Flags().Changed("source") {
				return vault.Errorf(vault.Invalid, "the source name is empty")
			}
			c, err := a.connect()
			if err != nil {
				return err
			}
			options.Since, options.Until, options.Labels, options.Details = since.First, until.Last, labels, !brief
			none := true
			err = printRows(a, c.Backups(command.Context(), options), func(l *client.Listing) fmt.Stringer {
				none = false
				return listingAsJSON(l)
			},
				fmt.Sprintf(listingColumns, "ID", "CREATED", "SIZE", "LOCKED UNTIL", "KEPT UNTIL", "SOURCE", "TOP, LABELS"), "No backups.")
			if none && (err == nil || vault.KindOf(err) == vault.Denied) {
				a.suggestSource(command.Context(), options.Source)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Source, "source", "", "list only the source with this `NAME`, or those that match it as a pattern")
	flags.Var(&since, "since", "list only backups made at this time or later")
	flags.Var(&until, "until", "list only backups made at this time or earlier")
	flags.StringArrayVar(&labels, "label", nil, "list only backups with this label, as `NAME=VALUE` or NAME; may be repeated")
	flags.BoolVar(&options.Parked, "parked", false, "list the backups that only one site has, in place of those that are saved")
	// Gains a quicker listing (0.11 s for 10,200 backups, against 0.21 s: journal/figures-before-0.8.0.md). Off, since it leaves out paths and labels. Turn
	// it on when a program needs neither. It has no journal entry.
	flags.BoolVar(&brief, "brief", false, "leave out paths and labels, which take a read of each backup's key")
	return command
}

const listingColumns = "%-32s  %-19s  %10s  %-19s  %-19s  %-16s  %s"

func (j *listingJSON) String() string {
	l, about := j.listing, "-"
	if j.Top != nil {
		about = cmp.Or(*j.Top, about)
	}
	if j.Job != "" && j.Labels == nil {
		about += "  " + human.Name("job="+j.Job)
	}
	for _, name := range slices.Sorted(maps.Keys(j.Labels)) {
		about += "  " + human.Name(name+"="+j.Labels[name])
	}
	return fmt.Sprintf(listingColumns, l.ID, human.Time(l.Created), human.Bytes(l.LogicalBytes), human.Time(l.LockedUntil), human.Time(l.KeepUntil),
		human.Name(l.Source), about+remarks(l))
}

// remarks says what is unusual about a backup.
func remarks(l *client.Listing) string {
	var all []string
	if state := stateOf(l); state != stateCommitted {
		all = append(all, state)
	}
	if l.AwaitsOfficer {
		all = append(all, "awaits an officer")
	}
	if l.Clashes {
		all = append(all, "its name clashes")
	}
	if l.Incomplete {
		all = append(all, "incomplete")
	}
	if l.ShrunkFrom > 0 {
		all = append(all, "shrunk from "+human.Bytes(l.ShrunkFrom))
	}
	if l.Unusual {
		all = append(all, fmt.Sprintf("unusual: %s new in %s", human.Bytes(l.Churn.NewBytes), human.Count(l.Churn.ChangedFiles, "file")))
	}
	if l.Doubtful {
		all = append(all, "doubtful")
	}
	if l.Suspect {
		all = append(all, "suspect")
	}
	if l.MayBeSuspect {
		all = append(all, "flags unknown")
	}
	if l.Damaged {
		all = append(all, "damaged")
	}
	for _, hold := range l.Holds {
		all = append(all, "held: "+human.Name(hold.Name))
	}
	if len(all) == 0 {
		return ""
	}
	return "  (" + strings.Join(all, ", ") + ")"
}
