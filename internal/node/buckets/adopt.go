package buckets

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// All returns the buckets that exist.
func All(state rsm.Reader) (all []*api.Bucket) {
	for r := range records.List(state, record.Bucket, nil) {
		if b := bucketIn(r); b != nil {
			all = append(all, b)
		}
	}
	return all
}

// Adopt makes a bucket with the settings that an archive has of it. It leaves one that exists as it is.
func Adopt(tx *records.Tx, archived *api.Bucket, m *site.Map) (added bool, _ error) {
	if !matches(bucketName, archived.GetName()) {
		return false, vault.Errorf(vault.Invalid, "%.80q is no bucket's name", archived.GetName())
	}
	if bucketIn(tx.Get(record.Bucket, []byte(archived.Name))) != nil {
		return false, nil
	}
	b := &api.Bucket{
		Name: archived.Name, Created: archived.Created, Cell: uint32(m.CellFor(archived.Source())),
		Versioning: archived.Versioning, ObjectLock: archived.ObjectLock, LockDays: archived.LockDays, LockYears: archived.LockYears,
	}
	value, err := b.MarshalVT()
	tx.Put(record.Bucket, []byte(b.Name), value)
	return true, err
}
