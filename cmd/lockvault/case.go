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
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) caseCommand() *cobra.Command {
	command := &cobra.Command{Use: "case", Short: "Answer a request to erase someone's files from every backup"}
	command.AddCommand(a.caseOpenCommand(), a.caseListCommand(), a.caseRedactCommand(), a.caseIncludeCommand(), a.caseRuleOutCommand(),
		a.onCase(a.showCase, "show", "Show which backups hold a case's paths, and which are due"),
		a.onCase(a.exportCase, "export", "Print a case and its receipts, as JSON"),
		a.onCase(a.closeCase, "close", "Close a case once no backup holds its paths, not even one that is running"))
	return command
}

// caseAction is what a command does with a case.
type caseAction func(context.Context, *client.Client, *client.Case) error

// onCase makes a command whose argument is a case's reference.
func (a *app) onCase(run caseAction, name, short string) *cobra.Command {
	return &cobra.Command{
		Use: name + " REFERENCE", Short: short, Example: "  lockvault case " + name + " DSR-881", Args: cobra.ExactArgs(1),
		RunE: a.withCase(run),
	}
}

// withCase looks up the case whose reference is a command's first argument.
func (a *app) withCase(run caseAction) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		c, err := a.connect()
		if err != nil {
			return err
		}
		found, err := c.Case(command.Context(), args[0])
		if err != nil {
			return err
		}
		return run(command.Context(), c, found)
	}
}

type caseJSON struct {
	Reference     string     `json:"reference"`
	State         string     `json:"state"`
	Sources       []string   `json:"sources"`
	OpenedBy      string     `json:"opened_by"`
	Received      time.Time  `json:"received"`
	Deadline      time.Time  `json:"deadline"`
	Closed        *time.Time `json:"closed"`
	RetainedUntil *time.Time `json:"retained_until"`
	NeedsPaths    bool       `json:"needs_paths"`
}

const caseColumns = "%-8s  %-19s  %-19s  %s"

func caseAsJSON(c *client.Case) *caseJSON {
	return &caseJSON{
		c.Reference, c.State(), c.Sources, c.OpenedBy, c.Received, c.Deadline, dateOrNull(c.Closed), dateOrNull(c.RetainedUntil), c.NeedsPaths,
	}
}

func (c *caseJSON) String() string {
	line := fmt.Sprintf(caseColumns, c.State, human.Time(c.Received), human.Time(c.Deadline), human.Name(c.Reference))
	if c.RetainedUntil != nil {
		line += "  (until " + human.Time(*c.RetainedUntil) + ")"
	}
	if c.NeedsPaths {
		line += "  (reopened; needs its paths)"
	}
	return line
}

func (c *caseJSON) describe(w io.Writer) {
	if c.RetainedUntil != nil {
		human.Printf(w, "Case %s is retained until %s: only locked backups hold its paths.\n", human.Name(c.Reference), human.Time(*c.RetainedUntil))
		return
	}
	human.Printf(w, "Case %s is %s. Its deadline is %s.\n", human.Name(c.Reference), c.State, human.Time(c.Deadline))
	if c.NeedsPaths {
		human.Printf(w, "It was reopened when a backup came back. Its closing had dropped its paths: give them again with \"lockvault case include\".\n")
	}
}

func shownPaths(paths []string) []string {
	shown := []string{}
	for _, path := range paths {
		shown = append(shown, human.Name(path))
	}
	return shown
}

func describeOtherNames(w io.Writer, c *client.Case) {
	if len(c.OtherNames) > 0 {
		human.Printf(w, "Other names of the same files, to remove at the source too: %s\n", strings.Join(shownPaths(c.OtherNames), ", "))
	}
	if len(c.NotTheirs) > 0 {
		human.Printf(w, "Do not remove what has been ruled out there: %s\n", strings.Join(shownPaths(c.NotTheirs), ", "))
	}
}

func absentFlag(command *cobra.Command) func() client.Absent {
	// Gains a case on a path that no backup holds (not measured). Off, since a mistyped path would close with nothing erased. Turn it on when
	// the path is right, and is not backed up. See journal/bugs/L5-case-closes-over-a-file.md.
	allowed := command.Flags().Bool("allow-absent", false, "take the paths although no backup holds some of them")
	return func() client.Absent {
		if *allowed {
			return client.AnyMayBeAbsent
		}
		return client.NoneMayBeAbsent
	}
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
	absent := absentFlag(command)
	cobra.CheckErr(command.MarkFlagRequired("path"))
	command.RunE = func(command *cobra.Command, args []string) error {
		c, err := a.connect()
		if err != nil {
			return err
		}
		opened, err := c.OpenCaseAllowing(command.Context(), absent(), args[0], *paths, *sources, *received)
		if err != nil {
			return err
		}
		a.printDone(caseAsJSON(opened), func(w io.Writer) {
			caseAsJSON(opened).describe(w)
			describeOtherNames(w, opened)
		})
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
	for finding, err := range c.SearchCase(ctx, of) {
		if err != nil {
			return nil, err
		}
		all = append(all, finding)
	}
	return all, nil
}

// surelyFound is findings, but finds none, or only lookalikes, only after a review, from which the case may have learnt other names.
func surelyFound(ctx context.Context, c *client.Client, of *client.Case) (*client.Case, []*client.Finding, error) {
	found, err := findings(ctx, c, of)
	if err != nil || len(found) > len(withLookalikes(found)) || !of.Closed.IsZero() || c.ReviewCase(ctx, of.Reference) != nil { // that needs both sites
		return of, found, err
	}
	now, err := c.Case(ctx, of.Reference)
	if err == nil && now.KnowsMoreThan(of) {
		found, err = findings(ctx, c, now)
	}
	return now, found, err
}

func findingStatus(f *client.Finding) string {
	onlyArchived := len(f.Backup.Holds) == len(f.Backup.Archives())
	switch {
	case len(f.Backup.Holds) > 0 && (!onlyArchived || !f.Backup.LockedUntil.After(time.Now())):
		return "held"
	case f.Protected != "":
		return "locked"
	case len(f.Lookalikes) > 0:
		return "lookalike"
	case f.Unreadable != "":
		return "unreadable"
	}
	return "due"
}

func allLocked(found []*client.Finding) bool {
	return !slices.ContainsFunc(found, func(f *client.Finding) bool { return findingStatus(f) != "locked" })
}

// reviewed returns the case with a state that agrees with what a search has just found.
func reviewed(ctx context.Context, c *client.Client, of *client.Case, found []*client.Finding) (*client.Case, error) {
	var until time.Time
	if len(found) > 0 && allLocked(found) {
		until = slices.MinFunc(found, func(a, b *client.Finding) int { return a.Backup.LockedUntil.Compare(b.Backup.LockedUntil) }).Backup.LockedUntil
	}
	if until.Equal(of.RetainedUntil) {
		return of, nil
	}
	if err := c.ReviewCase(ctx, of.Reference); err != nil {
		return nil, err
	}
	return c.Case(ctx, of.Reference)
}

// caseAsOfNow searches for a case's paths, if it has any, and brings its state up to date.
func caseAsOfNow(ctx context.Context, c *client.Client, of *client.Case) (*client.Case, []*client.Finding, error) {
	if of.NeedsPaths {
		return of, nil, nil
	}
	searched, found, err := surelyFound(ctx, c, of)
	if err == nil {
		of, err = reviewed(ctx, c, searched, found)
	}
	if err == nil && of.KnowsMoreThan(searched) {
		found, err = findings(ctx, c, of)
	}
	return of, found, err
}

func (a *app) showCase(ctx context.Context, c *client.Client, of *client.Case) error {
	of, found, err := caseAsOfNow(ctx, c, of)
	if err != nil {
		return err
	}
	type findingJSON struct {
		*listingJSON
		Status     string   `json:"status"`
		Why        string   `json:"why"`
		Lookalikes []string `json:"lookalikes"`
	}
	out := struct {
		*caseJSON
		Paths      []string      `json:"paths"`
		OtherNames []string      `json:"other_names"`
		NotTheirs  []string      `json:"not_theirs"`
		Backups    []findingJSON `json:"backups"`
		Archives   []string      `json:"archives"`
	}{caseAsJSON(of), shownPaths(of.Paths), shownPaths(of.OtherNames), shownPaths(of.NotTheirs), []findingJSON{}, []string{}}
	var rows [][]string
	for _, f := range found {
		if findingStatus(f) == "held" {
			out.Archives = slices.Compact(slices.Sorted(slices.Values(append(out.Archives, f.Backup.Archives()...))))
		}
		why := strings.TrimSpace(f.Protected + " " + f.Unreadable)
		out.Backups = append(out.Backups, findingJSON{listingAsJSON(f.Backup), findingStatus(f), why, shownPaths(f.Lookalikes)})
		rows = append(rows, []string{f.Backup.ID.String(), human.Time(f.Backup.Created), findingStatus(f), human.Time(f.Backup.LockedUntil), f.Backup.Source})
	}
	out.Archives = orEmpty(out.Archives)
	return a.print(out, func(w io.Writer) {
		out.describe(w)
		if !of.Closed.IsZero() || of.NeedsPaths {
			return
		}
		human.Printf(w, "Paths: %s\n", strings.Join(out.Paths, ", "))
		if describeOtherNames(w, of); len(rows) == 0 {
			human.Printf(w, "No backup holds them. Any that are parked are searched once they are committed.\n")
			return
		}
		human.Table(w, []string{"ID", "CREATED", "STATUS", "LOCKED UNTIL", "SOURCE"}, rows)
		for _, name := range out.Archives {
			human.Printf(w, "Archive %s has copies of some. Destroy it, and run \"lockvault archive retire %s\".\n", human.Name(name), human.Name(name))
		}
		if of.RetainedUntil.IsZero() && allLocked(found) {
			human.Printf(w, "Parked backups are not listed here: see \"lockvault list --parked\".\n")
		}
		if undecided := withLookalikes(found); len(undecided) > 0 {
			human.Printf(w, "\nRun \"case include\" or \"case rule-out\" for each of these backups.\n")
			printLookalikes(w, undecided)
		}
	})
}

// exportCase leaves the paths out, so that the export can be kept and handed over.
func (a *app) exportCase(ctx context.Context, c *client.Client, of *client.Case) error {
	out, err := c.ExportCase(ctx, of)
	if err != nil {
		return err
	}
	a.json = true // an export has no other form
	return a.print(out, nil)
}

func (a *app) closeCase(ctx context.Context, c *client.Client, of *client.Case) error {
	told := 0
	if err := c.CloseCaseWaiting(ctx, of, func(running int) {
		if running > 0 && told == 0 {
			told = running
			a.note("waiting for %s that began before now and may hold the paths", human.Count(running, "running backup"))
		}
	}); err != nil {
		return err
	}
	closed, err := c.Case(ctx, of.Reference)
	if err == nil {
		err = a.print(caseAsJSON(closed), caseAsJSON(closed).describe)
	}
	a.shown(err)
	return nil
}

// noteInCase adds a backup to the named case, if one is named, and returns that case or an empty one.
func noteInCase(ctx context.Context, c *client.Client, reference string, id client.BackupID) (*client.Case, error) {
	if reference == "" {
		return new(client.Case), nil
	}
	found, err := c.Case(ctx, reference)
	if err != nil {
		return nil, vault.Rekind(notFoundAsFailed(err), err)
	}
	if !found.Closed.IsZero() {
		return nil, vault.Errorf(vault.Failed, "case %q is closed", reference)
	}
	if err := c.AddToCase(ctx, reference, id); err != nil {
		return nil, err
	}
	return c.Case(ctx, reference) // with the names that the backup has shown
}

// noteCases says which open cases a restore bears on, and returns them, or nil if it could not tell. It never stops the restore.
// That it could not tell is said only once the backup opens, since a restore that fails before then has its own error.
func (a *app) noteCases(ctx context.Context, c *client.Client, id client.BackupID, options *client.ReadOptions, paths ...string) []string {
	if options.WithoutCases {
		return []string{}
	}
	references, err := c.OpenCasesIn(ctx, id, paths...)
	if err != nil {
		if opened := options.Opened; !errors.Is(err, client.NotFound) && !errors.Is(err, client.Denied) {
			options.Opened = func(l *client.Listing) {
				opened(l)
				a.note("could not check backup %s against the open erasure requests: %v", id, err)
			}
		}
		return nil
	}
	a.noteOpenCases("backup "+id.String(), references)
	return append([]string{}, references...)
}

func (a *app) noteOpenCases(from string, references []string) {
	for _, reference := range references {
		a.note("the open erasure request %s covers, or may cover, files in this restore of %s: tell the compliance officer", human.Name(reference), from)
	}
}

// notFoundAsFailed keeps a missing case from reading as an erased backup.
func notFoundAsFailed(err error) vault.Kind {
	if kind := vault.KindOf(err); kind != vault.NotFound {
		return kind
	}
	return vault.Failed
}
