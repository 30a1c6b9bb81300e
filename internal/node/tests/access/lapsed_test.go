//go:build unix

package access_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestASourceIsStillMissedOnceItsLastBackupHasExpired(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("east")
		_, err := admin.Backup(ctx, nodetest.Text("rows"), client.BackupOptions{Source: "db", Keep: client.Span{Duration: 20 * time.Second}})
		require.NoError(t, err)
		_, err = admin.Erase(ctx, s.Save("east", "erased"))
		require.NoError(t, err)
		s.Await("it has expired", func() bool { time.Sleep(time.Second); return len(s.ListedAt(0)) == 0 })
		missed := func(at string, window time.Duration) (names []string) {
			made, err := report.Make(ctx, s.Client(at), report.Last(window), time.UTC)
			require.NoError(t, err)
			for _, source := range made.Missed {
				names = append(names, source.Name)
			}
			return names
		}
		require.Equal(t, []string{"db"}, missed("east", 3*time.Second))
		require.Equal(t, []string{"db"}, missed("west", 3*time.Second))
		require.Empty(t, missed("east", 24*time.Hour), "it did back up in that window")
		loseEast(s)
		require.Equal(t, []string{"db"}, missed("east", 3*time.Second), "a site that was copied from its twin")

		_, err = s.Client("").Invite(ctx, []client.Grant{{Name: "db", Roles: client.RoleSource}}, time.Hour)
		require.NoError(t, err)
		_, err = s.Client("").Revoke(ctx, "db")
		require.NoError(t, err)
		require.Empty(t, missed("", 3*time.Second), "it is retired")
	})
}

func TestASourceWhoseOlderBackupsHaveExpiredIsNotNew(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("east")
		from := time.Now().UTC().Add(2 * time.Minute).Truncate(time.Minute)
		var window report.Period
		require.NoError(t, window.Set(from.Format("15:04")+"-"+from.Add(time.Minute).Format("15:04")))
		_, err := admin.Backup(ctx, nodetest.Text("rows"), client.BackupOptions{Source: "db", Keep: client.Span{Duration: 5 * time.Minute}})
		require.NoError(t, err)
		time.Sleep(4 * time.Minute)
		s.Save("east", "db")
		missed := func() int {
			made, err := report.Make(ctx, admin, window, time.UTC)
			require.NoError(t, err)
			return len(made.Missed)
		}
		require.Equal(t, 1, missed())
		time.Sleep(time.Minute)
		s.Await("the first has expired", func() bool { time.Sleep(time.Second); return len(s.ListedAt(0)) == 1 })
		require.Equal(t, 1, missed(), "a source that had a backup by the window's end is expected in it")
	})
}
