package api

import (
	"encoding/binary"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The calls about objects. An object is put as any backup is, with an Object in its manifest, and read as any is.
var (
	FindObject  = wire.NewMethod[FindObjectRequest, ObjectsReply]("objects.find", Readers, wire.Restore|wire.NeedsLeader)
	ListObjects = wire.NewMethod[ListObjectsRequest, ObjectsReply]("objects.list", Readers, wire.Restore|wire.NeedsLeader)
	// FinishErasures returns once the erasures of a name's versions that both sites have logged are complete (R15).
	// If the request names a version, it also waits until both sites have committed that one.
	FinishErasures = wire.NewMethod[FindObjectRequest, Empty]("objects.finish", vault.RoleSource, wire.NeedsLeader|wire.NeedsTwin)
	ChangeObject   = wire.NewMethod[ObjectChange, ChangeReply]("objects.change", vault.RoleSource, wire.Ordinary)
)

const (
	// BucketPrefix and a bucket's name make the name of its source.
	BucketPrefix = "s3:"
	// ObjectHold names the only legal hold that an S3 endpoint can place or lift. Nobody else can place it.
	ObjectHold = "s3-legal-hold"
	// NullVersion stands for the version of a key that is not kept beside later ones.
	NullVersion = "null"

	// MaxKeyBytes bounds an object's key.
	MaxKeyBytes = 1024
	// MaxObjectPage bounds a page of a listing.
	MaxObjectPage = 1000
)

// These are the refusals that an endpoint must tell from others of their kind.
var (
	ErrBucketGone  = vault.Errorf(vault.Locked, "the object's bucket has been deleted")
	ErrUploadEnded = vault.Errorf(vault.Locked, "the multipart upload has been completed or aborted")
	ErrVersioned   = vault.Errorf(vault.Locked, "the object's bucket has been given versioning")
	ErrOvertaken   = vault.Errorf(vault.Locked,
		"the key has been written to since this request was signed: send it again, and check the client's clock")
)

// RefusedWith reports whether an error is one of those refusals. Only an error's kind and its text cross the wire.
func RefusedWith(err, refusal error) bool {
	return vault.KindOf(err) == vault.KindOf(refusal) && strings.Contains(err.Error(), refusal.Error())
}

// IsBucket reports whether a source's name is that of a bucket's.
func IsBucket(source string) bool { return strings.HasPrefix(source, BucketPrefix) }

// Serves reports whether a credential may be the S3 endpoint for a source or a pattern of them, and so erase their objects.
// One that may merely back up every source may not.
func Serves(from *vault.Identity, source string) bool {
	return from.Owns(source) && (IsBucket(from.Source) || from.Has(vault.RoleCompliance))
}

// KindBytes is how many bytes of an object's name come before its key.
const KindBytes = 2

// Name returns what the object is found and sorted by. It starts with a slash, which no stream's name has.
func (o *Object) Name() []byte {
	name := []byte{'/', byte(o.Kind)}
	if o.Kind == Object_PART {
		return binary.BigEndian.AppendUint32(append(name, o.Upload...), o.Part)
	}
	return append(name, o.Key...)
}

// HasRivals reports whether the object's commit depends on the other versions of its key: it has a condition, or it
// completes a multipart upload. Such a commit reserves its name (R22), and so needs an upload of its own. o may be nil.
func (o *Object) HasRivals() bool {
	return o.GetCondition() != nil || len(o.Completes()) > 0
}

// Completes returns the multipart upload that the object is made of, if any. o may be nil.
func (o *Object) Completes() []byte {
	if o.GetKind() != Object_VERSION {
		return nil
	}
	return o.GetUpload()
}

// PartsOf returns how the names of an upload's parts start.
func PartsOf(upload []byte) []byte { return append([]byte{'/', byte(Object_PART)}, upload...) }

// Check refuses an object that a source cannot hold. o may be nil.
func (o *Object) Check(source string) error {
	switch {
	case o == nil:
		return nil
	case !IsBucket(source):
		return vault.Errorf(vault.Invalid, "source %q is no bucket, and cannot hold objects", source)
	case len(o.Key) == 0 || len(o.Key) > MaxKeyBytes:
		return vault.Errorf(vault.Invalid, "an object's key has 1 to %d bytes", MaxKeyBytes)
	case o.Kind < Object_VERSION || o.Kind > Object_PART:
		return vault.Errorf(vault.Invalid, "there are no objects of kind %d", o.Kind)
	case o.Kind == Object_PART || len(o.Upload) > 0:
		_, err := vault.ID16[vault.BackupID](o.Upload)
		return err
	}
	return nil
}

// Holds reports whether a key's newest version, which may be nil, meets the condition. A nil condition always holds.
func (c *Condition) Holds(newest *Object) bool {
	matches := func(etag string) bool {
		return newest != nil && !newest.DeleteMarker && (etag == "*" || etag == newest.Etag)
	}
	return (c.GetMatch() == "" || matches(c.Match)) && (c.GetNoneMatch() == "" || !matches(c.NoneMatch))
}

// Unchanged returns the condition that a key's newest version, which may be nil, still has the same ETag.
func Unchanged(newest *Object) *Condition {
	if newest == nil || newest.DeleteMarker {
		return &Condition{NoneMatch: "*"}
	}
	return &Condition{Match: newest.Etag}
}

// CheckObjectLevel refuses changes to buckets and objects until the logs can judge them. Reads need no level.
// The error is Unavailable, since a node may only have yet to hear of the upgrade's end.
func CheckObjectLevel(level vault.Level) error {
	if level < vault.GuardLevel {
		return vault.Errorf(vault.Unavailable, "buckets are read-only at format level %d: run `lockvault upgrade finish`", level)
	}
	return nil
}
