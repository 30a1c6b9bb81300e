package s3

import (
	"errors"
	"net/http"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func nameOf(kind api.Object_Kind, key string) []byte {
	return (&api.Object{Kind: kind, Key: []byte(key)}).Name()
}

func checkKey(key string) error {
	if len(key) > api.MaxKeyBytes {
		return s3err.GetKeyTooLongErr(int64(len(key)), api.MaxKeyBytes)
	}
	return nil
}

// versionID is that of the version's backup, or "null".
func versionID(o *api.StoredObject) string {
	if !o.Object.Versioned {
		return api.NullVersion
	}
	return vault.BackupID(o.Backup.Id).String()
}

// shownVersion is versionID for a header, which a bucket leaves out unless it has had versioning.
func shownVersion(b *objects.Bucket, o *api.StoredObject) string {
	if b.Versioning == api.Bucket_NEVER {
		return ""
	}
	return versionID(o)
}

// newVersion is versionID for the answer to a write, which names no null version.
func newVersion(o *api.StoredObject) string {
	if !o.Object.Versioned {
		return ""
	}
	return versionID(o)
}

// parseVersion reads what versionID wrote, or "".
func parseVersion(text string) ([]byte, error) {
	if text == "" || text == api.NullVersion {
		return []byte(text), nil
	}
	id, err := vault.ParseBackupID(text)
	if err != nil {
		return nil, s3err.GetInvalidArgumentErr(s3err.InvalidArgVersionId, text)
	}
	return id[:], nil
}

func etagOf(o *api.StoredObject) string { return `"` + o.Object.Etag + `"` }

func sizeOf(o *api.StoredObject) int64 { return int64(o.Backup.LogicalBytes) }

// dateOf is in whole seconds, so that listings agree with headers.
func dateOf(o *api.StoredObject) time.Time {
	return time.UnixMilli(o.Backup.Created).UTC().Truncate(time.Second)
}

// find returns a version of a key, or with no version the newest. A delete marker comes with an error.
func (r *request) find(b *objects.Bucket, key, version string) (*api.StoredObject, error) {
	id, err := parseVersion(version)
	if err != nil {
		return nil, err
	}
	o, err := b.Find(r.life, nameOf(api.Object_VERSION, key), id)
	switch {
	case err != nil:
		return nil, err
	case o != nil && !o.Object.DeleteMarker:
		return o, nil
	case version == "":
		return o, apiError(s3err.ErrNoSuchKey)
	case o == nil:
		return nil, s3err.GetNoSuchVersionErr(key, version)
	}
	return o, s3err.GetMethodNotAllowedErr(string(r.http.Method()), s3err.ResourceTypeDeleteMarker, []string{http.MethodDelete})
}

// maxLooks is how often a request starts again because the version that it found was erased before it could be read.
const maxLooks = 8

// untilStable repeats a step that finds a version and then uses it.
func untilStable[Out any](step func() (Out, error)) (out Out, err error) {
	for range maxLooks {
		if out, err = step(); vault.KindOf(err) != vault.NotFound || errors.Is(err, objects.ErrNoBucket) {
			break
		}
	}
	return out, err
}

// onVersion runs a call on the version that find returns.
func onVersion[Out any](r *request, key, version string, call func(*request, *api.StoredObject) (Out, error)) (Out, error) {
	return untilStable(func() (out Out, _ error) {
		o, err := r.find(r.bucket, key, version)
		if err != nil {
			return out, err
		}
		return call(r, o)
	})
}
