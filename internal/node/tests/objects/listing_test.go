//go:build unix

package objects_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
