// Package objects is the client's side of buckets and their objects (R25).
//
// It remembers nothing between calls: each sees all that any client was told of before it. An error of kind
// vault.Unknown says that a change may have been made. After any other, none that a reader could see was.
package objects

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The refusals that callers must tell from others of their kinds.
var (
	ErrNoBucket  = vault.Errorf(vault.NotFound, "there is no such bucket")
	ErrNoUpload  = vault.Errorf(vault.NotFound, "there is no such multipart upload")
	ErrNotEmpty  = vault.Errorf(vault.Locked, "the bucket is not empty")
	ErrCondition = vault.Errorf(vault.Locked, "the condition on the object's present version does not hold")
)

// Config is what a Store needs.
type Config struct {
	Cluster *remote.Cluster
	Codec   *chunk.Codec
	Cache   cache.Cache
	// These make a change under a ticket (R18), and return its final answer.
	ChangeObject func(context.Context, vault.BackupID, *api.ObjectChange) error
	ChangeBucket func(context.Context, *api.BucketChange) error
}

// Store is safe for concurrent use.
type Store struct {
	config  Config
	lookups *batch.Batcher[*api.BucketsRequest, *api.BucketsReply]
}

// maxNameBytes is more than any bucket's name or access key has.
const maxNameBytes = 128

var lookupLimits = batch.Limits{InFlight: 2, BatchWeight: 1024, QueueWeight: 1 << 16}

// New returns a Store.
func New(config Config) *Store {
	s := &Store{config: config}
	s.lookups = batch.New(lookupLimits, s.lookUpAll)
	return s
}

// lookUpAll makes one call for many requests, and gives each the whole answer.
func (s *Store) lookUpAll(requests []*api.BucketsRequest) ([]*api.BucketsReply, error) {
	all := new(api.BucketsRequest)
	for _, r := range requests {
		all.Buckets, all.AccessKeys = append(all.Buckets, r.Buckets...), append(all.AccessKeys, r.AccessKeys...)
	}
	tooLong := func(name string) bool { return len(name) > maxNameBytes } // such names could fail the call for all
	all.Buckets, all.AccessKeys = slices.DeleteFunc(all.Buckets, tooLong), slices.DeleteFunc(all.AccessKeys, tooLong)
	slices.Sort(all.Buckets)
	slices.Sort(all.AccessKeys)
	all.Buckets, all.AccessKeys = slices.Compact(all.Buckets), slices.Compact(all.AccessKeys)
	ctx, cancel := context.WithTimeout(context.Background(), remote.OverloadPatience)
	defer cancel()
	reply, err := s.read(ctx, all)
	return slices.Repeat([]*api.BucketsReply{reply}, len(requests)), err
}

func (s *Store) read(ctx context.Context, request *api.BucketsRequest) (*api.BucketsReply, error) {
	return api.ReadBuckets.Call(ctx, s.config.Cluster.Anywhere(0).With(remote.Query), request)
}

// Session acts for one S3 key. It is for one request, since it keeps what it has learnt of the key and of buckets.
type Session struct {
	*Store
	Key *api.S3Key
	// Sender may be nil.
	Sender Sender
	known  *api.BucketsReply
}

// Open returns nil if there is no such key. It looks a bucket up in the same call, if one is named.
func (s *Store) Open(ctx context.Context, accessKey, bucket string) (*Session, error) {
	reply, err := s.lookups.Do(ctx, &api.BucketsRequest{AccessKeys: []string{accessKey}, Buckets: []string{bucket}}, 1)
	for _, key := range reply.GetKeys() {
		if key.AccessKey == accessKey {
			return &Session{Store: s, Key: key, known: reply}, nil
		}
	}
	return nil, vault.NoEffect(err)
}

func (s *Session) mayUse(bucket string) error {
	if !vault.SourceMatches(s.Key.Buckets, bucket) {
		return vault.Errorf(vault.Denied, "this key is only for the buckets %q", s.Key.Buckets)
	}
	return nil
}

// Bucket is one that a session may use.
type Bucket struct {
	*api.Bucket
	session *Session
}

// Bucket fails with ErrNoBucket, or as Denied if the key is not for that name.
func (s *Session) Bucket(ctx context.Context, name string) (*Bucket, error) {
	if err := s.mayUse(name); err != nil {
		return nil, err
	}
	if b := s.known.Named(name); b != nil {
		return &Bucket{b, s}, nil
	}
	return s.fetchBucket(ctx, name)
}

func (s *Session) fetchBucket(ctx context.Context, name string) (*Bucket, error) {
	reply, err := s.lookups.Do(ctx, &api.BucketsRequest{Buckets: []string{name}}, 1)
	if err != nil {
		return nil, vault.NoEffect(err)
	}
	if b := reply.Named(name); b != nil {
		return &Bucket{b, s}, nil
	}
	return nil, ErrNoBucket
}

// checkLevel keeps a put from nodes of earlier releases that would commit it without judging it.
func (s *Store) checkLevel(ctx context.Context) error {
	m := s.config.Cluster.Map()
	if api.CheckObjectLevel(m.Level()) == nil {
		return nil
	}
	m, err := s.config.Cluster.Refresh(ctx)
	if err != nil {
		return vault.NoEffect(err)
	}
	return api.CheckObjectLevel(m.Level())
}

// Buckets returns all that the key may use, in the order of their names.
func (s *Session) Buckets(ctx context.Context) ([]*api.Bucket, error) {
	reply, err := s.read(ctx, &api.BucketsRequest{Pattern: s.Key.Buckets})
	return reply.GetBuckets(), err
}

// ChangeBucket fails with ErrNoBucket, or as Locked if the bucket's state forbids the change.
func (s *Session) ChangeBucket(ctx context.Context, action api.BucketChange_Action, bucket *api.Bucket) error {
	if err := s.mayUse(bucket.Name); err != nil {
		return err
	}
	creates := action == api.BucketChange_CREATE
	if creates {
		if err := s.endFormerUploads(ctx, bucket.Name); err != nil {
			return vault.NoEffect(err)
		}
	}
	if err := s.checkWaiting(); err != nil {
		return err
	}
	err := s.config.ChangeBucket(ctx, &api.BucketChange{Action: action, Bucket: bucket, KeyName: s.Key.Name})
	if vault.KindOf(err) == vault.NotFound {
		return ErrNoBucket
	}
	return err
}

// endFormerUploads ends the multipart uploads that an interrupted Remove has left of an earlier bucket of the same name.
// It looks for the bucket again after it has listed them, so none is of a bucket that a rival has just made.
func (s *Session) endFormerUploads(ctx context.Context, name string) error {
	if _, err := s.fetchBucket(ctx, name); !errors.Is(err, ErrNoBucket) {
		return err
	}
	former := &Bucket{&api.Bucket{Name: name}, s}
	former.Cell = uint32(s.config.Cluster.Map().CellFor(former.Source()))
	uploads, err := former.openUploads(ctx)
	if err != nil || len(uploads) == 0 {
		return err
	}
	if _, err := s.fetchBucket(ctx, name); !errors.Is(err, ErrNoBucket) {
		return err
	}
	return former.endUploads(ctx, uploads)
}

func (b *Bucket) openUploads(ctx context.Context) ([]*api.StoredObject, error) {
	return b.all(ctx, (&api.Object{Kind: api.Object_UPLOAD}).Name())
}

func (b *Bucket) endUploads(ctx context.Context, uploads []*api.StoredObject) error {
	return forEach(uploads, func(u *api.StoredObject) error { return b.EndUpload(ctx, u.Backup.Id) })
}

// A bucket's record and its objects may be in different cells, so its deletion and a put must find each other. The deletion
// marks the bucket as closing, looks for objects, and removes the record if the mark is still there. A put's gateway
// takes the mark off before it commits, and the log refuses a commit that was judged before the mark was set.
// So either the deletion sees the object, or the put sees the mark.

// Remove deletes the bucket, or fails with ErrNotEmpty. It gives up the multipart uploads that are open.
func (b *Bucket) Remove(ctx context.Context) error {
	mark := &api.Bucket{Name: b.Name, Closing: rand.Uint64() | 1}
	if err := b.checkEmpty(ctx); err != nil {
		return err
	}
	if err := b.session.ChangeBucket(ctx, api.BucketChange_SET_CLOSING, mark); err != nil {
		return vault.NoEffect(err)
	}
	if err := b.checkEmpty(ctx); err != nil {
		return err
	}
	uploads, err := b.openUploads(ctx)
	if err != nil {
		return err
	}
	err = b.session.ChangeBucket(ctx, api.BucketChange_DELETE, mark)
	if vault.KindOf(err) == vault.Locked {
		return ErrNotEmpty
	}
	if err == nil {
		_ = b.endUploads(ctx, uploads) // if not, they expire
	}
	return err
}

func (b *Bucket) checkEmpty(ctx context.Context) error {
	page, err := b.List(ctx, &api.ListObjectsRequest{Prefix: new(api.Object).Name(), Versions: true, Limit: 1})
	if len(page.GetObjects()) > 0 {
		return ErrNotEmpty
	}
	return err
}
