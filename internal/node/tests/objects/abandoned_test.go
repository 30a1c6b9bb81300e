//go:build unix

package objects_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/backup"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// sender is the client of one request.
type sender struct {
	sent              time.Time
	hungUp, overtaken bool
}

func (s *sender) Waits() bool           { return !s.hungUp }
func (s *sender) Sent(string) time.Time { return s.sent }
func (s *sender) NoteOvertaken(string)  { s.overtaken = true }

// from returns the bucket as a request of some client sees it.
func (s *store) from(at int, who *sender) *objects.Bucket {
	session := s.session(at)
	session.Sender = who
	b, err := session.Bucket(s.T.Context(), bucketName)
	require.NoError(s.T, err)
	return b
}

func (s *store) now(at int) *objects.Bucket { return s.from(at, &sender{sent: time.Now()}) }

// writes replace or remove the key "k".
var writes = map[string]func(*testing.T, *objects.Bucket) error{
	"a small put": func(t *testing.T, b *objects.Bucket) error {
		_, err := b.Put(t.Context(), text("k", "older"))
		return err
	},
	"a large put": func(t *testing.T, b *objects.Bucket) error {
		put := text("k", "older")
		put.Body = bytes.NewReader(make([]byte, 2*backup.MaxSmallObject))
		_, err := b.Put(t.Context(), put)
		return err
	},
	"a delete": func(t *testing.T, b *objects.Bucket) error {
		_, err := b.Delete(t.Context(), []byte("k"), nil)
		return err
	},
}

func TestMA1_AWriteThatNobodyWaitsForChangesNothing(t *testing.T) {
	withStoreAt(t, vault.LineLevel, func(t *testing.T, s *store) {
		s.mustPut(s.now(1), text("k", "newer"))
		for name, write := range writes {
			require.ErrorIs(t, write(t, s.from(0, &sender{sent: time.Now(), hungUp: true})), objects.ErrHungUp, name)
			s.requireShows("k", "newer")
		}
	})
}

func TestMA1_AWriteNeverReplacesAVersionThatWasSentLater(t *testing.T) {
	for _, versioning := range []api.Bucket_Versioning{api.Bucket_NEVER, api.Bucket_ENABLED, api.Bucket_SUSPENDED} {
		for _, clock := range []time.Duration{0, 10 * time.Minute, -10 * time.Minute} {
			t.Run(fmt.Sprint(versioning, " with a clock off by ", clock), func(t *testing.T) {
				withStoreAt(t, vault.ProofLevel, func(t *testing.T, s *store) {
					if versioning != api.Bucket_NEVER {
						s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: versioning})
					}
					signed := time.Now().Add(clock)
					time.Sleep(20 * time.Second)
					s.mustPut(s.from(1, &sender{sent: time.Now().Add(clock)}), text("k", "newer"))
					for name, write := range writes {
						late := &sender{sent: signed}
						require.ErrorIs(t, write(t, s.from(0, late)), objects.ErrOvertaken, name)
						require.True(t, late.overtaken, name)
						s.requireShows("k", "newer")
					}
					for name, write := range writes {
						require.NoError(t, write(t, s.from(0, &sender{sent: time.Now().Add(clock)})), name)
					}
				})
			})
		}
	}
}

func TestMA1_AnEndpointThatFreezesAfterItsLastLookErasesNothing(t *testing.T) {
	withStoreAt(t, vault.ProofLevel, func(t *testing.T, s *store) {
		put, frozen := text("k", "older"), s.now(0)
		put.Finish = func() error {
			time.Sleep(20 * time.Second)
			s.mustPut(s.now(1), text("k", "newer"))
			return nil
		}
		_, err := frozen.Put(t.Context(), put)
		require.ErrorIs(t, err, objects.ErrOvertaken)
		s.requireShows("k", "newer")
	})
}

func TestMA1_AFastClockKeepsNobodyElseFromAKey(t *testing.T) {
	withStoreAt(t, vault.ProofLevel, func(t *testing.T, s *store) {
		for name, write := range writes {
			s.mustPut(s.from(1, &sender{sent: time.Now().Add(10 * time.Minute)}), text("k", "from the future"))
			require.NoError(t, write(t, s.now(0)), name)
		}
	})
}

func TestMA1_NoDateIsStoredBeforeTheUpgradeIsFinished(t *testing.T) {
	withStoreAt(t, vault.LineLevel, func(t *testing.T, s *store) {
		require.Zero(t, s.mustPut(s.now(0), text("k", "v")).Object.Sent)
	})
}

func TestMA4_AWriteCallsOffADeletionThatWasLeftHalfDone(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		for at := range 2 {
			mark := &api.Bucket{Closing: 7}
			s.change(api.BucketChange_SET_CLOSING, mark)
			s.mustPut(s.bucket(at), text("k", "v"))
			assert.Zero(t, s.bucket(at).Closing)
			require.ErrorIs(t, s.session(at).ChangeBucket(t.Context(), api.BucketChange_DELETE, mark), vault.Locked)
			s.requireShows("k", "v")
		}
	})
}

func TestKnownBug_MA1_AStaleWriteErasesANewerObjectBelowLevel5(t *testing.T) {
	var err error
	withStoreAt(t, vault.LineLevel, func(t *testing.T, s *store) {
		stale := s.now(0)
		time.Sleep(time.Minute)
		s.mustPut(s.now(1), text("k", "newer"))
		_, err = stale.Delete(t.Context(), []byte("k"), nil)
	})
	knowntest.Expect(t, err != nil, "a write that a balancer has held up erases no newer object")
}

func TestKnownBug_TS3_ASlowClockReplacesWhatAnotherHasJustPut(t *testing.T) {
	var err error
	withStoreAt(t, vault.ProofLevel, func(t *testing.T, s *store) {
		s.mustPut(s.now(1), text("k", "v"))
		_, err = s.from(0, &sender{sent: time.Now().Add(-time.Minute)}).Delete(t.Context(), []byte("k"), nil)
	})
	knowntest.Expect(t, err == nil, "a client whose clock is within 15 minutes can delete an object")
}

func TestMA1_ACompletionOutlastsItsClientsPatience(t *testing.T) {
	withStoreAt(t, vault.ProofLevel, func(t *testing.T, s *store) {
		upload := s.mustPut(s.east, &objects.Put{Object: &api.Object{Kind: api.Object_UPLOAD, Key: []byte("k")}}).Backup.Id
		part := text("k", "v")
		part.Object.Kind, part.Object.Upload, part.Object.Part = api.Object_PART, upload, 1
		whole := &objects.Put{Object: &api.Object{Key: []byte("k"), Etag: "v", Upload: upload}}
		whole.Joined = append(whole.Joined, s.mustPut(s.east, part))
		s.mustPut(s.from(0, &sender{sent: time.Now(), hungUp: true}), whole)
		s.requireShows("k", "v")
	})
}

func TestTS4_AKeyNamesOnlyItsOwnObject(t *testing.T) {
	withStoreAt(t, vault.ProofLevel, func(t *testing.T, s *store) {
		ids := map[string]client.BackupID{}
		for _, key := range []string{
			"d/e", "d//e", "d/e/", "C:/Docs/Plan", "C:/docs/plan", "/abs", "a[1]", "a1", "fullest", "x/./y", "x/_/y",
		} {
			ids[key] = client.BackupID(s.mustPut(s.east, text(key, key)).Backup.Id)
		}
		c := s.Client("")
		for key, id := range ids {
			for _, job := range []string{key, id.String()} {
				chosen, err := c.Newest(t.Context(), client.NewestOptions{Source: source, Job: job, ToErase: true})
				require.NoError(t, err, key)
				require.Equal(t, id, chosen.ID, key)
			}
		}
		for _, absent := range []string{"abs", "d/*", "c:/docs/plan"} {
			_, err := c.Newest(t.Context(), client.NewestOptions{Source: source, Job: absent})
			require.ErrorIs(t, err, client.NotFound, absent)
		}
	})
}
