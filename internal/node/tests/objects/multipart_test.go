//go:build unix

package objects_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// upload is a multipart upload with one part.
type upload struct {
	id   []byte
	part *api.StoredObject
}

func partOf(upload []byte, key, value string) *objects.Put {
	put := text(key, value)
	put.Object.Kind, put.Object.Upload, put.Object.Part = api.Object_PART, upload, 1
	return put
}

func (s *store) beginUploadAt(b *objects.Bucket, key, value string) upload {
	id := s.mustPut(b, &objects.Put{Object: &api.Object{Kind: api.Object_UPLOAD, Key: []byte(key)}}).Backup.Id
	return upload{id, s.mustPut(b, partOf(id, key, value))}
}

func (s *store) beginUpload(key, value string) upload { return s.beginUploadAt(s.east, key, value) }

// completion is the commit alone, as by an endpoint that dies right after it.
func (u upload) completion() *objects.Put {
	return &objects.Put{Object: &api.Object{Key: u.part.Object.Key, Etag: u.part.Object.Etag, Upload: u.id}, Joined: []*api.StoredObject{u.part}}
}

func (s *store) requireEnded(u upload) {
	s.T.Helper()
	name := (&api.Object{Kind: api.Object_UPLOAD, Key: u.part.Object.Key}).Name()
	for _, b := range []*objects.Bucket{s.east, s.west} {
		_, err := b.Put(s.T.Context(), u.completion())
		require.ErrorIs(s.T, err, objects.ErrNoUpload)
		_, err = b.Put(s.T.Context(), partOf(u.id, string(u.part.Object.Key), "late"))
		require.ErrorIs(s.T, err, objects.ErrNoUpload)
		require.ErrorIs(s.T, b.AbortUpload(s.T.Context(), u.id), objects.ErrNoUpload)
		found, err := b.Find(s.T.Context(), name, u.id)
		require.NoError(s.T, err)
		require.Nil(s.T, found)
		page, err := b.List(s.T.Context(), &api.ListObjectsRequest{Prefix: name, Versions: true, Limit: 10})
		require.NoError(s.T, err)
		require.Empty(s.T, page.Objects)
	}
}

func TestG2_AnUploadEndsWithItsCommit(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		u := s.beginUpload("k", "older")
		s.mustPut(s.west, u.completion())
		s.requireEnded(u)
		s.mustPut(s.west, text("k", "newer"))
		s.requireEnded(u)
		s.requireShows("k", "newer")
	})
}

func TestG2_AnAbortedUploadIsNeverCompleted(t *testing.T) {
	for home, site := range nodetest.SiteNames {
		t.Run("begun at "+site, func(t *testing.T) {
			withStore(t, func(t *testing.T, s *store) {
				s.mustPut(s.east, text("k", "old"))
				u := s.beginUploadAt(s.bucket(home), "k", "aborted")
				put := u.completion()
				put.Finish = func() error { return s.west.AbortUpload(t.Context(), u.id) }
				_, err := s.east.Put(t.Context(), put)
				require.ErrorIs(t, err, objects.ErrNoUpload)
				s.requireEnded(u)
				s.requireShows("k", "old")
			})
		})
	}
}

func TestG2_ACompletionThatIsUndecidedExcludesItsRivals(t *testing.T) {
	for home, site := range nodetest.SiteNames {
		for _, decided := range []bool{false, true} {
			t.Run(fmt.Sprint("begun at ", site, ", decided ", decided), func(t *testing.T) {
				withStore(t, func(t *testing.T, s *store) {
					u := s.beginUploadAt(s.bucket(home), "k", "v")
					s.duringSlowPut(u.completion(), decided, func() {
						var rivals sync.WaitGroup
						defer rivals.Wait()
						rivals.Go(func() { assert.ErrorIs(t, s.west.AbortUpload(t.Context(), u.id), objects.ErrNoUpload) })
						_, err := s.west.Put(t.Context(), u.completion())
						require.ErrorIs(t, err, objects.ErrNoUpload)
					})
					s.requireShows("k", "v")
				})
			})
		}
	}
}

func TestG2_OneOfTheRequestsThatRaceEndsAnUpload(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		for round := range 8 {
			u := s.beginUploadAt(s.bucket(round%2), fmt.Sprint("k", round), "v")
			outcomes := make(chan error, 4)
			var racing sync.WaitGroup
			for _, b := range []*objects.Bucket{s.east, s.west} {
				put := u.completion()
				put.Finish = func() error {
					if round >= 2 {
						racing.Go(func() { outcomes <- b.AbortUpload(t.Context(), u.id) })
					}
					return nil
				}
				racing.Go(func() {
					_, err := b.Put(t.Context(), put)
					outcomes <- err
				})
			}
			racing.Wait()
			close(outcomes)
			ends := 0
			for err := range outcomes {
				if !errors.Is(err, objects.ErrNoUpload) {
					require.NoError(t, err)
					ends++
				}
			}
			require.Equal(t, 1, ends, "round %d", round)
		}
	})
}

func TestG2_ACompletionWhoseEndpointHasGoneSoonFreesItsKey(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		u := s.beginUpload("k", "v")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		// The endpoint gives up once west has the reservation, and its word to end the upload is lost.
		var gone atomic.Bool
		s.BeforeProposals(func(p *nodetest.Proposal) {
			var c catalog.Command
			if p.Machine == rsm.Catalog && c.UnmarshalVT(p.Command[1:]) == nil && c.GetAbort() != nil && !gone.Load() {
				p.Command = catalog.BatchOf(nil).Encode()
			}
		})
		s.Steer(func(h *nodetest.HeldCall) error {
			err := h.Send()
			sent, _ := h.Request.(*catalog.Command)
			if slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetReserveName() != nil }) {
				cancel()
				return vault.Errorf(vault.Unknown, "the answer is lost")
			}
			return err
		})
		_, err := s.east.Put(ctx, u.completion())
		require.Error(t, err)
		gone.Store(true)
		s.Steer(nil)
		began := time.Now()
		s.mustPut(s.west, u.completion())
		require.Less(t, time.Since(began), 30*time.Second)
		s.requireShows("k", "v")
	})
}

func TestF55_AnErasureTakesThePartsThatAHoldHadKept(t *testing.T) {
	slowToExpire := func(m *site.Map) { m.Settings.MaxSkew = int64(time.Hour) }
	withStoreMap(t, slowToExpire, func(t *testing.T, s *store) {
		ctx, officer, u := t.Context(), s.Client(""), s.beginUpload("scan", "private")
		s.mustPut(s.east, text("other", "so that the source exists"))
		_, err := officer.HoldSources(ctx, source, "court", "an order")
		require.NoError(t, err)
		version := s.mustPut(s.west, u.completion())
		require.NoError(t, s.west.EndUpload(ctx, u.id))
		require.NoError(t, s.west.DropParts(ctx, u.id))
		_, err = officer.ReleaseSources(ctx, source, "court", "it has ended")
		require.NoError(t, err)

		_, err = officer.Erase(ctx, vault.BackupID(version.Backup.Id))
		require.NoError(t, err)
		require.ErrorIs(t, s.ReadAt("east", vault.BackupID(u.part.Backup.Id)), vault.NotFound)
	})
}
