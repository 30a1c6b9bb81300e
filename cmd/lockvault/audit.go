package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) auditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "Read and verify the audit trail"}
	command.AddCommand(a.auditListCommand(), a.auditVerifyCommand())
	return command
}

func (a *app) auditListCommand() *cobra.Command {
	var backup, source, by string
	command := &cobra.Command{
		Use:   "list",
		Short: "List locks, holds, erasures, restores and refusals, oldest first",
		Example: `  lockvault audit list --source records-db
  lockvault audit list --json > audit.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			c, err := a.connect()
			var id client.BackupID
			if err == nil && backup != "" {
				id, err = c.Resolve(command.Context(), backup, source)
			}
			if err != nil {
				return err
			}
			wanted := func(e *client.AuditEvent) bool {
				return (source == "" || e.Concerns(source)) && (by == "" || e.By == by) && (backup == "" || e.Backup != nil && *e.Backup == id)
			}
			events := func(yield func(*client.AuditEvent, error) bool) {
				for event, err := range c.Audit(command.Context()) {
					if (err != nil || wanted(event)) && !yield(event, err) {
						return
					}
				}
			}
			return printRows(a, events, func(e *client.AuditEvent) fmt.Stringer { return auditRow{e} },
				fmt.Sprintf(auditColumns, "DATE", "ACTION", "BACKUP", "BY", "DETAIL"), "No events.")
		},
	}
	command.Flags().StringVar(&backup, "backup", "", "list only the events of the backup with this `ID`")
	command.Flags().StringVar(&source, "source", "", "list only the events of the source with this `NAME`, which may be a pattern")
	command.Flags().StringVar(&by, "by", "", "list only what the credentials with this `NAME` did")
	return command
}

const auditColumns = "%-19s  %-17s  %-32s  %-16s  %s"

type auditRow struct{ *client.AuditEvent }

func (e auditRow) String() string {
	backup, detail := "-", e.Detail
	if e.Backup != nil {
		backup = e.Backup.String()
	}
	if e.Refused != "" {
		detail = "REFUSED: " + e.Refused
	}
	return fmt.Sprintf(auditColumns, human.Time(e.Date), human.Name(e.Action), backup, human.Name(e.By), human.Line(detail))
}

func (a *app) auditVerifyCommand() *cobra.Command {
	var since string
	var onlyNew bool
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check the audit trail for edits and gaps",
		Long: `Checks every entry's hash at both sites, and that the two copies agree. Exits 1 on an edit or a gap,
and 5 if the copies differ while a restarted site has yet to catch up with the other.
Keep what --json prints away from the cluster: with --since, a later check also catches a rewrite at both sites.
A trail that records a rewrite at one site exits 1, until --since names a check from after that.
With --only-new it reads just the entries since that check, and so misses an edit of an older one.`,
		Example: `  lockvault audit verify --json > may.json
  lockvault audit verify --since may.json
  lockvault audit verify --since may.json --only-new --json > june.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if since == "" && command.Flags().Changed("since") {
				return vault.Errorf(vault.Invalid, "--since needs the name of a file")
			}
			if onlyNew && since == "" {
				return vault.Errorf(vault.Invalid, "--only-new needs --since, which says what is new")
			}
			earlier, err := readTrailEnds(since)
			if err != nil {
				return err
			}
			c, err := a.connect()
			if err != nil {
				return err
			}
			verify, verdict := c.VerifyAudit, "The audit trail is whole."
			if onlyNew {
				verify, verdict = c.VerifyNewAudit, "The audit trail is whole since the earlier check."
			}
			trails, failure := verify(command.Context(), earlier)
			if trails == nil {
				return failure
			}
			err = a.print(trails, func(w io.Writer) {
				var rows [][]string
				for _, t := range trails {
					rows = append(rows, []string{t.Site, strconv.Itoa(t.Cell), strconv.FormatUint(t.Entries, 10), strconv.FormatUint(t.Uncopied, 10), t.Hash})
				}
				human.Table(w, []string{"SITE", "CELL", "ENTRIES", "NOT YET COPIED", "LAST HASH"}, rows)
				if failure == nil {
					human.Printf(w, "%s\n", verdict)
				}
			})
			return cmp.Or(failure, err)
		},
	}
	command.Flags().StringVar(&since, "since", "", "also check against the `FILE` that an earlier run printed with --json")
	command.Flags().BoolVar(&onlyNew, "only-new", false, "with --since: check only the entries that have been added since")
	return command
}

// readTrailEnds reads what "audit verify --json" printed, or nothing if no file is named.
// An export of the trail has sites and cells too, and would pass for trails with no entries, so its other fields are refused.
func readTrailEnds(path string) (ends []client.AuditTrail, _ error) {
	if path == "" {
		return nil, nil
	}
	raw, err := config.ReadFile(path)
	if err != nil {
		return nil, vault.Rekind(vault.Invalid, err)
	}
	decoder := json.NewDecoder(bytes.NewReader(raw))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&ends) != nil || decoder.More() || len(ends) == 0 {
		return nil, vault.Errorf(vault.Invalid, `%s is not what "audit verify --json" prints`, path)
	}
	return ends, nil
}
