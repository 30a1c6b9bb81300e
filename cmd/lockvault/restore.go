package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

func (a *app) restoreCommand() *cobra.Command {
	var options client.RestoreOptions
	var asTar bool
	command := &cobra.Command{
		Use:   "restore ID DEST",
		Short: "Make a folder a copy of a backup",
		Long: `Makes DEST a copy of a backup. Files appear only once all are fetched and verified.
If it is interrupted, the same command resumes. ID may be a unique prefix, or
"latest" with --source. If DEST is a block device or an NBD address, the backup's
one file is written straight to it.`,
		Example: `  lockvault restore 3fa9 /srv/restored
  lockvault restore latest /home/ana --source laptop-ana --path Documents/thesis.tex --overwrite
  lockvault restore 3fa9 /var/lib/records --site west --critical
  lockvault restore latest /srv/share --source files-1 --at '2027-01-04 18:00' --delete --dry-run
  lockvault restore 3fa9 --tar | ssh spare "tar -xpf - --acls --xattrs --xattrs-include='*' -C /srv"`,
		Args: func(command *cobra.Command, args []string) error {
			if err := checkChoiceOfFiles(options); err != nil {
				return err
			}
			if !asTar {
				return cobra.ExactArgs(2)(command, args)
			}
			if len(args) != 1 && (len(args) != 2 || args[1] != "-") || a.json || options.Overwrite || options.Delete || options.DryRun || options.NumericOwners {
				return errors.New("--tar writes to standard output, and takes an ID but no DEST, --json, --overwrite, --delete, --dry-run or --numeric-owner")
			}
			return nil
		},
	}
	source := sourceFlag(command)
	a.readFlags(command, &options.ReadOptions)
	flags := command.Flags()
	restoreFlags(command, &options)
	withoutCasesFlag(command, &options.WithoutCases)
	// Gains a folder exactly as it was backed up (not measured). Off, since it deletes all that is newer. Turn it on when rolling back, after
	// a dry run. See journal/outage-day.md.
	flags.BoolVar(&options.Delete, "delete", false, "overwrite, and then delete what did not exist when the backup was made")
	// Gains a list of what a restore would change (not measured). Off, since it restores nothing. Turn it on when a restore is about to
	// overwrite or delete. See journal/outage-day.md.
	flags.BoolVar(&options.DryRun, "dry-run", false, "list what would change, and change nothing")
	yes := yesFlag(command)
	// Gains a restore that needs no folder (not measured). Off, since what it has written cannot be taken back at an erasure. Turn it on when
	// another program takes the files. See journal/bugs/X2-frozen-restore.md.
	flags.BoolVar(&asTar, "tar", false, "write a tar archive to standard output instead")
	restoreTo := func(ctx context.Context, c *client.Client, id client.BackupID, dest string) error {
		switch {
		case dest == "":
			return vault.Errorf(vault.Invalid, "DEST is empty: name a folder")
		case client.IsDisk(dest) && (options.WithoutCases || len(options.Exclude) > 0):
			return vault.Errorf(vault.Invalid, "nothing can be left out of an image that is written to a disk")
		case client.IsDisk(dest):
			return a.restoreImage(ctx, c, id, dest, options)
		case options.DryRun:
			return a.previewRestore(ctx, c, id, dest, options)
		}
		options.Confirm = func() error {
			if *yes {
				return nil
			}
			return a.confirm(ctx, fmt.Sprintf("Backup %s has no full record of what it excluded or could not read. Delete all that it lacks from %s", id, human.Name(dest)))
		}
		return a.restore(ctx, c, id, dest, options)
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		source.paths = options.Paths
		if !asTar && (options.Overwrite || options.Delete) {
			source.Overwrites, source.OverwritesPaths = args[1], options.Paths
			options.AnyFolder = *yes
		}
		defer limitMemory()()
		ctx, chosen, opened := command.Context(), false, false
		options.Opened = func(l *client.Listing) { opened = true; a.noteIncomplete(l) }
		err := a.readChosen(ctx, args[0], *source, func(c *client.Client, id client.BackupID) (_ bool, err error) {
			if chosen = true; asTar {
				err = a.restoreTar(ctx, c, id, options.ReadOptions)
				return opened, err
			}
			err = restoreTo(ctx, c, id, args[1])
			if earlier, found := a.resume(ctx, args[0], *source, id, args[1], err); found {
				err = restoreTo(ctx, c, earlier, args[1])
			}
			return opened, err
		})
		if !chosen && errors.Is(err, client.NotFound) && !asTar && !options.DryRun && !client.IsDisk(args[1]) {
			// "latest" may have named a backup that was half restored here, and then erased.
			return cmp.Or(a.client.DiscardErased(ctx, args[1]), err)
		}
		return err
	}
	return command
}

// restoreFlags are those that a restore from an archive has too.
func restoreFlags(command *cobra.Command, options *client.RestoreOptions) {
	flags := command.Flags()
	flags.StringArrayVar(&options.Paths, "path", nil, "restore only this file or folder, a literal `PATH` in the backup or on its source; may be repeated")
	// Gains a restore in place, which writes only what differs (an equal tree of 15,036 files takes 0.7 s of CPU: journal/figures-before-0.8.0.md). Off,
	// since it replaces the user's files. Turn it on when the backup's versions are wanted in their place. See journal/outage-day.md.
	flags.BoolVar(&options.Overwrite, "overwrite", false, "replace what is in the way in a DEST that is not empty")
	flags.StringArrayVar(&options.Exclude, "exclude", nil, "leave out what matches `PATTERN`, as the flag of backup does; may be repeated")
	// Gains owners that do not depend on this machine's names (not measured). Off, since another machine numbers its users differently. Turn
	// it on when the files go back to a system with the saved numbers. See journal/outage-day.md.
	flags.BoolVar(&options.NumericOwners, "numeric-owner", false, "set owners and groups by their saved numbers, not by name")
}

func withoutCasesFlag(command *cobra.Command, without *bool) {
	// Gains a recovery that undoes no erasure. Off, since a restore gives every byte unless it is told otherwise, and a court may want
	// those files. Turn it on whenever the files go back into use. See journal/archives.md.
	command.Flags().BoolVar(without, "without-cases", false, "leave out the files of open and retained erasure cases")
}

// checkChoiceOfFiles refuses what is most likely an unset variable.
func checkChoiceOfFiles(options client.RestoreOptions) error {
	if slices.Contains(options.Paths, "") {
		return errors.New(`--path is empty: leave it out to restore everything`)
	}
	if slices.Contains(options.Exclude, "") {
		return errors.New(`--exclude is empty: leave it out to restore everything`)
	}
	return nil
}

func (a *app) noteLeftOut(files uint64, cases []string) {
	if len(cases) > 0 {
		a.note("leaving out %s, which these erasure requests cover: %s", human.Count(files, "file"), strings.Join(shownPaths(cases), ", "))
	} else {
		a.note("leaving out 0 files: no erasure request covers any")
	}
}

func (a *app) noteUnmatched(pattern string) {
	a.note("--exclude %s matched nothing", human.Name(pattern))
}

func (a *app) readFlags(command *cobra.Command, options *client.ReadOptions) {
	// Gains a restore that goes first (in a storm of 200, ten such took 0.26 s and all 1.68 s: journal/figures-before-0.8.0.md). Off, since it holds up all
	// other restores. Turn it on when a few machines must be back before the rest. See journal/restore-storm.md.
	command.Flags().BoolVar(&options.Critical, "critical", false, "go ahead of other restores, if the credential has the restore role or is for recovery")
	options.Opened, options.LeftOut, options.Unmatched = a.noteIncomplete, a.noteLeftOut, a.noteUnmatched
	command.PreRun = func(*cobra.Command, []string) {
		if !options.Critical {
			return
		}
		cfg, err := a.config()
		if err != nil { // the command reports it
			return
		}
		if self, err := cfg.Identity(); err == nil && !self.MayBeCritical() {
			a.note("--critical needs the restore role, so this restore takes its turn with the others")
		}
	}
	command.Flags().Var((*human.Size)(&options.BytesPerSecond), "limit-rate", "fetch at most this much a second")
}

func (a *app) noteIncomplete(l *client.Listing) {
	if l.Suspect {
		a.note("backup %s is suspect: its dirty bitmap was later found to miss writes, so it may hold older bytes in places", l.ID)
	}
	if l.MayBeSuspect {
		a.note("backup %s was made by a dirty bitmap, and cell 0 did not say whether that has missed writes", l.ID)
	}
	if l.Doubtful {
		a.note("backup %s is doubtful: it raised no alarm, but may not be sound", l.ID)
	}
	if l.Incomplete {
		a.note("backup %s is incomplete: when it was made, some files could not be read or kept changing", l.ID)
	}
}

func (a *app) restore(ctx context.Context, c *client.Client, id client.BackupID, dest string, options client.RestoreOptions) error {
	return a.showRestore(dest, options, func(options client.RestoreOptions) (client.BackupID, client.Restored, []string, error) {
		cases := a.noteCases(ctx, c, id, &options.ReadOptions, options.Paths...)
		result, err := c.Restore(ctx, id, dest, options)
		return id, result, cases, err
	})
}

// showRestore runs a restore, which also returns the open cases that it bears on, and says what came of it.
func (a *app) showRestore(dest string, options client.RestoreOptions, run func(client.RestoreOptions) (client.BackupID, client.Restored, []string, error)) error {
	incomplete, leftOut := false, uint64(0)
	var unmatched []string
	options.Unmatched = func(pattern string) { unmatched = append(unmatched, pattern) }
	options.LeftOut = func(files uint64, cases []string) { leftOut = files; a.noteLeftOut(files, cases) }
	noteOpened := options.Opened
	if noteOpened == nil {
		noteOpened = a.noteIncomplete
	}
	options.Opened = func(l *client.Listing) { incomplete = l.Incomplete; noteOpened(l) }
	// The bar starts late, since it would draw over a question.
	bar := sync.OnceValue(func() *human.Progress { return human.NewProgress(a.stderr, "Restoring") })
	options.Progress = func(done, total uint64) { bar().Set(done, total) }
	options.Missed = func(path string, why error) {
		human.Printf(bar(), "lockvault: not restored: %s: %s\n", showPath(path), human.Line(why.Error()))
	}
	var spared client.Shortfall
	options.Changed = func(action client.Action, path string) {
		if action == client.Spared {
			spared = client.Shortfall{Count: spared.Count + 1, Path: path}
		}
	}
	id, result, cases, err := run(options)
	if bar().Stop(); err != nil && result.Missed == 0 {
		return err
	}
	for _, pattern := range unmatched {
		a.noteUnmatched(pattern)
	}
	if of := result.Renumbered; of.Count > 0 {
		a.note("%s got owners by name, such as %s: %v. --numeric-owner keeps the numbers", human.Count(of.Count, "path"), showPath(of.Path), of.Why)
	}
	if of := result.Strangers; of.Count > 0 {
		a.note("%s went to you in place of an account that is unknown here, such as %s: %v", human.Count(of.Count, "path"), showPath(of.Path), of.Why)
	}
	if spared.Count > 0 {
		a.note("--delete spared %s that the backup does not speak for, such as %s. --dry-run lists them", human.Count(spared.Count, "path"), showPath(spared.Path))
	}
	a.noteShortfall("the owner", result.Owners)
	a.noteShortfall("some attributes", result.Attributes)
	if result.Torn > 0 {
		a.note("%s kept changing during the backup, and may be inconsistent", human.Count(result.Torn, "file"))
	}
	if err != nil {
		return err
	}
	return a.print(map[string]any{
		"id": id, "files": result.Files, "logical_bytes": result.Bytes, "reused_bytes": result.ReusedBytes,
		"owners_not_set": result.Owners.Count, "attributes_not_set": result.Attributes.Count, "torn_files": result.Torn,
		"incomplete": incomplete, "deleted": result.Deleted, "spared": spared.Count,
		"owners_renumbered": result.Renumbered.Count, "owners_unknown": result.Strangers.Count, "open_cases": cases, "left_out_for_cases": leftOut,
	}, func(w io.Writer) {
		human.Printf(w, "Restored %s, %s, to %s\n", human.Count(result.Files, "file"), human.Bytes(result.Bytes), human.Name(dest))
		if result.ReusedBytes > 0 || options.Delete {
			human.Printf(w, "Found %s on the disk already, and deleted %s\n", human.Bytes(result.ReusedBytes), human.Count(result.Deleted, "path"))
		}
	})
}

type actionRow struct {
	Action client.Action `json:"action"`
	Path   string        `json:"path"`
}

func (r actionRow) String() string { return fmt.Sprintf("%-9s %s", r.Action, r.Path) }

func (a *app) previewRestore(ctx context.Context, c *client.Client, id client.BackupID, dest string, options client.RestoreOptions) error {
	out := a.rows()
	var unprinted error
	options.Changed = func(action client.Action, path string) {
		unprinted = cmp.Or(unprinted, out.add(actionRow{action, showPath(path)}))
	}
	options.Missed = func(path string, why error) {
		a.note("would not be restored: %s: %s", showPath(path), human.Line(why.Error()))
	}
	_, err := c.Restore(ctx, id, dest, options)
	if errors.Is(err, client.ErrPathsMissed) { // the list is whole
		return cmp.Or(out.end(unprinted), err)
	}
	return out.end(cmp.Or(err, unprinted))
}

func (a *app) noteShortfall(what string, of client.Shortfall) {
	if of.Count > 0 {
		a.note("could not set %s of %s, such as %s: %v", what, human.Count(of.Count, "path"), showPath(of.Path), of.Why)
	}
}

func (a *app) restoreTar(ctx context.Context, c *client.Client, id client.BackupID, options client.ReadOptions) error {
	if human.IsTerminal(a.stdout) {
		return vault.Errorf(vault.Invalid, "--tar would write an archive to the terminal: redirect it to a file or a pipe")
	}
	a.noteCases(ctx, c, id, &options, options.Paths...)
	bar := human.NewProgress(a.stderr, "Restoring")
	defer bar.Stop()
	return c.WriteTar(ctx, a.stdout, id, options, bar.Set)
}
