//go:build unix

package released_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Release 0.4.0 saved "single-4", "twice" and "rivals" to source "wal". Release 0.5.0 then saved "single-5",
// "twice" again, and "rivals" with other bytes. All but that last hold the shared file of the other archives.
func TestR22_NamesThatEarlierReleasesStoredAreTaken(t *testing.T) {
	runStore(t, unpack(t, "store-0.5.0-streams.tar.gz"), func(c *client.Client) {
		shared := storedFiles("wal")["shared"]
		save := func(name, text string) (*client.BackupResult, error) {
			return c.Backup(t.Context(), client.Stream(name, strings.NewReader(text)), client.BackupOptions{Source: "wal", Once: true})
		}
		_, err := save("new", shared)
		require.NoError(t, err)
		for _, name := range []string{"single-4", "single-5", "twice", "new"} {
			found, err := c.Newest(t.Context(), client.NewestOptions{Source: "wal", Stream: name, Once: true})
			require.NoError(t, err, name)
			again, err := save(name, shared)
			require.NoError(t, err, name)
			require.Equal(t, found.ID, again.ID)
			_, err = save(name, shared+"more")
			require.ErrorIs(t, err, client.Locked, name)
		}
		_, err = save("rivals", shared)
		require.ErrorIs(t, err, client.Locked)
		require.ErrorIs(t, c.WriteWAL(t.Context(), t.Output(), "wal", "rivals", client.ReadOptions{}), client.Locked)
		require.Len(t, nodetest.Collect(t, c.List(t.Context(), "wal")), 7)
	})
}
