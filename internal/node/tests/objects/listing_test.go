//go:build unix

package objects_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// pages returns a whole listing, by pages of two. A version shows as key=value, and a delete marker has no value.
func (s *store) pages(b *objects.Bucket, prefix, delimiter string, versions bool) (all []string) {
	request := &api.ListObjectsRequest{Prefix: nameOf(prefix), Delimiter: []byte(delimiter), Versions: versions, Limit: 2}
	for {
		page, err := b.List(s.T.Context(), request)
		require.NoError(s.T, err)
		for _, o := range page.Objects {
			all = append(all, string(o.Object.Key)+"="+o.Object.Etag)
			request.After, request.AfterVersion = o.Object.Name(), nil
			if versions && o.Object.Versioned {
				request.AfterVersion = o.Backup.Id
			} else if versions {
				request.AfterVersion = []byte(api.NullVersion)
			}
		}
		for _, common := range page.Prefixes {
			all = append(all, string(common[api.KindBytes:]))
			if slices.Compare(common, request.After) > 0 {
				request.After, request.AfterVersion = common, nil
			}
		}
		if !page.More {
			return all
		}
	}
}

func TestR25_ListingsAreOrderedAndOutliveTheirKeepers(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.mustPut(s.east, text("b", "0"))
		s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
		for i, key := range []string{"b", "a/2", "a/1", "a.", "a0", "gone/x", "z/y/1", "z/\xff"} {
			s.mustPut(s.bucket(i%2), text(key, "1"))
		}
		s.mustPut(s.west, text("b", "2"))
		_, err := s.east.Delete(t.Context(), []byte("gone/x"), nil)
		require.NoError(t, err)
		check := func() {
			for _, b := range []*objects.Bucket{s.east, s.west} {
				require.Equal(t, []string{"a.=1", "a/1=1", "a/2=1", "a0=1", "b=2", "z/y/1=1", "z/\xff=1"}, s.pages(b, "", "", false))
				require.Equal(t, []string{"a.=1", "a/", "a0=1", "b=2", "z/"}, s.pages(b, "", "/", false))
				require.Equal(t, []string{"z/\xff=1", "z/y/"}, s.pages(b, "z/", "/", false))
				require.Equal(t, []string{"a.=1", "a/", "a0=1", "b=2", "b=1", "b=0", "gone/", "z/"}, s.pages(b, "", "/", true))
				require.Equal(t, []string{"gone/x=", "gone/x=1"}, s.pages(b, "g", "", true))
			}
		}
		check()
		for _, m := range s.Site(0) {
			s.Halt([]*nodetest.Machine{m})
			check()
			s.BootAndSettle([]*nodetest.Machine{m})
		}
		s.Halt(s.Machines)
		s.BootAndSettle(s.Machines)
		check()
	})
}

func TestN51_AListingGoesOnFromAVersionThatHasBeenDeleted(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
		var ids [][]byte
		for i, value := range []string{"1", "2", "3", "4"} {
			ids = append(ids, s.mustPut(s.bucket(i%2), text("db", value)).Backup.Id)
		}
		_, err := s.Client("").Erase(t.Context(), vault.BackupID(ids[2]))
		require.NoError(t, err)
		for _, b := range []*objects.Bucket{s.east, s.west} {
			request := &api.ListObjectsRequest{Prefix: nameOf(""), Versions: true, Limit: 9, After: nameOf("db"), AfterVersion: ids[2]}
			page, err := b.List(t.Context(), request)
			require.NoError(t, err)
			require.Len(t, page.Objects, 2)
			require.Equal(t, "2", page.Objects[0].Object.Etag)
			require.False(t, page.Objects[0].Latest)

			request.AfterVersion = []byte(api.NullVersion)
			_, err = b.List(t.Context(), request)
			require.Equal(t, vault.Invalid, vault.KindOf(err), "a version that the key never had is no place to go on from")
		}
	})
}

func TestN52_ARedactionUncoversNoDeletedVersion(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
		version := s.mustPut(s.east, text("patients/41", "scan"))
		marker, err := s.west.Delete(t.Context(), []byte("patients/41"), nil)
		require.NoError(t, err)
		redact := func(o *api.StoredObject) error {
			_, _, err := s.Client("").RedactCase(t.Context(), vault.BackupID(o.Backup.Id), &client.Case{Paths: []string{"patients/41"}})
			return err
		}
		require.ErrorIs(t, redact(marker), client.Locked)
		require.Empty(t, s.pages(s.east, "", "", false))
		require.NoError(t, redact(version))
		require.NoError(t, redact(marker))
		require.Empty(t, s.pages(s.east, "", "", true))
	})
}

func TestJ9_AnOfficersErasureUncoversNoDeletedVersion(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
		version := s.mustPut(s.east, text("patients/41", "scan"))
		marker, err := s.west.Delete(t.Context(), []byte("patients/41"), nil)
		require.NoError(t, err)
		erase := func(o *api.StoredObject) error {
			_, err := s.Client("").Erase(t.Context(), vault.BackupID(o.Backup.Id))
			return err
		}
		require.ErrorIs(t, erase(marker), client.Locked)
		require.Empty(t, s.pages(s.east, "", "", false))
		require.NoError(t, erase(version))
		require.NoError(t, erase(marker))
		require.Empty(t, s.pages(s.east, "", "", true))
	})
}

func TestF131_ADeleteMarkerIsNotRestoredAsAnEmptyFile(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
		s.mustPut(s.east, text("note", "scan"))
		marker, err := s.west.Delete(t.Context(), []byte("note"), nil)
		require.NoError(t, err)
		dest := t.TempDir()
		_, err = s.Client("").Restore(t.Context(), vault.BackupID(marker.Backup.Id), dest, client.RestoreOptions{})
		require.ErrorContains(t, err, "delete marker")
		require.NoFileExists(t, dest+"/note")
	})
}
