package browsing_test

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF128_AParkedBackupIsNotTakenForErasedWhileItsSiteRestarts(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		nodetest.Split(s.Site(0), s.Site(1))
		time.Sleep(10 * time.Second)
		parked, err := s.Client("east").Backup(t.Context(), nodetest.Text("chart"), client.BackupOptions{Source: "ward", Park: true})
		require.ErrorIs(t, err, client.OneSite)
		backup := s.Client("").OpenFS(t.Context(), parked.ID, client.ReadOptions{})
		defer backup.Close()
		read := func() error {
			_, err := fs.ReadDir(backup, ".")
			return err
		}
		require.NoError(t, read())

		s.Halt(s.Site(0))
		time.Sleep(2 * time.Minute) // its lease fails, and then it is opened anew
		require.ErrorIs(t, read(), client.Unavailable)
		s.Boot(s.Site(0))
		nodetest.Join(s.Site(0), s.Site(1))
		s.Healthy()
		require.NoError(t, read())

		_, err = s.Client("").Erase(t.Context(), parked.ID)
		require.NoError(t, err)
		require.ErrorIs(t, read(), client.NotFound)
	})
}
