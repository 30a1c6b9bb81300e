package api

import (
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The calls about buckets and S3 keys. All are for cell 0.
var (
	ReadBuckets  = wire.NewMethod[BucketsRequest, BucketsReply]("buckets.read", vault.RoleSource, wire.NeedsLeader)
	ChangeBucket = wire.NewMethod[BucketChange, Empty]("buckets.change", vault.RoleSource, wire.Ordinary)
	ChangeS3Key  = wire.NewMethod[S3KeyChange, Empty]("s3keys.change", vault.RoleAdmin, wire.Ordinary)
	ListS3Keys   = wire.NewMethod[Empty, BucketsReply]("s3keys.list", vault.RoleAdmin|vault.RoleAuditor, wire.Ordinary)
)

// ForKey returns how the audit trail names an endpoint that acts for an S3 key.
func ForKey(endpoint *vault.Identity, keyName string) string {
	return fmt.Sprintf("%s for S3 key %s", endpoint.Name, keyName)
}

// Source returns the name of the source whose backups are the bucket's objects.
func (b *Bucket) Source() string { return BucketPrefix + b.GetName() }

// DefaultLock returns the lock of a new version that asks for none, or nil.
func (b *Bucket) DefaultLock() *Span {
	if b.LockYears == 0 && b.LockDays == 0 {
		return nil
	}
	return &Span{Years: b.LockYears, Nanos: int64(min(b.LockDays, maxLockDays)) * day}
}

// maxLockDays is past every limit on locks, and still fits in nanoseconds.
const maxLockDays = 100_000

// Named returns the bucket of a name, or nil. r may be nil.
func (r *BucketsReply) Named(name string) *Bucket {
	for _, b := range r.GetBuckets() {
		if b.Name == name {
			return b
		}
	}
	return nil
}
