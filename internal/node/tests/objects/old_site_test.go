//go:build unix

package objects_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// East goes back to images of whole machines, and the link is cut. Its endpoint reaches both sites.
func TestF54_AnEndpointGivesNoOldAnswerWhileItReachesTheTwin(t *testing.T) {
	changeObject := func(change *api.ObjectChange) func(*store, []byte) error {
		return func(s *store, id []byte) error { return s.west.Change(s.T.Context(), id, change) }
	}
	for name, change := range map[string]func(s *store, id []byte) error{
		"nothing":    func(*store, []byte) error { return nil },
		"revocation": func(s *store, _ []byte) error { return s.Client("").RevokeS3Key(s.T.Context(), s.key.Name) },
		"hold":       changeObject(&api.ObjectChange{Action: api.ObjectChange_HOLD}),
		"tags":       changeObject(&api.ObjectChange{Action: api.ObjectChange_TAG, Tags: map[string]string{"ward": "7"}}),
		"lock": func(s *store, id []byte) error {
			return changeObject(&api.ObjectChange{Action: api.ObjectChange_LOCK, Lock: objects.LockUntil(time.Now().Add(time.Hour).UnixMilli())})(s, id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withStore(t, func(t *testing.T, s *store) {
				east, stored := s.Site(0), s.mustPut(s.west, text("scan", "bytes"))
				time.Sleep(nodetest.SettleTime)
				images := s.CopyDisks(east)
				require.NoError(t, change(s, stored.Backup.Id))
				s.PutBack(east, images)
				s.Prepare(east)
				nodetest.Split(east, s.Site(1))
				s.Run(east)
				time.Sleep(nodetest.SettleTime)
				if err := s.findAtEast("scan"); name == "nothing" {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, vault.Unavailable)
				}
			})
		})
	}
}

func (s *store) findAtEast(key string) error {
	session, err := s.endpoints[0].Open(s.T.Context(), s.key.AccessKey, bucketName)
	if err != nil {
		return err
	}
	bucket, err := session.Bucket(s.T.Context(), bucketName)
	require.NoError(s.T, err)
	_, err = bucket.Find(s.T.Context(), nameOf(key), nil)
	return err
}
