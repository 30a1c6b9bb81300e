package main

import (
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/report"
)

const windowHelp = "when each source should have a backup: set hours such as 20:00-06:00, or the last so long"

// reportRows is how many sources each table shows without --all.
const reportRows = 20

func (a *app) reportCommand() *cobra.Command {
	var asCSV, all bool
	window := report.LastDay
	command := &cobra.Command{
		Use:   "report",
		Short: "Show missed sources, growth, deduplication and erasure deadlines",
		Long: `Shows which sources have no backup in the window, or only incomplete ones, and sums up
growth, deduplication, locks and open erasure requests. It needs the auditor or the
administrator role, and exits 0 whatever it finds.`,
		Args: cobra.NoArgs,
		Example: `  lockvault report
  lockvault report --window 20:00-06:00
  lockvault report --window 7d --csv > week.csv`,
		RunE: func(command *cobra.Command, _ []string) error {
			if asCSV && a.json {
				return vault.Errorf(vault.Invalid, "give --csv or --json, not both")
			}
			if err := a.needRole(vault.RoleAuditor|vault.RoleAdmin, "a report needs the auditor or the admin role"); err != nil {
				return err
			}
			c, err := a.connect()
			if err != nil {
				return err
			}
			made, err := report.Make(command.Context(), c, window, time.Local)
			if err != nil {
				return err
			}
			if asCSV {
				return made.WriteCSV(a.stdout)
			}
			limit := reportRows
			if all {
				limit = math.MaxInt
			}
			return a.print(made, func(w io.Writer) { made.WriteText(w, limit) })
		},
	}
	command.Flags().Var(&window, "window", windowHelp)
	// Gains a report for spreadsheets (not measured). Off, since people read the tables. Turn it on when a program reads the report. See
	// journal/monitoring.md.
	command.Flags().BoolVar(&asCSV, "csv", false, "print CSV")
	// Gains every source in the tables (not measured). Off, since a fleet would fill thousands of lines. Turn it on when the first 20 are not
	// enough. See journal/monitoring.md.
	command.Flags().BoolVar(&all, "all", false, "list every source that is found, as CSV and JSON do")
	return command
}
