// Package buckets keeps the buckets and the S3 keys, as keyed records of cell 0 (R23).
//
// Object Lock is never turned off, and while it is on, neither is versioning. An endpoint learns only of
// the buckets that its credential may serve, and of the keys that are for no others.
package buckets

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/keyring"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/recordstore"
)

// maxRecords bounds the buckets, and also the keys, so that one reply holds them all.
const maxRecords = 10_000

const bucketName = `^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`

// Config is what the calls need.
type Config struct {
	Server wire.Registrar
	Store  *recordstore.Store
	Peers  site.Peers
	Log    rsm.Log
	Date   func() int64
	Guard  api.Guard
	// CheckLock refuses a lock that a credential may not set.
	CheckLock func(*vault.Identity, *api.Span) error
	// Compared reports whether the cell has caught up with its twin.
	Compared func() bool
	// Keyring seals the S3 keys. Only those under the master secret in force count (R32).
	Keyring keyring.Source
}

type service struct{ Config }

// Register starts answering.
func Register(config Config) {
	s := &service{config}
	api.ReadBuckets.Handle(s.Server, s.read)
	api.ChangeBucket.Handle(s.Server, s.change)
	api.ChangeS3Key.Handle(s.Server, s.changeKey)
	api.ListS3Keys.Handle(s.Server, s.listKeys)
	currentCall.Handle(s.Server, s.serveCurrent)
	keepOpenCall.Handle(s.Server, s.serveKeepOpen)
	fenceCall.Handle(s.Server, s.serveFence)
}

// bucketIn returns nil if there is no such bucket. Of several values, it takes what protects most from each.
func bucketIn(r *record.Record) (merged *api.Bucket) {
	for _, value := range r.Values() {
		b := new(api.Bucket)
		if len(value) == 0 || b.UnmarshalVT(value) != nil {
			continue
		}
		if merged == nil {
			merged = b
			continue
		}
		merged.Versioning, merged.ObjectLock, merged.Closing = max(merged.Versioning, b.Versioning), merged.ObjectLock || b.ObjectLock, 0
		if start := time.Unix(0, 0).UTC(); b.DefaultLock().End(start).After(merged.DefaultLock().End(start)) {
			merged.LockDays, merged.LockYears = b.LockDays, b.LockYears
		}
	}
	return merged
}

func (s *service) read(ctx context.Context, from *vault.Identity, request *api.BucketsRequest) (*api.BucketsReply, error) {
	if !api.Serves(from, from.Source) || !api.IsBucket(from.Source) && !from.Owns(api.BucketPrefix) {
		return nil, vault.Errorf(vault.Denied, `this credential is no S3 endpoint's: issue one with --role source --source "%s*"`, api.BucketPrefix)
	}
	reply := new(api.BucketsReply)
	add := func(b *api.Bucket) {
		if b != nil && api.Serves(from, b.Source()) {
			reply.Buckets = append(reply.Buckets, b)
		}
	}
	err := s.Store.Read(ctx, func(state rsm.Reader) error {
		for _, name := range request.Buckets[:min(len(request.Buckets), maxRecords)] {
			add(bucketIn(records.Get(state, record.Bucket, []byte(name))))
		}
		for _, access := range request.AccessKeys[:min(len(request.AccessKeys), maxRecords)] {
			key := s.keyIn(records.Get(state, record.S3Key, []byte(access)))
			if key != nil && api.Serves(from, api.BucketPrefix+key.Buckets) {
				reply.Keys = append(reply.Keys, key)
			}
		}
		reply.Keys = withoutStopped(state, reply.Keys)
		if request.Pattern == "" {
			return nil
		}
		for r := range records.List(state, record.Bucket, nil) {
			if vault.SourceMatches(request.Pattern, string(r.Key)) {
				add(bucketIn(r))
			}
		}
		return nil
	})
	return reply, vault.NoEffect(err)
}

func (s *service) change(ctx context.Context, from *vault.Identity, change *api.BucketChange) (*api.Empty, error) {
	asked := change.Bucket
	if !matches(bucketName, asked.GetName()) {
		return nil, vault.Errorf(vault.Invalid, "a bucket's name has 3 to 63 small letters, digits, dots and hyphens")
	}
	if !api.Serves(from, asked.Source()) {
		return nil, vault.Errorf(vault.Denied, "this credential is no S3 endpoint's for bucket %q", asked.Name)
	}
	if err := catalog.CheckName("S3 key", change.KeyName); err != nil {
		return nil, err
	}
	if err := cmp.Or(api.CheckObjectLevel(s.Peers.Map().Level()), s.CheckLock(from, asked.DefaultLock())); err != nil {
		return nil, err
	}
	request, err := requests.For(from, change)
	if err != nil {
		return nil, err
	}
	if change.Action == api.BucketChange_CREATE {
		if err := s.checkRoomFor(ctx, asked.Name); err != nil {
			return nil, err
		}
	}
	err = s.Store.Change(ctx, request, func(tx *records.Tx) error {
		b, what, err := s.changed(bucketIn(tx.Get(record.Bucket, []byte(asked.Name))), change)
		if err != nil {
			return err
		}
		value, err := b.MarshalVT()
		tx.Put(record.Bucket, []byte(asked.Name), value)
		request.Events = []*catalog.Event{{Action: "bucket", By: api.ForKey(from, change.KeyName), Source: asked.Source(), Detail: what}}
		return err
	})
	if err != nil {
		return nil, err
	}
	return new(api.Empty), s.enforce(ctx, asked.Name)
}

// bucket returns nil if there is none of that name.
func (s *service) bucket(ctx context.Context, name string) (b *api.Bucket, _ error) {
	err := s.Store.Read(ctx, func(state rsm.Reader) error {
		b = bucketIn(records.Get(state, record.Bucket, []byte(name)))
		return nil
	})
	return b, err
}

func (s *service) checkRoomFor(ctx context.Context, name string) error {
	if b, err := s.bucket(ctx, name); b != nil || err != nil {
		return err
	}
	return s.checkRoom(ctx, record.Bucket, "buckets")
}

// checkRoom is outside the change, which would otherwise give way to every other. So a few that race may pass the limit.
func (s *service) checkRoom(ctx context.Context, kind record.Kind, what string) error {
	return vault.NoEffect(s.Store.Read(ctx, func(state rsm.Reader) error {
		count := 0
		for range records.List(state, kind, nil) {
			count++
		}
		if count >= maxRecords {
			return vault.Errorf(vault.Full, "there are already %d %s, which is the limit", maxRecords, what)
		}
		return nil
	}))
}

const calledOff = "deletion called off"

// changed returns what a change makes of a bucket, and says what has happened. A bucket that does not exist is nil.
func (s *service) changed(b *api.Bucket, change *api.BucketChange) (_ *api.Bucket, what string, _ error) {
	asked := change.Bucket
	refuse := func(why string) (*api.Bucket, string, error) {
		return nil, "", vault.Errorf(vault.Locked, "bucket %q %s", asked.Name, why)
	}
	if b == nil && change.Action != api.BucketChange_CREATE {
		return nil, "", vault.Errorf(vault.NotFound, "there is no bucket %q", asked.Name)
	}
	switch change.Action {
	case api.BucketChange_CREATE:
		if b != nil && asked.ObjectLock && !b.ObjectLock {
			return refuse("exists already, without Object Lock")
		}
		if b != nil { // it is written again, since an earlier try may have reached only one site
			return b, "created again, which changes nothing", nil
		}
		b = &api.Bucket{Name: asked.Name, Created: s.Date(), Cell: uint32(s.Peers.Map().CellFor(asked.Source()))}
		if !asked.ObjectLock {
			return b, "created", nil
		}
		b.ObjectLock, b.Versioning = true, api.Bucket_ENABLED
		return b, "created, with Object Lock", nil
	case api.BucketChange_SET_VERSIONING:
		if asked.Versioning != api.Bucket_ENABLED && (b.ObjectLock || asked.Versioning != api.Bucket_SUSPENDED) {
			return refuse("cannot do without versioning")
		}
		b.Versioning = asked.Versioning
		return b, "versioning " + strings.ToLower(b.Versioning.String()), nil
	case api.BucketChange_SET_LOCK:
		if b.Versioning != api.Bucket_ENABLED {
			return refuse("needs versioning for Object Lock")
		}
		b.ObjectLock, b.LockDays, b.LockYears = true, asked.LockDays, asked.LockYears
		return b, fmt.Sprintf("Object Lock, by default for %d years and %d days", b.LockYears, b.LockDays), nil
	case api.BucketChange_SET_CLOSING:
		b.Closing = asked.Closing
		if b.Closing == 0 {
			return b, calledOff, nil
		}
		return b, "to be deleted if it is empty", nil
	case api.BucketChange_DELETE:
		if b.Closing == 0 || b.Closing != asked.Closing {
			return refuse("has been written to meanwhile")
		}
		return nil, "deleted", nil
	}
	return nil, "", vault.Errorf(vault.Invalid, "there is no such change to a bucket")
}
