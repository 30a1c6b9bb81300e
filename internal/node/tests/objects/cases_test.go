//go:build unix

package objects_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/objects"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const patientsKey = "patients/41"

// caseOverALockedVersion stores a locked version of patientsKey, and opens a case for that.
func (s *store) caseOverALockedVersion() *client.Case {
	s.change(api.BucketChange_SET_VERSIONING, &api.Bucket{Versioning: api.Bucket_ENABLED})
	s.change(api.BucketChange_SET_LOCK, new(api.Bucket))
	locked := text(patientsKey, "scan")
	locked.Lock = objects.LockUntil(time.Now().AddDate(1, 0, 0).UnixMilli())
	s.mustPut(s.east, locked)
	opened, err := s.Client("").OpenCase(s.T.Context(), "DSR", []string{patientsKey}, []string{"*"}, time.Time{})
	require.NoError(s.T, err)
	return opened
}

func TestF53_ARedactionUncoversNoLockedVersion(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		opened := s.caseOverALockedVersion()
		newer := vault.BackupID(s.mustPut(s.west, text(patientsKey, "blank")).Backup.Id)
		_, _, err := s.Client("").RedactCase(t.Context(), newer, opened)
		require.ErrorIs(t, err, client.Locked)
		found := nodetest.Collect(t, s.Client("").SearchCase(t.Context(), opened))
		require.Contains(t, found[1].Protected, "delete the key over S3")

		_, err = s.west.Delete(t.Context(), []byte(patientsKey), nil)
		require.NoError(t, err)
		_, _, err = s.Client("").RedactCase(t.Context(), newer, opened)
		require.NoError(t, err)
		require.Empty(t, s.pages(s.east, "", "", false))
	})
}

func TestF53_AMarkerOverALockedVersionIsRetainedWithIt(t *testing.T) {
	withStore(t, func(t *testing.T, s *store) {
		opened, officer := s.caseOverALockedVersion(), s.Client("")
		_, err := s.west.Delete(t.Context(), []byte(patientsKey), nil)
		require.NoError(t, err)
		require.ErrorIs(t, officer.CloseCase(t.Context(), opened), client.Locked)
		time.Sleep(2 * time.Minute) // the nodes look at open cases by themselves
		now, err := officer.Case(t.Context(), opened.Reference)
		require.NoError(t, err)
		require.NotZero(t, now.RetainedUntil)
	})
}
