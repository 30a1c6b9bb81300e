package client

import (
	"context"
	"io"
	"os/exec"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/backup"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

type (
	// FS is a tree of files that are not on this machine's disks. See FromFS.
	FS = source.FS
	// FileInfo describes one name in a folder of an FS.
	FileInfo = source.FileInfo
	// Filter says what to leave out of Paths.
	Filter = source.Filter
	// Note is about an entry that is not in a backup as it is in the source.
	Note = backup.Note
	// NoteKind says what became of the entry.
	NoteKind = backup.NoteKind
	// Counts says what a backup found.
	Counts = backup.Counts
)

// The kinds of Note. The first two make a backup incomplete.
const (
	NoteUnreadable = backup.Unreadable // left out; of a folder, its contents are
	NoteTorn       = backup.Torn       // kept changing; its last reading is saved
	NoteVanished   = backup.Vanished   // deleted after its folder was listed
	NoteSkipped    = backup.Skipped    // not for a backup, such as a socket
	NoteWarning    = backup.Warning    // a pattern to exclude that seems mistyped
)

// Input is what to back up. Paths, Snapshot, SnapshotAs, Image, Stream, Command and FromFS make one.
type Input struct {
	paths   []string
	files   FS
	name    string
	stream  io.Reader
	command *exec.Cmd
	check   func() error
	image   *backup.Image

	// With either of these, paths has the one live path.
	snapshot     *string
	takeSnapshot bool
	isHistory    bool // the snapshot is another tool's, of an earlier date
}

// Paths is files and folders on this machine. One folder becomes the backup's
// root. Otherwise the root is the deepest folder that holds them all. The cluster's
// configs, tokens and secrets are skipped, unless they are among the paths themselves,
// and so are its nodes' data folders.
func Paths(paths ...string) Input { return Input{paths: paths} }

// Stream is one file with the given name. An error from r fails the backup.
// So does a write to r meanwhile, if that is an *os.File of a regular file or a block device.
//
// Backup never returns while it is reading r, so r can be rewound for another try. A backup that fails or is cancelled
// interrupts a Read that is under way if it can: it closes an *io.PipeReader, and it sets and then clears the read
// deadline of a connection or a file. Any other Read is waited for, as io.Copy would.
func Stream(name string, r io.Reader) Input { return Input{name: name, stream: r} }

// Command is one file with the given name, which holds a command's standard
// output. The backup starts the command, and fails unless it exits with status 0.
// It also fails if the command's Stdin is a regular file or a block device, and is written meanwhile.
func Command(name string, command *exec.Cmd) Input { return Input{name: name, command: command} }

// Checked has the backup call check at the end of the data. An error from it fails the backup.
func (in Input) Checked(check func() error) Input {
	in.check = check
	return in
}

// FromFS is the files of an FS.
func FromFS(files FS) Input { return Input{files: files} }

// ReadExcludeFile returns the patterns in a text file, for Filter.Exclude.
func ReadExcludeFile(path string) (_ []string, failure error) {
	defer giveKind(&failure)
	return source.ReadPatternFile(path)
}

// BackupOptions adjust a backup. Only Source is needed.
type BackupOptions struct {
	// Source names the machine or data set. Its last backup of the same paths and filters is what the new one is compared with.
	Source string
	// Job names the backup's job, and is stored as the label "job". Streams and images of different jobs are never
	// compared, and never expire each other. For paths it is only a name to choose by.
	Job string
	// Keep is how long until the backup expires. Lock is how long nobody can erase it.
	Keep, Lock Span
	Labels     map[string]string
	Filter
	// AllowEmpty commits even if the input is empty and the last backup's was not,
	// and accepts for good that mounts which earlier backups had files from are gone.
	AllowEmpty bool
	// Once saves a stream's name once in its source. If a backup has that name and the same bytes, none is added:
	// that one gets the Keep and Lock, where it has less, and is the result. Other bytes fail as Locked.
	Once bool
	// Park keeps the backup at the site that answers, if the other is away. Backup then returns its result with an error
	// of kind OneSite. The backup is not saved until both sites are back, and is then committed under the same ID.
	Park bool
	// Taken dates a backup that comes from another tool's history. It needs an approval, and the admin or the compliance role.
	// Keep and Lock still count from the commit.
	Taken time.Time
	// Reread reads even the files whose size, times and inode have not changed.
	Reread bool
	// IgnoreInode is for file systems whose inode numbers change with each mount.
	IgnoreInode bool
	// TrustShareTimes takes a file on a network share or FUSE as unchanged if its size, times and inode are.
	// It gains reading a thirtieth of those files, and not all. It is off, since a file server can show the same
	// times for other bytes. Turn it on when a share is too large to read each night.
	// See journal/bugs/N13-unproved-files-were-not-read.md.
	TrustShareTimes bool
	// TrustRestarts takes a file on a local disk as unchanged across a restart if its size, times and inode are.
	// It gains reading a thirtieth of the files each time, and not all after a restart. It is off, since a crash can keep
	// a write and lose its times, and a write to an unmounted disk sets none. Turn it on where reading everything after
	// a restart takes too long. See journal/trusting-restarts.md.
	TrustRestarts bool
	// TrustSyncs takes files that are written while a Snapshot of btrfs is taken as they would be after a power cut, and not as torn.
	// It gains a complete backup of a running database. It is off, since files that are written without a sync may then disagree.
	// Turn it on where each busy file's program survives a power cut. See journal/bugs/F333-busy-files-in-a-btrfs-snapshot.md.
	TrustSyncs bool
	// TrustBitmap lets a ChangedImage use a bitmap whose name lacks the last backup's ID.
	// It gains reading only the dirty ranges. It is off, since a clone in the disk's place would get the other disk's bytes.
	// Turn it on if bitmaps cannot be named after backups, and disks are never exchanged. See journal/bugs/N37-bitmap-of-a-clone.md.
	TrustBitmap bool
	// BytesPerSecond limits what is sent; 0 means no limit.
	BytesPerSecond int64

	// Progress and Note, if set, are called from one goroutine at a time. A note
	// about Paths has the entry's absolute path on this machine.
	Progress func(logicalBytes uint64)
	Note     func(Note)
	// FileSaved, if set, gets the path of each regular file that goes into the backup, as a Note would have it.
	// It may get one twice, and while Progress or Note runs.
	FileSaved func(path string)
}

// BackupResult describes a committed backup.
type BackupResult struct {
	ID BackupID
	// AlreadySaved says that Once has found the same bytes under that name, in the backup with this ID.
	AlreadySaved bool
	// Parked says that only one site has it. It has no lock and no retention yet.
	Parked bool
	Counts
	// NewBytes is the plain size of the chunks that had to be sent, and SentBytes
	// their size once compressed and encrypted.
	NewBytes, SentBytes uint64
	// ReadBytes is how much content was read from the source. Holes and unchanged files are not.
	ReadBytes uint64
	// Retries counts the calls that had to be repeated.
	Retries uint64
	// These are by the servers' clocks, and zero for none.
	KeepUntil, LockedUntil time.Time
	// ShrunkFrom, Unusual and Doubtful are as in a Listing.
	ShrunkFrom        uint64
	Unusual, Doubtful bool
}

// Backup makes a backup, and returns once it is durable at both sites.
//
// If files were unreadable or torn, the backup is committed all the same: Backup
// returns its result and an error of kind Incomplete. After an error of kind
// Unknown it may have been committed. After any other, it was not.
func (c *Client) Backup(ctx context.Context, input Input, options BackupOptions) (_ *BackupResult, failure error) {
	defer giveKind(&failure)
	if err := options.check(input); err != nil {
		return nil, err
	}
	job := &backup.Job{
		Cluster: c.cluster, Codec: c.codec, Cache: c.cache,
		Source: options.Source, Keep: options.Keep.API(), Lock: options.Lock.API(), Labels: options.labels(),
		AllowEmpty: options.AllowEmpty, Reread: options.Reread, BytesPerSecond: options.BytesPerSecond,
		Once: options.Once, Park: options.Park, Progress: options.Progress, Note: options.Note, FileSaved: options.FileSaved,
	}
	if !options.Taken.IsZero() {
		if err := c.date(ctx, job, options.Taken); err != nil {
			return nil, err
		}
		input.isHistory = input.snapshot != nil
	}
	input, removeSnapshot, err := input.taken(job, options.TrustSyncs)
	if err != nil {
		return nil, err
	}
	defer removeSnapshot()
	ctx, release := c.untilClosed(ctx)
	defer release()
	ctx = withPulse(ctx, job)
	done, err := input.open(ctx, job, &options, config.SecretFiles{Of: c.config})
	if err != nil {
		return nil, err
	}
	defer done()
	made, err := c.run(ctx, job)
	if vault.KindOf(err) == vault.Stale {
		err = vault.Rekind(Unavailable, err) // a later backup will succeed
	}
	if err != nil {
		return nil, err
	}
	result := &BackupResult{ID: made.ID, Counts: made.Counts, NewBytes: made.NewBytes, SentBytes: made.SentBytes, Retries: made.Retries}
	result.KeepUntil, result.LockedUntil = dateOf(made.Listing.GetKeepUntil()), dateOf(made.Listing.GetLockedUntil())
	result.Unusual, result.Doubtful = made.Listing.GetChurn().GetUnusual(), made.Listing.GetDoubtful()
	result.ShrunkFrom, result.ReadBytes = c.shrunkFrom(ctx, made.Listing), made.ReadBytes
	if made.Listing.GetParked() {
		result.Parked = true
		return result, c.errParked(result)
	}
	result.AlreadySaved = made.AlreadySaved
	if missed := made.Unreadable + made.Torn; missed > 0 {
		return result, vault.Errorf(vault.Incomplete, "backup %s is committed but incomplete: %d of its paths could not be read whole", result.ID, missed)
	}
	return result, nil
}

// withPulse has a job's Progress repeat its last count while the input is being checked.
func withPulse(ctx context.Context, job *backup.Job) context.Context {
	progress, note := job.Progress, job.Note
	if progress == nil {
		return ctx
	}
	var telling sync.Mutex
	var told uint64
	job.Progress = func(done uint64) {
		telling.Lock()
		defer telling.Unlock()
		told = done
		progress(told)
	}
	if note != nil {
		job.Note = func(n Note) {
			telling.Lock()
			defer telling.Unlock()
			note(n)
		}
	}
	return source.WithPulse(ctx, func() {
		telling.Lock()
		defer telling.Unlock()
		progress(told)
	})
}

func (o *BackupOptions) check(input Input) error {
	for name, value := range o.Labels {
		if name == "" || !utf8.ValidString(name) || !utf8.ValidString(value) {
			return vault.Errorf(vault.Invalid, "the label %q must have a name, and be UTF-8", name+"="+value)
		}
	}
	if err := o.checkJob(); err != nil {
		return err
	}
	switch streamed := input.stream != nil || input.command != nil; {
	case o.Source == "":
		return vault.Errorf(vault.Invalid, "a backup needs the name of its source")
	case o.Park && !o.Taken.IsZero():
		return vault.Errorf(vault.Invalid, "a dated backup cannot be parked")
	case o.BytesPerSecond < 0:
		return vault.Errorf(vault.Invalid, "the rate limit is negative")
	case o.Once && !streamed:
		return vault.Errorf(vault.Invalid, "only a stream can be saved once")
	case (streamed || input.image != nil) && !tree.ValidName(input.name):
		return vault.Errorf(vault.Invalid, "%q is not a file's name: give one without a folder", input.name)
	case (streamed || input.files != nil || input.image != nil) && (len(o.Exclude) > 0 || o.OneFileSystem || o.ExcludeCaches):
		return vault.Errorf(vault.Invalid, "files can be excluded only from a backup of paths")
	}
	return nil
}

// open points the job at the input. Call done afterwards.
func (in Input) open(ctx context.Context, job *backup.Job, options *BackupOptions, secrets source.Secrets) (done func(), err error) {
	if in.stream == nil && in.command == nil {
		job.CheckInput = in.check
	}
	switch {
	case in.image != nil:
		job.StreamName, job.Paths, job.Image = in.name, []string{in.name}, new(*in.image)
		job.Image.TrustBitmap = options.TrustBitmap
		return func() {}, nil
	case in.files != nil:
		job.Tree = source.Virtual(in.files)
		return func() {}, nil
	case in.stream != nil:
		in.openStream(ctx, job)
		return func() {}, nil
	case in.command != nil:
		return in.openCommand(ctx, job), nil
	}
	disk, err := in.openDisk(options.Filter)
	if err != nil {
		return nil, err
	}
	disk.Secrets, disk.IgnoreInode, disk.TrustShareTimes = secrets, options.IgnoreInode, options.TrustShareTimes
	disk.TrustRestarts = options.TrustRestarts
	job.Tree, job.Paths = disk, disk.Named()
	return disk.Close, nil
}

// Preview lists what a backup of the paths would hold, without reading a file or
// calling a cluster. visit gets each entry with its path in the backup; it and note may be nil.
func Preview(ctx context.Context, paths []string, filter Filter, visit func(*Entry) error, note func(Note)) (counts Counts, err error) {
	defer giveKind(&err)
	return Paths(paths...).Preview(ctx, filter, visit, note)
}

// Preview is the function of that name for Paths or SnapshotAs. For a Snapshot it lists the live path.
func (in Input) Preview(ctx context.Context, filter Filter, visit func(*Entry) error, note func(Note)) (counts Counts, err error) {
	defer giveKind(&err)
	disk, err := in.openDisk(filter)
	if err != nil {
		return counts, err
	}
	defer disk.Close()
	err = source.Walk(ctx, disk, func(n *source.Node) error {
		if about := counts.Count(disk, n); about.Kind != 0 && note != nil {
			note(about)
		}
		if n.Kind == 0 || visit == nil {
			return nil
		}
		return visit(&n.Entry)
	})
	if err == nil && note != nil {
		disk.Slips(func(pattern, advice string) { note(Note{Kind: NoteWarning, Path: pattern, Reason: advice}) })
	}
	return counts, err
}
