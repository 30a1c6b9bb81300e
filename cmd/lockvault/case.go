package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/show"
)

func (a *app) caseCommand() *cobra.Command {
	command := &cobra.Command{Use: "case", Short: "Answer a request to erase someone's files from every backup"}
	command.AddCommand(a.caseOpenCommand(), a.caseListCommand(), a.caseRedactCommand(),
		a.onCase(a.showCase, "show", "Show which backups hold a case's paths, and which are due"),
		a.onCase(a.exportCase, "export", "Print a case and its receipts, as JSON"),
		a.onCase(a.closeCase, "close", "Close a case once no backup holds its paths"))
	return command
}

// onCase makes a command whose argument is a case's reference.
func (a *app) onCase(run func(context.Context, *client.Client, *client.Case) error, name, short string) *cobra.Command {
	return &cobra.Command{
		Use: name + " REFERENCE", Short: short, Example: "  lockvault case " + name + " DSR-881", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			c, err := a.connect()
			if err != nil {
				return err
			}
			found, err := c.Case(command.Context(), args[0])
			if err != nil {
				return err
			}
			return run(command.Context(), c, found)
		},
	}
}

type caseJSON struct {
	Reference string     `json:"reference"`
	State     string     `json:"state"`
	Sources   []string   `json:"sources"`
	OpenedBy  string     `json:"opened_by"`
	Received  time.Time  `json:"received"`
	Deadline  time.Time  `json:"deadline"`
	Closed    *time.Time `json:"closed"`
}

const caseColumns = "%-7s  %-19s  %-19s  %s"

func caseAsJSON(c *client.Case) *caseJSON {
	out := &caseJSON{c.Reference, "open", c.Sources, c.OpenedBy, c.Received, c.Deadline, dateOrNull(c.Closed)}
	if !c.Closed.IsZero() {
		out.State = "closed"
	} else if c.Left < 0 {
		out.State = "overdue"
	}
	return out
}

func (c *caseJSON) String() string {
	return fmt.Sprintf(caseColumns, c.State, show.Time(c.Received), show.Time(c.Deadline), show.Name(c.Reference))
}

func (c *caseJSON) describe(w io.Writer) {
	show.Printf(w, "Case %s is %s. Its deadline is %s.\n", show.Name(c.Reference), c.State, show.Time(c.Deadline))
}

func (a *app) caseOpenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "open REFERENCE --path P",
		Short: "Record an erasure request, which is due 30 days after it was received",
		Long: `Records an erasure request. It erases nothing: see "case show" and "case redact".
The reference stays in the audit trail for good, so it should not name the person.`,
		Example: `  lockvault case open DSR-881 --path /srv/records/patients/4471 --path /srv/letters/4471.pdf --sources 'records-*'`,
		Args:    cobra.ExactArgs(1),
	}
	paths := pathsToRemove(command)
	sources := command.Flags().StringArray("sources", []string{"*"}, "a source's `NAME`, or the start of several followed by *; may be repeated")
	received := command.Flags().Time("received", time.Time{}, []string{time.DateOnly, time.RFC3339}, "the `DATE` on which the request arrived (default: now)")
	cobra.CheckErr(command.MarkFlagRequired("path"))
	command.RunE = func(command *cobra.Command, args []string) error {
		c, err := a.connect()
		if err != nil {
			return err
		}
		opened, err := c.OpenCase(command.Context(), args[0], *paths, *sources, *received)
		if err != nil {
			return err
		}
		a.printDone(caseAsJSON(opened), caseAsJSON(opened).describe)
		return nil
	}
	return command
}

func (a *app) caseListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the cases and their deadlines", Example: "  lockvault case list", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			c, err := a.connect()
			if err != nil {
				return err
			}
			return printRows(a, c.Cases(command.Context()), func(c *client.Case) fmt.Stringer { return caseAsJSON(c) },
				fmt.Sprintf(caseColumns, "STATE", "RECEIVED", "DEADLINE", "REFERENCE"), "No cases.")
		},
	}
}

// findings returns the backups that may hold an open case's paths.
func findings(ctx context.Context, c *client.Client, of *client.Case) (all []*client.Finding, err error) {
	if !of.Closed.IsZero() {
		return nil, nil
	}
	for finding, err := range c.Search(ctx, of.Paths, of.Sources) {
		if err != nil {
			return nil, err
		}
		all = append(all, finding)
	}
	return all, nil
}

func findingStatus(f *client.Finding) string {
	switch {
	case len(f.Backup.Holds) > 0:
		return "held"
	case f.Protected != "":
		return "locked"
	case f.Unreadable != "":
		return "unreadable"
	}
	return "due"
}

func (a *app) showCase(ctx context.Context, c *client.Client, of *client.Case) error {
	found, err := findings(ctx, c, of)
	if err != nil {
		return err
	}
	type findingJSON struct {
		*listingJSON
		Status string `json:"status"`
		Why    string `json:"why"`
	}
	out := struct {
		*caseJSON
		Paths   []string      `json:"paths"`
		Backups []findingJSON `json:"backups"`
	}{caseAsJSON(of), []string{}, []findingJSON{}}
	var rows [][]string
	for _, path := range of.Paths {
		out.Paths = append(out.Paths, show.Name(path))
	}
	for _, f := range found {
		out.Backups = append(out.Backups, findingJSON{listingAsJSON(f.Backup), findingStatus(f), strings.TrimSpace(f.Protected + " " + f.Unreadable)})
		rows = append(rows, []string{f.Backup.ID.String(), show.Time(f.Backup.Created), findingStatus(f), show.Time(f.Backup.LockedUntil), f.Backup.Source})
	}
	return a.print(out, func(w io.Writer) {
		if out.describe(w); !of.Closed.IsZero() {
			return
		}
		show.Printf(w, "Paths: %s\n", strings.Join(out.Paths, ", "))
		if len(rows) == 0 {
			show.Printf(w, "No backup holds them.\n")
			return
		}
		show.Table(w, []string{"ID", "CREATED", "STATUS", "LOCKED UNTIL", "SOURCE"}, rows)
	})
}

// exportCase leaves the paths out, so that the export can be kept and handed over.
func (a *app) exportCase(ctx context.Context, c *client.Client, of *client.Case) error {
	out := struct {
		*caseJSON
		Receipts []*client.Receipt `json:"receipts"`
	}{caseAsJSON(of), []*client.Receipt{}}
	for _, id := range of.Backups {
		receipt, err := c.Receipt(ctx, id)
		if err != nil && !errors.Is(err, client.NotFound) {
			return err
		}
		if err == nil {
			out.Receipts = append(out.Receipts, receipt)
		}
	}
	slices.SortFunc(out.Receipts, func(a, b *client.Receipt) int { return a.RequestedAt.Compare(b.RequestedAt) })
	a.json = true // an export has no other form
	return a.print(out, nil)
}

func (a *app) closeCase(ctx context.Context, c *client.Client, of *client.Case) error {
	if err := c.CloseCase(ctx, of); err != nil {
		return err
	}
	closed, err := c.Case(ctx, of.Reference)
	if err == nil {
		err = a.print(caseAsJSON(closed), caseAsJSON(closed).describe)
	}
	a.shown(err)
	return nil
}

// noteInCase adds a backup to the named case, if one is named, and returns that case's paths.
func noteInCase(ctx context.Context, c *client.Client, reference string, id client.BackupID) ([]string, error) {
	if reference == "" {
		return nil, nil
	}
	found, err := c.Case(ctx, reference)
	if err != nil {
		return nil, vault.Rekind(notFoundAsFailed(err), err)
	}
	if !found.Closed.IsZero() {
		return nil, vault.Errorf(vault.Failed, "case %q is closed", reference)
	}
	return found.Paths, c.AddToCase(ctx, reference, id)
}

// notFoundAsFailed keeps a missing case from reading as an erased backup.
func notFoundAsFailed(err error) vault.Kind {
	if kind := vault.KindOf(err); kind != vault.NotFound {
		return kind
	}
	return vault.Failed
}
