//go:build unix

package objects_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/backup"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func (s *store) lockByDefault() {
	s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
	s.change(api.BucketChange_SET_LOCK, &api.Bucket{LockDays: 30})
}

// etags returns those of a key's versions, newest first. A delete marker has none.
func (s *store) etags(key string) (etags []string) {
	page, err := s.west.List(s.T.Context(), &api.ListObjectsRequest{Prefix: nameOf(key), Versions: true, Limit: 10})
	require.NoError(s.T, err)
	for _, o := range page.Objects {
		etags = append(etags, o.Object.Etag)
	}
	return etags
}

// withAnswerHeld runs a request, and calls meanwhile while the answer to the first call of a method is on its way.
func (s *store) withAnswerHeld(method string, request, meanwhile func()) {
	first, answered, resume := make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	s.Steer(func(h *nodetest.HeldCall) error {
		err := h.Send()
		if h.Method != method {
			return err
		}
		select {
		case first <- struct{}{}:
			close(answered)
			<-resume
		default:
		}
		return err
	})
	var running sync.WaitGroup
	defer running.Wait()
	defer close(resume)
	running.Go(request)
	select {
	case <-answered:
	case <-time.After(time.Minute):
		s.T.Fatalf("nobody called %s", method)
	}
	meanwhile()
}

func TestG1_APutIsJudgedByItsBucketAtTheCommit(t *testing.T) {
	for _, size := range []int{3, 2 * backup.MaxSmallObject} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			withStore(t, func(t *testing.T, s *store) {
				s.mustPut(s.east, text("k", "old"))
				put := text("k", "new")
				put.Body = bytes.NewReader(make([]byte, size))
				put.Finish = func() error { s.lockByDefault(); return nil }
				stored := s.mustPut(s.east, put)
				require.Equal(t, []string{"new", "old"}, s.etags("k"))
				require.True(t, stored.Object.Versioned)
				_, err := s.west.DeleteVersion(t.Context(), []byte("k"), stored.Backup.Id, nil)
				require.ErrorIs(t, err, client.Locked)
			})
		})
	}
}

func TestG1_TheLogRefusesACommitThatWasJudgedBeforeAChange(t *testing.T) {
	for _, condition := range []*api.Condition{nil, {Match: "old"}} { // in a group, and with an upload of its own
		withStore(t, func(t *testing.T, s *store) {
			s.mustPut(s.east, text("k", "old"))
			before, put := s.east, text("k", "new")
			put.Object.Condition = condition
			s.withAnswerHeld("buckets.current", func() {
				stored, err := before.Put(t.Context(), put)
				assert.NoError(t, err)
				assert.NotZero(t, stored.GetBackup().GetLockedUntil())
			}, s.lockByDefault)
			require.Equal(t, []string{"new", "old"}, s.etags("k"))
		})
	}
}

func TestG1_AChangeWaitsForACommitThatIsUndecided(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.mustPut(s.east, text("k", "old"))
		s.duringSlowPut(text("k", "new"), false, func() {
			asked := &api.Bucket{Name: bucketName, Versioning: api.Bucket_ENABLED}
			require.NoError(t, s.session(1).ChangeBucket(t.Context(), api.BucketChange_SET_VERSIONING, asked))
			require.Equal(t, []string{"new"}, s.etags("k"), "a version that shows now must stay")
		})
	})
}

func TestG1_ADeleteErasesNothingOnceItsBucketHasVersioning(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.mustPut(s.east, text("k", "old"))
		before := s.west
		s.withAnswerHeld("buckets.current", func() {
			marker, err := before.Delete(t.Context(), []byte("k"), nil)
			assert.NoError(t, err)
			assert.NotNil(t, marker)
		}, s.lockByDefault)
		require.Equal(t, []string{"", "old"}, s.etags("k"))
	})
}

func TestG1_ADeleteKeepsTheNullVersionOnceVersioningIsResumed(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_SUSPENDED})
		s.mustPut(s.east, text("k", "old"))
		before := s.east
		s.lockByDefault()
		_, err := before.Delete(t.Context(), []byte("k"), nil)
		require.NoError(t, err)
		require.Equal(t, []string{"", "old"}, s.etags("k"))
	})
}

func TestG1_APutIntoADeletedBucketChangesNothing(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.lockByDefault()
		before := s.east
		locked := func(value string) *objects.Put {
			put := text("k", value)
			put.Lock = before.DefaultLock()
			return put
		}
		require.NoError(t, s.west.Remove(t.Context()))
		_, err := before.Put(t.Context(), locked("refused"))
		require.ErrorIs(t, err, objects.ErrNoBucket)
		require.Zero(t, s.backups())

		s.change(api.BucketChange_CREATE, new(api.Bucket))
		s.mustPut(s.west, text("k", "second"))
		require.Zero(t, s.mustPut(before, locked("late")).Backup.LockedUntil, "the new bucket locks nothing")
		s.requireShows("k", "late")
	})
}

func TestG3_TheCommitCarriesTheLegalHold(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
		s.change(api.BucketChange_SET_LOCK, new(api.Bucket))
		for _, put := range []*objects.Put{text("k", "whole"), s.beginUpload("k", "in parts").completion()} {
			put.Object.LegalHold = true
			stored := s.mustPut(s.east, put)
			require.True(t, slices.ContainsFunc(stored.Backup.Holds, objects.IsOwnHold))
			atTwin, err := s.west.Find(t.Context(), nameOf("k"), nil)
			require.NoError(t, err)
			require.Len(t, atTwin.Backup.Holds, 1)
			require.Equal(t, "endpoint-east for S3 key databases", atTwin.Backup.Holds[0].PlacedBy)
			_, err = s.west.DeleteVersion(t.Context(), []byte("k"), stored.Backup.Id, nil)
			require.ErrorIs(t, err, client.Locked)
			require.NoError(t, s.west.SetHold(t.Context(), stored, false))
			_, err = s.west.DeleteVersion(t.Context(), []byte("k"), stored.Backup.Id, nil)
			require.NoError(t, err)
		}
	})
}

func TestF52_ANewBucketHasNoUploadOfAnEarlierOne(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		ctx, upload := t.Context(), &api.Object{Kind: api.Object_UPLOAD, Key: []byte("dump")}
		isOpen := func() bool {
			found, err := s.east.Find(ctx, upload.Name(), nil)
			require.NoError(t, err)
			return found != nil
		}
		s.mustPut(s.east, &objects.Put{Object: upload})
		s.change(api.BucketChange_CREATE, new(api.Bucket))
		require.True(t, isOpen(), "to create a bucket that exists changes nothing")

		// An endpoint dies after these steps of Remove.
		mark := &api.Bucket{Name: bucketName, Closing: 1}
		s.change(api.BucketChange_SET_CLOSING, mark)
		require.NoError(t, s.session(0).ChangeBucket(ctx, api.BucketChange_DELETE, mark))
		s.change(api.BucketChange_CREATE, new(api.Bucket))
		require.False(t, isOpen())
	})
}
