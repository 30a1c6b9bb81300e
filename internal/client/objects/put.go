package objects

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/backup"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Put is an object to store.
type Put struct {
	// Object needs its kind, key and condition from the start.
	Object     *api.Object
	Keep, Lock *api.Span

	// The bytes are those of Body, or of Joined end to end. With neither there are none.
	// Nothing is stored unless Body ends with io.EOF, and its other errors are returned as they are.
	Body   io.Reader
	Joined []*api.StoredObject
	// Size is what Body is expected to give. It bears only on speed.
	Size int64
	// Began is when the request came, if it has waited since. A case's closing counts the put from then.
	Began time.Time
	// Finish, if set, is called once, at the end of the bytes. It may complete Object, or fail the put with its own error.
	Finish func() error
}

// Put returns once the object is durable at both sites. A version then has the hold that it asks for, and its own lock or
// else its bucket's. It fails with ErrCondition, ErrNoBucket or ErrNoUpload, among others.
func (b *Bucket) Put(ctx context.Context, put *Put) (*api.StoredObject, error) {
	if err := b.session.checkLevel(ctx); err != nil {
		return nil, err
	}
	o, config := put.Object, b.session.config
	o.Versioned = o.Kind == api.Object_UPLOAD || o.Kind == api.Object_VERSION && b.Versioning == api.Bucket_ENABLED
	body := &body{reader: cmp.Or[io.Reader](put.Body, new(bytes.Reader)), finish: put.Finish}
	if o.LegalHold {
		o.KeyName = b.session.Key.Name
	}
	job := &backup.Job{
		Cluster: config.Cluster, Codec: config.Codec, Cache: config.Cache, Source: b.Source(), Keep: put.Keep, Lock: put.Lock,
		StreamName: PathOf(o.Key), Paths: []string{PathOf(o.Key)}, Began: cmp.Or(put.Began, time.Now()),
		Object: &backup.Object{Cell: vault.CellID(b.Cell), Conditional: o.HasRivals(), Stretches: b.stretches(put.Joined)},
	}
	job.Object.Describe = func() (*api.Object, error) {
		if err := body.end(); err != nil {
			return nil, err
		}
		// A large completion may outlast every try of its client, which then finds it made. Its upload completes only once.
		if o.Sent = b.sent(o); len(o.Completes()) > 0 {
			return o, nil
		}
		return o, b.session.checkWaiting()
	}
	if len(put.Joined) == 0 {
		if err := body.feed(job, put.Size); err != nil {
			return nil, err
		}
	}
	var made *backup.Result
	_, err := b.route(ctx)
	if err == nil {
		made, err = backup.Run(ctx, job)
	}
	body.heading.Wait()
	switch kind := vault.KindOf(err); {
	case body.failure != nil:
		return nil, body.failure
	case api.RefusedWith(err, api.ErrBucketGone):
		return nil, ErrNoBucket
	case api.RefusedWith(err, api.ErrOvertaken):
		return nil, b.overtaken(o)
	case api.RefusedWith(err, api.ErrUploadEnded), kind == vault.NotFound && b.hasEnded(ctx, o): // its parts went with it
		return nil, ErrNoUpload
	case kind == vault.Locked && o.Condition != nil:
		return nil, ErrCondition
	case err != nil:
		return nil, err
	}
	if made.Versioned == nil {
		return nil, vault.Errorf(vault.Unknown, "the object is saved, but by a node that had yet to learn of the cluster's format level")
	}
	o.Versioned = *made.Versioned
	return &api.StoredObject{Backup: made.Listing, Object: o}, nil
}

// hasEnded reports whether an object is of a multipart upload that is known to be over.
func (b *Bucket) hasEnded(ctx context.Context, o *api.Object) bool {
	if len(o.Upload) == 0 {
		return false
	}
	upload, err := b.Find(ctx, (&api.Object{Kind: api.Object_UPLOAD, Key: o.Key}).Name(), o.Upload)
	return err == nil && upload == nil
}

// body keeps the caller's own error, which a backup would only quote.
type body struct {
	reader  io.Reader
	finish  func() error
	failure error
	// heading counts the read of a small body's first bytes. Nothing else may use the body during that.
	heading sync.WaitGroup
}

func (b *body) Read(into []byte) (int, error) {
	n, err := b.reader.Read(into)
	if err != nil && err != io.EOF {
		b.failure = err
	}
	return n, err
}

func (b *body) end() error {
	b.heading.Wait()
	if b.finish != nil {
		b.failure, b.finish = b.finish(), nil
	}
	return b.failure
}

// headPatience is how long a small body is waited for. One that is slower gets an upload, which a case's closing can wait for.
const headPatience = api.ClosingGrace / 2

// feed makes the body a job's stream. It reads a small one at once, if that comes soon enough.
func (b *body) feed(job *backup.Job, size int64) error {
	var head bytes.Buffer
	job.Stream = func() (io.Reader, error) {
		if job.Object.InMemory {
			return bytes.NewReader(head.Bytes()), nil
		}
		b.heading.Wait()
		return io.MultiReader(&head, b), b.failure
	}
	if size > backup.MaxSmallObject {
		return nil
	}
	arrived := make(chan struct{})
	b.heading.Go(func() {
		defer close(arrived)
		head.Grow(int(max(size, 0)) + bytes.MinRead)
		_, _ = head.ReadFrom(io.LimitReader(b, backup.MaxSmallObject+1)) // b has kept the error
		if head.Len() <= backup.MaxSmallObject {
			b.reader = new(bytes.Reader) // a body need not say twice that it has ended
		}
	})
	select {
	case <-arrived:
		job.Object.InMemory, job.Object.Size = head.Len() <= backup.MaxSmallObject, head.Len()
		return b.failure
	case <-time.After(headPatience):
		return nil
	}
}

// PathOf returns the path of an object's file in its backup, by which restores and erasure cases know it.
// That is its key, without empty names, and with "_" for what a name cannot be or hold.
func PathOf(key []byte) string {
	var names []string
	for name := range strings.SplitSeq(strings.ReplaceAll(string(key), "\x00", "_"), "/") {
		switch name {
		case "":
		case ".", "..":
			names = append(names, "_")
		default:
			names = append(names, name)
		}
	}
	return cmp.Or(strings.Join(names, "/"), "_")
}
