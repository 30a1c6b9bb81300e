//go:build unix

package objects_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const bucketName, source = "db-1", "s3:db-1"

// store is a cluster with one bucket, and an endpoint's credential at each site.
type store struct {
	*nodetest.Steered
	key        *client.S3Key
	endpoints  [vault.Sites]*objects.Store
	east, west *objects.Bucket
}

func withStore(t *testing.T, test func(*testing.T, *store)) {
	withStoreAt(t, vault.GuardLevel, test)
}

// withStoreAt is withStore for a cluster at a format level.
func withStoreAt(t *testing.T, level vault.Level, test func(*testing.T, *store)) {
	withStoreMap(t, func(m *site.Map) { m.Settings.FormatLevel = uint32(level) }, test)
}

func withStoreMap(t *testing.T, edit func(*site.Map), test func(*testing.T, *store)) {
	nodetest.WithSteeredMap(t, 1, edit, func(t *testing.T, cluster *nodetest.Steered) {
		key, err := cluster.Client("").IssueS3Key(t.Context(), "databases", "db-*")
		require.NoError(t, err)
		s := &store{Steered: cluster, key: key}
		for at, name := range nodetest.SiteNames {
			s.endpoints[at] = s.as(vault.Identity{Name: "endpoint-" + name, Roles: vault.RoleSource, Source: "s3:*"}, name).ObjectStore()
		}
		s.change(api.BucketChange_CREATE, new(api.Bucket))
		test(t, s)
	})
}

func (s *store) as(who vault.Identity, siteName string) *client.Client {
	config, err := s.Secrets.Client(who)
	require.NoError(s.T, err)
	c, err := client.New(config, client.Options{Site: siteName, Network: &s.Network, Cache: new(nodetest.MapCache)})
	require.NoError(s.T, err)
	s.Clients = append(s.Clients, c)
	return c
}

func (s *store) session(at int) *objects.Session {
	session, err := s.endpoints[at].Open(s.T.Context(), s.key.AccessKey, bucketName)
	require.NoError(s.T, err)
	return session
}

func (s *store) bucket(at int) *objects.Bucket {
	b, err := s.session(at).Bucket(s.T.Context(), bucketName)
	require.NoError(s.T, err)
	return b
}

func (s *store) change(action api.BucketChange_Action, b *api.Bucket) {
	b.Name = bucketName
	require.NoError(s.T, s.session(1).ChangeBucket(s.T.Context(), action, b))
	s.east, s.west = s.bucket(0), s.bucket(1)
}

func nameOf(key string) []byte { return (&api.Object{Key: []byte(key)}).Name() }

// text is a put whose bytes are also its ETag.
func text(key, value string) *objects.Put {
	return &objects.Put{Object: &api.Object{Key: []byte(key), Etag: value}, Body: bytes.NewReader([]byte(value))}
}

func (s *store) mustPut(b *objects.Bucket, put *objects.Put) *api.StoredObject {
	s.T.Helper()
	o, err := b.Put(s.T.Context(), put)
	require.NoError(s.T, err)
	return o
}

func (s *store) read(b *objects.Bucket, o *api.StoredObject, offset, length int) []byte {
	s.T.Helper()
	r, err := b.Read(s.T.Context(), o, int64(offset), int64(length))
	require.NoError(s.T, err)
	defer r.Close()
	data, err := io.ReadAll(r)
	require.NoError(s.T, err)
	return data
}

// requireShows checks a key's value, or with "" its absence, by search and by listing at each site.
func (s *store) requireShows(key, value string) {
	s.T.Helper()
	for _, b := range []*objects.Bucket{s.east, s.west} {
		o, err := b.Find(s.T.Context(), nameOf(key), nil)
		require.NoError(s.T, err)
		require.Equal(s.T, value, o.GetObject().GetEtag())
		page, err := b.List(s.T.Context(), &api.ListObjectsRequest{Prefix: nameOf(key), Versions: true, Limit: 10})
		require.NoError(s.T, err)
		if value == "" {
			require.Empty(s.T, page.Objects)
			continue
		}
		require.Len(s.T, page.Objects, 1)
		require.Equal(s.T, value, page.Objects[0].Object.Etag)
		require.Equal(s.T, value, string(s.read(b, o, 0, len(value))))
	}
}

func (s *store) backups() int { return len(s.ListedAt(0)) }

// loseErasures has each change that a node asks a home for fail, as if the node had died first.
func (s *store) loseErasures() {
	s.Steer(func(h *nodetest.HeldCall) error {
		if h.Method == "twin.change" {
			return vault.Errorf(vault.Failed, "lost")
		}
		return h.Send()
	})
}
