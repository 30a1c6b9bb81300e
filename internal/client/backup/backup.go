// Package backup is the client's side of an upload: it reads a source, sends
// what the cluster lacks, and commits the tree.
//
// Nothing is committed that was not read whole, unless the result says so (R17).
// Only the commit itself can end with an unknown outcome.
//
// One goroutine walks the source beside the parent's tree and fills batches. Each
// batch is read, cut and hashed by a goroutine of its own. A packer gathers the chunks
// that the parent lacks into full queries and puts, and one more goroutine adds the batches
// to the tree in order. The chunks that fill no put go last, with the tree's nodes that point
// to them. A source that fits in one batch uses the caller's goroutine for all.
// A backup with few changes sends them all at once, and opens no upload: see save.go.
package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/cores"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// maxManifestBytes leaves room under the servers' limit for the root's pointer.
const maxManifestBytes = 60 << 10

// After a backup that has sent more than largeBackupBytes, the next opens its upload at once, and at any node.
const largeBackupBytes = 4 << 20

// Job is one backup to make.
type Job struct {
	// Began is when the caller began to read the bytes, if it did so before Run. A case's closing counts the job from then.
	Began time.Time

	Cluster *remote.Cluster
	Codec   *chunk.Codec
	Cache   cache.Cache

	// Either Tree is set, or Stream, which is called once the upload has begun.
	// A stream must end with an error unless all of it has come.
	Tree       source.Tree
	Stream     func() (io.Reader, error)
	StreamName string
	// Busy holds, in order, the inodes of a snapshot's files that may be of another moment than the rest. They count as torn.
	Busy []uint64
	// CheckStream, if set, is called at the end of the stream, and can still fail it.
	CheckStream func() error
	// CheckInput is the same for a tree or an image.
	CheckInput func() error
	// StreamRead, if set, is shown each part of the stream before that is sent.
	StreamRead func(data []byte, last bool)
	// Image, if set, takes the place of Stream.
	Image *Image
	// Once commits the stream only if the source has no backup of its name.
	Once bool
	// Object is set if the stream is one.
	Object *Object
	// Past is set if the backup was not made here and now. Copy then takes the place of Tree and Stream, if it comes from an archive.
	Past *api.Past
	Copy *Copy
	// Park lets the site that answers keep the backup alone, if the other is away. The Result's listing then says so.
	Park bool

	Source     string
	Keep, Lock *api.Span
	Paths      []string
	Labels     map[string]string
	AllowEmpty bool
	// Reread reads even the files that look unchanged.
	Reread bool
	// BytesPerSecond limits what is sent; 0 means no limit.
	BytesPerSecond int64

	// Progress and Note may be nil. They are called from one goroutine at a time.
	Progress func(logicalBytes uint64)
	Note     func(Note)
	// FileSaved, if set, gets the path of each of the Tree's regular files as it is added.
	FileSaved func(path string)
}

// Result describes a committed backup.
type Result struct {
	Counts
	ID vault.BackupID
	// AlreadySaved says that no backup was added: ID is an earlier one with the same name and bytes.
	AlreadySaved bool
	// Listing is the cluster's answer to the commit.
	Listing *api.Backup
	// Versioned is as in api.CommitReply.
	Versioned *bool
	// NewBytes is the plain size of the chunks that the cluster lacked, the tree's
	// included, and SentBytes the sealed size of all that were sent.
	NewBytes, SentBytes uint64
	// ReadBytes is how much content was read from the source. A reading that only checks another does not count.
	ReadBytes uint64
	// Retries counts the calls that were repeated.
	Retries uint64
}

// Run makes the backup. If it returns an error, no backup was made, unless the
// error is of kind vault.Unknown.
func Run(ctx context.Context, job *Job) (*Result, error) {
	start := &outset{began: cmp.Or(job.Began, time.Now())}
	defer start.dropStandIn()
	result, err := attemptAll(ctx, job, start)
	if err != nil {
		return nil, err
	}
	// A repeated commit gets only the ID of a backup that has been erased since. That may have been while it was parked.
	if job.Park && result.Listing != nil && result.Listing.Source == "" && result.Listing.Created == 0 {
		return nil, vault.Errorf(vault.Unknown, "backup %s has been erased already, and may have been only parked: back up again", result.ID)
	}
	if result.Listing.GetParked() {
		if err := job.Cluster.CheckSite(ctx, result.ID.Home(), result.ID.Cell()); err != nil {
			return nil, fmt.Errorf("no backup was made, so back up again: %w", err)
		}
		return result, nil
	}
	if job.Past != nil { // it is not its source's newest
		return result, nil
	}
	if !result.AlreadySaved || !job.Cluster.SavedSince(job.Source, result.ID.Cell(), result.Listing.GetCreated()) {
		job.Cluster.NoteSaved(job.Source, result.Listing)
	}
	return result, nil
}

// run is one attempt at a job.
type run struct {
	*Job
	tactics
	// interrupt is the caller's context.
	interrupt context.Context
	// ctx ends with the first failure as its cause.
	ctx  context.Context
	fail context.CancelCauseFunc

	cutter     *chunk.Cutter
	splits     bool // some files may hold split chunks
	blockBytes int
	begun      *api.BeginReply
	hello      *upload // nil unless the attempt is small
	save       save
	parent     *parent
	sender     sender
	last       lastPut
	steady     *steadyReader
	telling    sync.Mutex // held during Progress and Note
	told       uint64     // to Progress
	began      time.Time
	sizes      sizes
	readBytes  atomic.Uint64
	attributes atomic.Int64 // see holdAttributes

	opening    pace.Lock // guards this group
	upload     *upload   // nil until a small attempt needs one
	concluding bool

	// These belong to whichever goroutine adds batches to the tree.
	treeStore   treeStore
	builder     *tree.Builder
	content     *tree.ContentWriter
	deferred    deferred
	counts      Counts
	firstLoss   Note
	unread      unreadList
	mountsOf    []byte // as in a Coverage
	saveRefused bool
	deserted    [][]byte                 // as in a CommitRequest
	review      *source.Review           // of a walk of the disk
	links       map[[2]uint64]linkedFile // by device and inode
	// changedLinks holds the latest change times of those that have changed lately. See outdated.
	changedLinks map[[2]uint64]int64
}

// attempt returns a result, even with an error, if it got as far as reading.
func (r *run) attempt(ctx context.Context) (result *Result, err error) {
	manifest := r.newManifest()
	manifest.Labels = r.Labels
	if size := manifest.SizeVT(); size > maxManifestBytes {
		return nil, vault.Errorf(vault.Invalid, "the paths and labels take %d bytes; the limit is %d", size, maxManifestBytes)
	}
	r.interrupt, r.began = ctx, time.Now()
	r.ctx, r.fail = context.WithCancelCause(ctx)
	defer func() { r.fail(nil) }()
	defer func() { r.steady.end() }() // after the upload has ended, which need not wait for it
	average := int(r.Cluster.Map().GetSettings().GetChunkSize())
	if r.cutter, err = r.Codec.NewCutter(average); err != nil {
		return nil, err
	}
	r.splits = r.cutter.Splits() && !r.independent() && r.Cluster.Map().Level() >= vault.SplitLevel
	r.blockBytes = blockSize(average, r.BytesPerSecond)

	if err := r.open(ctx); err != nil {
		return nil, err
	}
	defer func() {
		if u := r.setConcluding(true); u != nil {
			u.end()
		}
		r.release(r.save.buffer)
	}()
	r.startReview()
	if r.parent = newParent(r, r.begun); r.review != nil {
		r.expectMounts()
	}
	if !r.small || !r.parent.isSmall() {
		cores.Need()
	}
	r.unread.parentRoot = r.begun.ParentManifest.GetRoot()
	r.sender.init(r)
	r.treeStore.run, r.last.run = r, r
	r.builder, r.content = tree.NewBuilder(&r.treeStore), tree.NewContentWriter(&r.treeStore)

	root, err := r.send(manifest)
	if err != nil {
		return r.result(nil), r.giveUp(err)
	}
	reply, err := r.finish(manifest, root)
	r.check(err) // a call that was given up may still read its buffer
	result = r.result(reply)
	if saved, none := vault.ID16[vault.BackupID](reply.GetBackup().GetId()); none == nil && r.Once && saved != result.ID {
		result.ID, result.AlreadySaved = saved, true
		r.upload.abort(ctx)
	}
	if reply != nil {
		r.noteChangingName(manifest, reply.Backup)
		result.Versioned = reply.Versioned
	}
	if r.small { // only a Hello tells of the load
		r.Cluster.NoteLoad(r.Source, r.begun.Load, time.Now())
	}
	// A first backup says nothing of the size of the next.
	r.Cluster.NoteSize(r.Source, r.upload != nil && result.SentBytes > largeBackupBytes && len(r.begun.Parent) > 0)
	return result, err
}

func (r *run) result(reply *api.CommitReply) *Result {
	result := &Result{
		Counts: r.counts, Listing: reply.GetBackup(),
		NewBytes: r.sender.newBytes.Load(), SentBytes: r.sender.sentBytes.Load(), ReadBytes: r.readBytes.Load(),
	}
	for _, u := range []*upload{r.hello, r.setConcluding(true)} {
		if u != nil {
			result.ID, result.Retries = u.id, result.Retries+u.retries.Load()
		}
	}
	return result
}

// giveUp ends an attempt that has not come to its commit, and returns its first failure.
func (r *run) giveUp(err error) error {
	r.fail(err)
	_ = r.treeStore.Flush()
	if u := r.setConcluding(true); u != nil {
		u.leave(r.interrupt, context.Cause(r.ctx))
		u.abort(r.interrupt)
	}
	return context.Cause(r.ctx)
}

// finish makes the backup: by a Save if it has no upload, and otherwise, or if that is refused, by a Commit.
func (r *run) finish(manifest *api.Manifest, root []byte) (*api.CommitReply, error) {
	if r.setConcluding(true) == nil && r.ctx.Err() == nil && len(root) <= api.MaxSaveTreeBytes {
		reply, err := r.save.send(manifest, root)
		if vault.KindOf(err) != vault.Stale {
			return reply, err
		}
		r.saveRefused = true
	}
	r.setConcluding(false)
	_, err := r.needUpload()
	if err == nil {
		root, err = r.save.complete(root)
	}
	var rootRef vault.Ref
	if err == nil {
		root, rootRef, err = r.last.finish(root)
	}
	if err != nil {
		return nil, r.giveUp(err)
	}
	return r.commit(manifest, root, rootRef)
}

// send stores all but the tree's root, which it returns.
func (r *run) send(manifest *api.Manifest) (root []byte, err error) {
	p := r.newPipeline(0)
	if r.review != nil {
		r.check(r.review.Walk(r.ctx, r.Tree, p.visit))
	} else if r.Tree != nil {
		r.check(source.Walk(r.ctx, r.Tree, p.visit))
	} else if r.Copy != nil {
		r.check(p.copy())
	} else if r.Image != nil {
		r.check(p.image(manifest))
	} else if r.Object != nil && len(r.Object.Stretches) > 0 {
		r.check(r.join())
	} else {
		r.check(p.stream())
	}
	if err := p.finish(); err != nil {
		return nil, err
	}
	if r.Object != nil {
		if manifest.Object, err = r.Object.Describe(); err != nil {
			return nil, err
		}
	}
	if r.Image != nil {
		r.check(r.Image.failure(r.Image.Unchanged()))
	}
	r.finishReview(manifest)
	r.listUnread(manifest)
	if r.CheckInput != nil {
		if err := r.CheckInput(); err != nil {
			return nil, vault.Errorf(vault.Failed, "no backup was made: %v", err)
		}
	}
	if r.counts.Files == 0 && r.counts.Unreadable > 0 {
		return nil, vault.Errorf(vault.Failed, "no backup was made, as no file could be read: %s: %s", r.firstLoss.Path, r.firstLoss.Reason)
	}
	manifest.ScanEnded = time.Now().UnixNano()
	if root, err = r.builder.Finish(); err != nil {
		return nil, err
	}
	return root, context.Cause(r.ctx)
}

func (r *run) incomplete() bool { return r.counts.Unreadable+r.counts.Torn > 0 }

// commit sends the root too, unless it has a ref or is the parent's.
func (r *run) commit(manifest *api.Manifest, plain []byte, ref vault.Ref) (*api.CommitReply, error) {
	request := &api.CommitRequest{Manifest: manifest, Incomplete: r.incomplete(), AllowEmpty: r.AllowEmpty, Once: r.Once, Deserted: r.deserted}
	root := vault.Pointer{Key: r.Codec.Key(plain), Size: uint32(len(plain))}
	if root.Ref = cmp.Or(ref, r.parent.treeRef(&root.Key)); root.Ref.IsZero() {
		request.SealedRoot = r.Codec.SealRoot(&root.Key, plain)
		r.Cache.Put(root.Key.ID(), request.SealedRoot)
		r.sender.count(len(plain), len(request.SealedRoot))
	}
	manifest.Root = root.Append(nil)
	r.bringPast(request)
	return r.upload.commit(r.interrupt, request)
}

// check fails the run if err is not nil.
func (r *run) check(err error) {
	if err != nil {
		r.fail(err)
	}
}
