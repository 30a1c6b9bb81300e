package shapes_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// East is on images of whole machines, and only the client reaches the three nodes that still run at west.
func TestR8_ASiteIsNotReplacedThroughOneThatTheClientCanSeeToBeOld(t *testing.T) {
	t.Parallel()
	for name, since := range map[string]func(*nodetest.Steered, client.BackupID) error{
		"nothing": nil,
		"a backup": func(s *nodetest.Steered, _ client.BackupID) error {
			s.Save("west", "later")
			return nil
		},
		"an erasure": func(s *nodetest.Steered, id client.BackupID) error {
			_, err := s.Client("").Erase(s.T.Context(), id)
			return err
		},
		"a hold": func(s *nodetest.Steered, id client.BackupID) error {
			_, err := s.Client("").Hold(s.T.Context(), id, "inquest", "the coroner asks")
			return err
		},
		"a policy": func(s *nodetest.Steered, _ client.BackupID) error {
			s.SetPolicy(time.Hour, 0)
			return nil
		},
		"a credential": func(s *nodetest.Steered, _ client.BackupID) error {
			_, err := s.Client("").Issue(s.T.Context(), []client.Grant{{Name: "db", Roles: client.RoleSource}})
			return err
		},
		"a bucket": func(s *nodetest.Steered, _ client.BackupID) error {
			keys, err := s.Client("").S3Keys(s.T.Context())
			require.NoError(s.T, err)
			session, err := s.Client("").ObjectStore().Open(s.T.Context(), keys[0].AccessKey, "db-1")
			require.NoError(s.T, err)
			return session.ChangeBucket(s.T.Context(), api.BucketChange_CREATE, &api.Bucket{Name: "db-1"})
		},
		"an S3 key": func(s *nodetest.Steered, _ client.BackupID) error {
			_, err := s.Client("").IssueS3Key(s.T.Context(), "databases", "db-*")
			return err
		},
		"a job": func(s *nodetest.Steered, _ client.BackupID) error {
			return s.Client("").SetJob(s.T.Context(), &client.Job{Name: "homes", Sources: []string{"*"}, Paths: []string{"/home"}, Window: "22:00-06:00"})
		},
		"a quota": func(s *nodetest.Steered, _ client.BackupID) error {
			return s.Client("").SetQuota(s.T.Context(), client.Quota{Sources: "*", Bytes: 1 << 30})
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				id := s.Save("east", "records")
				_, err := s.Client("").Issue(t.Context(), []client.Grant{{Name: "earlier", Roles: client.RoleSource}})
				require.NoError(t, err)
				_, err = s.Client("").IssueS3Key(t.Context(), "earlier", "db-*")
				require.NoError(t, err)
				nodetest.RestartCutOff(s, func() {
					if since != nil {
						require.NoError(t, since(s, id))
					}
				})
				s.Halt(s.Site(1)[3:])
				time.Sleep(nodetest.SettleTime)
				admin, change := s.Client("east"), replacing(s, 1)
				if since != nil {
					require.ErrorContains(t, admin.ConfirmLost(t.Context(), change), "may be on old disks")
					change.AcceptLoss = true
				}
				require.NoError(t, admin.ConfirmLost(t.Context(), change))
			})
		})
	}
}

func TestR8_ASurvivorThatHasJustRestartedIsNotCalledOld(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		_, err := s.Client("").Hold(t.Context(), s.Save("east", "records"), "inquest", "the coroner asks")
		require.NoError(t, err)
		s.Halt(s.Site(1)[3:])
		s.Halt(s.Site(0))
		time.Sleep(nodetest.SettleTime)
		admin, change := s.Client("east"), replacing(s, 1)
		s.Boot(s.Site(0)[:3])
		require.ErrorIs(t, admin.ConfirmLost(t.Context(), change), client.Unavailable, "it cannot serve yet")
		s.Boot(s.Site(0)[3:])
		require.NoError(t, admin.ConfirmLost(t.Context(), change))
	})
}
