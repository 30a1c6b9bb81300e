package backup

import (
	"errors"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// coverageBytes is what a manifest may grow to with its coverage: more than maxManifestBytes, less than the servers' limit.
const coverageBytes = 63 << 10

const (
	whyVanished  = "it was gone when its turn came"
	whyUnsettled = "it never stopped changing, so a file that kept moving may have been missed: to be sure, back up a snapshot"
	whyBusy      = "it was written while the snapshot was taken, and is saved as after a power cut: if its program survives that, give --trust-syncs"
)

// NoteKind says what became of an entry that is not in the backup as it is in the source.
type NoteKind int

// The kinds of note. The first two make a backup incomplete.
const (
	// Unreadable is a file that is left out, a folder whose contents are, or an entry that lacks attributes.
	Unreadable NoteKind = iota + 1
	// Torn is a file that kept changing. Its last reading is saved.
	Torn
	// Vanished was deleted after its folder was listed.
	Vanished
	// Skipped is not for a backup, such as a socket or another file system.
	Skipped
	// Warning leaves a backup complete. Its Path may be a name, or a pattern to exclude, that does not do what it seems meant to.
	Warning
)

func (k NoteKind) String() string {
	return [...]string{"", "unreadable", "torn", "vanished", "skipped", "warning"}[k]
}

// Note is about one entry.
type Note struct {
	Kind   NoteKind
	Path   string
	Reason string
}

// Counts says what a backup found.
type Counts struct {
	// Files counts the entries that are not folders.
	Files, Folders uint64
	// LogicalBytes is the sum of the regular files' sizes.
	LogicalBytes                        uint64
	Unreadable, Torn, Vanished, Skipped uint64
	// Unsettled says that some folder never stopped changing, so a file that kept moving may be missing without being named.
	Unsettled bool
}

// Count adds a node of a tree to the counts, and returns the note that it needs, if its Kind is not 0.
func (c *Counts) Count(in source.Tree, n *source.Node) Note {
	switch {
	case n.Kind == tree.Dir:
		c.Folders++
	case n.Kind != 0:
		c.Files++
		c.LogicalBytes += uint64(n.Size)
	}
	if skip, ok := errors.AsType[source.Skip](n.Err); ok {
		n.Err, n.Skipped = nil, string(skip)
	}
	switch {
	case errors.Is(n.Err, source.ErrVanished):
		c.Vanished++
		return Note{Vanished, in.Locate(n.Path), whyVanished}
	case n.Err != nil:
		c.Unreadable++
		return Note{Unreadable, in.Locate(n.Path), n.Err.Error()}
	case n.Busy:
		c.Torn++
		return Note{Torn, in.Locate(n.Path), whyBusy}
	case n.Torn:
		c.Torn++
		return Note{Torn, in.Locate(n.Path), "it kept changing while it was read"}
	case n.Skipped != "":
		c.Skipped++
		return Note{Skipped, in.Locate(n.Path), n.Skipped}
	case n.XattrErr != nil:
		c.Unreadable++
		return Note{Unreadable, in.Locate(n.Path), "it is saved, but without some of its extended attributes: " + n.XattrErr.Error()}
	}
	return Note{}
}

// record adds a finished node to the tree, if there is anything to save of it.
func (r *run) record(n *source.Node) error {
	if r.Copy != nil {
		return r.recordCopied(n)
	}
	if _, busy := slices.BinarySearch(r.Busy, n.Inode); busy && n.Kind == tree.File {
		n.Busy, n.Torn = true, true
	}
	if r.review != nil {
		r.review.Fit(n)
	}
	saved := *n
	switch {
	case r.review != nil && r.review.AtMount(n):
		// A mounted file is no name of that file in this folder, and its mark must not pass to the real names.
		saved.ChangeTime, saved.Linked, n.Linked = tree.MountPoint, false, false
	case n.Kind == tree.File && n.XattrErr != nil:
		saved.ChangeTime = tree.LacksAttributes
	case n.Kind == tree.File && n.Unstamped:
		saved.ChangeTime = tree.Unproved
	case n.Kind == tree.Dir && (n.XattrErr != nil || n.Err != nil):
		saved.ChangeTime = tree.LacksAttributes
	}
	n.Torn = r.joinLinks(&saved.Entry, n)
	if note := r.counts.Count(r.Tree, n); note.Kind == Vanished && r.review != nil {
		r.review.Vanished(n.Path)
	} else if note.Kind != 0 {
		r.tell(note)
		r.noteUnread(n, note.Kind)
	}
	if r.review != nil {
		r.review.Add(n)
	}
	n.Xattrs = nil // its batch and its page of the walk may last for long
	if n.Kind == 0 {
		return nil
	}
	if n.Content.Level > 0 && r.save.limits.Nodes == 0 {
		if _, err := r.needUpload(); err != nil {
			return err
		}
	}
	if n.Kind == tree.File && r.FileSaved != nil && r.Tree != nil {
		r.FileSaved(r.Tree.Locate(n.Path))
	}
	return r.builder.Add(&saved.Entry)
}

func (r *run) tell(note Note) {
	if note.Kind == Unreadable && r.firstLoss.Kind == 0 {
		r.firstLoss = note
	}
	if r.Note != nil && !r.noted[note] {
		r.telling.Lock()
		r.Note(note)
		r.telling.Unlock()
	}
	if len(r.noted) < maxSteps {
		r.noted[note] = true
	}
}

// startReview comes before newParent.
func (r *run) startReview() {
	if r.Tree != nil {
		r.review = r.Tree.Review()
	}
	if r.review != nil && r.Cluster.Map().Level() < vault.LineLevel {
		r.review.KeepToOlderFormat()
	}
}

// expectMounts tells the review which mounts the job's last backup had.
func (r *run) expectMounts() {
	last := r.parent.ofMounts
	r.review.Expect(last)
	if r.carriesMounts() {
		r.review.CarryOthers()
	}
	if r.AllowEmpty {
		r.review.AcceptMissing()
		return
	}
	r.mountsOf = last.GetMountsOf()
	r.check(r.review.CheckSnapshot(last))
}

// carriesMounts reports whether the next backup may learn of its mounts only from this one, even if it is another job's.
func (r *run) carriesMounts() bool { return r.Cluster.Map().Level() < vault.LineLevel }

// markUncovered finds a mount that is gone though the parent recorded none. Deleting a folder's
// files moves its change time, so one that has long been empty was hidden when the parent saw files there.
func (r *run) markUncovered(n *source.Node) {
	if p := r.parent; p.distrusted && !r.AllowEmpty && n.EmptySince(p.scanStarted) && p.hadContents(n.Path) {
		n.Err = source.ErrMountGone
	}
}

// emptied returns a named folder that has lost all that the parent had in it, if no missing mount accounts for that.
// What the parent had after a lost+found shows only once the walk has come to that.
func (r *run) emptied(n *source.Node) (path string, found bool) {
	switch path, found = n.Path, n.Deserted && n.Err == nil; {
	case n.Formatted && n.Err == nil:
		r.parent.lostAndFound = tree.Join(path, source.LostAndFound)
		found = r.parent.next != nil && r.parent.next.Path != r.parent.lostAndFound
	case path != "" && path == r.parent.lostAndFound:
		path, _ = tree.Split(path)
		found = true
	}
	// A top that has moved sideways, as to another snapshot, has the same paths under it. One that has moved up or down has not.
	found = found && r.parent.isPredecessor && r.parent.hadContents(path) ||
		r.parent.moved != nil && (n.Deserted || n.Formatted) && n.Err == nil && !r.AllowEmpty && r.movedParentHad(path)
	return path, found && !r.mayBeEmpty(path)
}

func (r *run) mayBeEmpty(folder string) bool {
	return r.AllowEmpty || r.review != nil && r.review.LacksMount(folder, r.parent.ofMounts.GetMounts())
}

// noteDeserted leaves it to the gateway to look for an empty named folder in the job's last backup.
// The parent may be another job's.
func (r *run) noteDeserted(n *source.Node) {
	if (n.Deserted || n.Formatted) && n.Err == nil && !r.mayBeEmpty(n.Path) && r.Cluster.Map().Level() >= vault.GuardLevel {
		r.deserted = append(r.deserted, []byte(n.Path))
	}
}

// finishReview counts what the walk has missed, and notes in the manifest all that the backup lacks.
func (r *run) finishReview(manifest *api.Manifest) {
	if last := r.parent.coverage; r.review == nil {
		if carried := last.OfMounts(); r.carriesMounts() && carried != nil && manifest.SizeVT()+carried.SizeVT() <= coverageBytes {
			carried.Partial = true
			manifest.Coverage = carried
		}
		return
	}
	r.review.Slips(func(pattern, advice string) { r.tell(Note{Warning, pattern, advice}) })
	expected := r.review.WithMountsAt(r.parent.ofMounts.GetMounts(), r.parent.top, r.parent.mountPoints())
	named := map[string]bool{}
	missed := func(path string, why error) {
		if !named[path] {
			named[path] = true
			r.counts.Unreadable++
			r.tell(Note{Unreadable, path, why.Error()})
		}
	}
	r.review.Confirm(r.ctx, func(path string, why error) {
		if why == nil {
			r.tell(Note{Vanished, path, whyVanished})
			return
		}
		r.counts.Vanished--
		missed(path, why)
	})
	manifest.Coverage = r.review.Finish(r.ctx, expected, coverageBytes-manifest.SizeVT(), missed)
	if folder, found := r.review.Unsettled(); found {
		r.counts.Unsettled = true
		r.tell(Note{Warning, folder, whyUnsettled})
	}
	if r.Cluster.Map().Level() >= vault.GuardLevel {
		manifest.Coverage.Switches, manifest.Coverage.MountsOf = r.review.Switches(manifest.Coverage), r.mountsOf
	}
}
