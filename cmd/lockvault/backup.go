package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/cores"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

const (
	// maxNotesInJSON bounds the list in the result. Standard error has them all.
	maxNotesInJSON = 1000
)

type backupFlags struct {
	client.BackupOptions
	stdinName            string
	labels, excludeFiles []string
	dryRun, trustPipe    bool
	snapshot             bool
	as                   string
	taken                human.Moment
	image                imageFlags
	withheld             *withheldPipe // nil unless standard input is kept from the command
}

func (a *app) backupCommand() *cobra.Command {
	f := &backupFlags{}
	command := &cobra.Command{
		Use:   "backup {PATH... | --image DISK --name FILE | --stdin-name FILE [-- COMMAND ARG...]} [--source NAME]",
		Short: "Back up folders, standard input or a command's output",
		Long: `Makes a backup, and exits 0 only once it is durable at both sites. If some files
could not be read whole, it names them, commits the rest and exits 7. A command's
output is committed only if the command exits 0. A pipe cannot tell how its writer
ended, so neither the backup nor its command may read one without --trust-pipe.`,
		Example: `  lockvault backup ~/Documents --source laptop-ana --keep 90d
  lockvault backup /etc /srv --source web1 --one-file-system --exclude '*.tmp' --lock 30d
  lockvault backup /srv --snapshot --source files-1
  lockvault backup --stdin-name records.sql --source records-db -- pg_dump records`,
		Args: f.checkArgs,
		RunE: func(command *cobra.Command, args []string) error {
			for _, file := range slices.Backward(f.excludeFiles) { // the last pattern decides
				patterns, err := client.ReadExcludeFile(file)
				if err != nil {
					return err
				}
				f.Exclude = append(patterns, f.Exclude...)
			}
			if f.dryRun {
				return a.previewBackup(command.Context(), f.pathInput(args), f.Filter)
			}
			return a.backup(command.Context(), f, args)
		},
	}
	flags := command.Flags()
	flags.StringVar(&f.Source, "source", "", "the `NAME` of this machine or data set (default: the credential's own)")
	flags.StringVar(&f.Job, "job", "", "the `NAME` of this backup's job: give each dump or image of a source its own")
	flags.Var(&f.Keep, "keep", "let the backup expire after this long (default: as the source's policy says, or never)")
	flags.Var(&f.Lock, "lock", "let nobody erase the backup for this long")
	flags.StringVar(&f.stdinName, "stdin-name", "", "back up standard input, or the command's output, as this `FILE`")
	// Gains a name that no other bytes can take. Off, since a nightly dump uses its name again. Turn it on when each name
	// is written once, as in a database's archived log. See journal/saving-a-name-once.md.
	flags.BoolVar(&f.Once, "once", false, "save the --stdin-name once: the same bytes again add no backup, and others exit 3")
	// Gains a copy at one site while the other is away. Off, since such a backup is not saved, and a scheduler must know
	// exit 9. Turn it on where one copy is better than none. See journal/parking.md.
	flags.BoolVar(&f.Park, "park", false, "if one site is away, keep the backup at the other and exit 9; it is saved once both are back")
	// Gains a backup of a writer that cannot be run after "--". Off, since a writer that dies leaves a cut-off backup and
	// exit 0. Turn it on when the caller checks the writer itself. See journal/bugs/N2-failed-pipe-is-committed.md.
	flags.BoolVar(&f.trustPipe, "trust-pipe", trustsPipes(),
		"accept a pipe or socket as standard input, though its writer may fail unseen (or set "+trustPipeVariable+"=1)")
	// Gains a backup of one moment, with no torn or moved files. Off, since it needs root, and btrfs or LVM. Turn it on
	// when the source has those. See journal/snapshots.md.
	flags.BoolVar(&f.snapshot, "snapshot", false, "take a snapshot of PATH's file system, save it as PATH, and remove it")
	flags.StringVar(&f.as, "as", "", "save a snapshot that you have taken as if it were this `PATH`")
	flags.Var(&f.taken, "taken", "date a backup that comes from another tool's history; it needs an approval")
	f.image.addTo(command)
	flags.StringArrayVar(&f.labels, "label", nil, "note `NAME=VALUE` with the backup; may be repeated")
	flags.StringArrayVar(&f.Exclude, "exclude", nil, "leave out what matches `PATTERN`; may be repeated")
	flags.StringArrayVar(&f.excludeFiles, "exclude-file", nil, "read such patterns from `FILE`, one a line; may be repeated")
	// Gains smaller backups (not measured). Off, since a stray tag would leave a folder out. Turn it on when the tagged folders can be made
	// again. See journal/bugs/C27-named-path-pulls-in-cache.md.
	flags.BoolVar(&f.ExcludeCaches, "exclude-caches", false, "leave out the contents of folders that have a CACHEDIR.TAG")
	// Gains a backup that stays out of shares and other volumes (not measured). Off, since their files would go unsaved. Turn it on when
	// other backups cover those mounts. See journal/reading-the-source.md.
	flags.BoolVar(&f.OneFileSystem, "one-file-system", false, "do not go into other file systems than those of the PATHs")
	// Gains exit 0 for a source that has emptied or lost a mount (not measured). Off, since that is how an unmounted disk looks. Turn it on
	// when the loss is meant, and then once. See journal/reading-the-source.md.
	flags.BoolVar(&f.AllowEmpty, "allow-empty", false, "accept that the source has turned empty, or that a mount in it is gone")
	// Gains a backup that trusts no file's stamps (not measured). Off, since it reads the whole source. Turn it on when the stamps may have
	// been forged. See journal/bugs/C2-long-write-stays-stale.md.
	flags.BoolVar(&f.Reread, "reread", false, "read every file, even those that look unchanged")
	// Gains fewer files read again (not measured). Off, since a changed inode is one sign of a replaced file. Turn it on when a share
	// renumbers its files at each mount. See journal/bugs/C13-no-change-time.md.
	flags.BoolVar(&f.IgnoreInode, "ignore-inode", false, "do not read a file again only because its inode number has changed")
	// Gains a complete backup of a running database. Off, since files that are written without a sync may then disagree. Turn it on
	// where each busy file's program survives a power cut. See journal/bugs/F333-busy-files-in-a-btrfs-snapshot.md.
	flags.BoolVar(&f.TrustSyncs, "trust-syncs", false, "with --snapshot on btrfs, trust that programs which write meanwhile survive a power cut, as databases do")
	// Gains reading only the dirty ranges. Off, since a clone in the disk's place would get the other disk's bytes. Turn it on
	// for a remote server whose bitmaps cannot be named after backups. See journal/bugs/I3-disk-no-longer-in-use.md.
	flags.BoolVar(&f.TrustBitmap, "trust-bitmap", false, "use the dirty bitmap, though its name lacks the ID that --since gives")
	trustRestartsFlag(command, &f.TrustRestarts)
	// Gains reading a thirtieth of a share's unchanged files, and not all. Off, since a file server can show the
	// same times for other bytes. Turn it on when a share is too large to read each night.
	// See journal/bugs/N13-unproved-files-were-not-read.md.
	flags.BoolVar(&f.TrustShareTimes, "trust-share-times", false,
		"on network shares and FUSE, read only the files that look changed, and a thirtieth of the rest")
	// Gains a listing that needs no cluster (not measured). Off, since it saves nothing. Turn it on when trying out exclusions. It has no
	// journal entry.
	flags.BoolVar(&f.dryRun, "dry-run", false, "only list what would be backed up")
	flags.Var((*human.Size)(&f.BytesPerSecond), "limit-rate", "send at most this much a second")
	return command
}

func (f *backupFlags) checkArgs(command *cobra.Command, args []string) error {
	for _, label := range f.labels {
		name, value, _ := strings.Cut(label, "=")
		if _, twice := f.Labels[name]; twice {
			return fmt.Errorf("the label %q is given twice", name)
		}
		if f.Labels == nil {
			f.Labels = map[string]string{}
		}
		f.Labels[name] = value
	}
	f.Taken = f.taken.First
	streamed, dash := command.Flags().Changed("stdin-name"), command.ArgsLenAtDash()
	isImage, imageErr := f.image.check(command, args)
	switch {
	case f.Source == "" && command.Flags().Changed("source"):
		return errors.New("--source is empty: name this machine or data set")
	case f.Job == "" && command.Flags().Changed("job"):
		return errors.New("--job is empty: name the job")
	case isImage:
		return imageErr
	case !streamed && len(args) == 0:
		return errors.New("give a PATH to back up, or --stdin-name FILE")
	case f.as == "" && command.Flags().Changed("as"):
		return errors.New("--as is empty: name the live path")
	case f.snapshot && f.as != "":
		return errors.New("--snapshot takes a snapshot, and --as saves one of yours: give only one")
	case (f.snapshot || f.as != "") && (streamed || len(args) != 1):
		return errors.New("--snapshot and --as take exactly one PATH")
	case !streamed && f.Once:
		return errors.New("--once needs --stdin-name FILE")
	case streamed && f.stdinName == "":
		return errors.New("--stdin-name is empty: name the file")
	case streamed && len(args) > 0 && dash != 0:
		return errors.New("--stdin-name takes no PATH; a command goes after --")
	case streamed && len(args) == 0 && dash == 0:
		return errors.New("the command after -- is missing")
	case streamed && f.dryRun:
		return errors.New("--dry-run lists PATHs, so it does not go with --stdin-name")
	}
	return nil
}

// backupInput also prepares the process to outlive its terminal.
func (a *app) backupInput(f *backupFlags, args []string) (client.Input, error) {
	a.outliveOutput()
	if f.image.disk != "" {
		return f.image.input(), nil
	}
	if f.stdinName == "" {
		return f.pathInput(args), nil
	}
	return a.streamInput(f, args)
}

func (f *backupFlags) pathInput(args []string) client.Input {
	switch {
	case f.snapshot:
		return client.Snapshot(args[0])
	case f.as != "":
		return client.SnapshotAs(args[0], f.as)
	}
	return client.Paths(args...)
}

type noteJSON struct {
	Kind   string `json:"kind"`
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// backupJSON is the result of a backup. That of a dry run has no ID.
type backupJSON struct {
	ID           *client.BackupID `json:"id"`
	State        string           `json:"state,omitempty"`
	AlreadySaved bool             `json:"already_saved"`
	LogicalBytes uint64           `json:"logical_bytes"`
	NewBytes     uint64           `json:"new_bytes"`
	ReadBytes    uint64           `json:"read_bytes"`
	SentBytes    uint64           `json:"sent_bytes"`
	Files        uint64           `json:"files"`
	Folders      uint64           `json:"folders"`
	Incomplete   bool             `json:"incomplete"`
	Settled      bool             `json:"settled"`
	Shrunk       bool             `json:"shrunk"`
	Unusual      bool             `json:"unusual"`
	Doubtful     bool             `json:"doubtful"`
	Unreadable   uint64           `json:"unreadable"`
	Torn         uint64           `json:"torn"`
	Vanished     uint64           `json:"vanished"`
	Skipped      uint64           `json:"skipped"`
	KeepUntil    *time.Time       `json:"keep_until"`
	LockedUntil  *time.Time       `json:"locked_until"`
	Notes        []noteJSON       `json:"notes"`
}

// noteTo returns a function that prints a note, and keeps it for the result.
func (j *backupJSON) noteTo(w io.Writer) func(client.Note) {
	j.Notes = []noteJSON{}
	return func(n client.Note) {
		human.Printf(w, "lockvault: %s: %s: %s\n", n.Kind, human.Name(n.Path), human.Line(n.Reason))
		if len(j.Notes) < maxNotesInJSON {
			j.Notes = append(j.Notes, noteJSON{n.Kind.String(), human.Name(n.Path), human.Line(n.Reason)})
		}
	}
}

func (j *backupJSON) setCounts(c client.Counts) {
	j.LogicalBytes, j.Files, j.Folders, j.Incomplete = c.LogicalBytes, c.Files, c.Folders, c.Unreadable+c.Torn > 0
	j.Unreadable, j.Torn, j.Vanished, j.Skipped = c.Unreadable, c.Torn, c.Vanished, c.Skipped
	j.Settled = !c.Unsettled
}

func (a *app) backup(ctx context.Context, f *backupFlags, args []string) error {
	defer limitMemory()() // before the heap is large enough for a first collection
	if a.ownsProcess {
		cores.Spare()
	}
	input, err := a.backupInput(f, args)
	if err != nil {
		return err
	}
	c, err := a.connect()
	if err != nil {
		return err
	}
	if f.Source == "" {
		f.Source = c.OwnSource()
	}
	if f.Source == "" {
		return vault.Errorf(vault.Invalid, "give --source NAME: the name of this machine or data set")
	}
	var total atomic.Uint64
	if f.stdinName == "" && f.image.disk == "" && human.IsTerminal(a.stderr) {
		measuring, stop := context.WithCancel(ctx)
		defer stop()
		go func() {
			if counts, err := input.Preview(measuring, f.Filter, nil, nil); err == nil {
				total.Store(counts.LogicalBytes)
			}
		}()
	}
	bar, summary := human.NewProgress(a.stderr, "Backing up"), &backupJSON{}
	notes := a.stderr
	if human.IsTerminal(notes) {
		notes = &lossyWriter{to: bar, patience: outputPatience}
	}
	alive := new(lifeSigns)
	f.Progress, f.Note = func(done uint64) { bar.Set(done, total.Load()); alive.give() }, summary.noteTo(notes)
	result, err := c.Backup(ctx, input, f.BackupOptions)
	if bar.Stop(); result == nil {
		return cmp.Or(f.withheld.refusal(), err) // a command may have failed for want of its input
	}
	summary.setCounts(result.Counts)
	summary.AlreadySaved, summary.State = result.AlreadySaved, stateOf(&client.Listing{Parked: result.Parked})
	summary.ID, summary.NewBytes, summary.SentBytes = &result.ID, result.NewBytes, result.SentBytes
	summary.ReadBytes = result.ReadBytes
	summary.KeepUntil, summary.LockedUntil = dateOrNull(result.KeepUntil), dateOrNull(result.LockedUntil)
	if summary.Shrunk = result.ShrunkFrom > 0; summary.Shrunk {
		a.note("this backup has shrunk to %s, from %s: check that its source is whole", human.Bytes(result.LogicalBytes), human.Bytes(result.ShrunkFrom))
	}
	summary.Unusual, summary.Doubtful = result.Unusual, result.Doubtful
	if result.Doubtful {
		a.note("this backup is doubtful: it raises no alarm, but may not be sound, so check its source")
	}
	if result.Unusual {
		a.note("this backup replaces far more than is usual for its job: see \"lockvault diff last-normal latest --job %s\"", result.ID)
	}
	a.printDone(summary, func(w io.Writer) {
		if result.Parked {
			human.Printf(w, "Backup %s is parked at one site, and not saved yet: %s of %s\n",
				result.ID, human.Count(result.Files, "file"), human.Bytes(result.LogicalBytes))
		} else if result.AlreadySaved {
			human.Printf(w, "Backup %s already has these bytes under that name, at both sites\n", result.ID)
		} else {
			human.Printf(w, "Backup %s is saved at both sites: %s of %s, with %s of new data and metadata\n",
				result.ID, human.Count(result.Files, "file"), human.Bytes(result.LogicalBytes), human.Bytes(result.NewBytes))
		}
		if !result.KeepUntil.IsZero() {
			human.Printf(w, "It is kept until %s\n", human.Time(result.KeepUntil))
		}
		if !result.LockedUntil.IsZero() {
			human.Printf(w, "It is locked until %s\n", human.Time(result.LockedUntil))
		}
	})
	return err
}

func (a *app) previewBackup(ctx context.Context, input client.Input, filter client.Filter) (err error) {
	var counts client.Counts
	summary := &backupJSON{}
	writeErr := human.Buffered(a.stdout, func(w io.Writer) {
		counts, err = input.Preview(ctx, filter, func(e *client.Entry) error {
			if e.Path != "" && !a.json {
				human.Printf(w, "%s\n", human.Name(e.Path))
			}
			return nil
		}, summary.noteTo(a.stderr))
	})
	if err = errors.Join(err, writeErr); err != nil {
		return err
	}
	summary.setCounts(counts)
	return a.print(summary, func(io.Writer) {
		a.note("dry run: would back up %s, %s", human.Count(counts.Files, "file"), human.Bytes(counts.LogicalBytes))
	})
}

func trustRestartsFlag(command *cobra.Command, into *bool) {
	command.Flags().BoolVar(into, "trust-restarts", false, "trust file times across a restart, and read a thirtieth of the unchanged files each time")
}
