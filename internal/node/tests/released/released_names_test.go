//go:build unix

package released_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/policy"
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

func TestF330a_ABackupOf050GivesWayOnlyToOneOfTheSameName(t *testing.T) {
	s := startStore(t, unpack(t, "store-0.5.0-streams.tar.gz"))
	defer s.stop()
	c := s.tester("")
	rules := &client.PolicyRules{Sources: []string{"*"}, Zone: "UTC", Within: 1, Tiers: []*client.PolicyTier{{}, {}, {}, {}}}
	nameOf := map[client.BackupID]string{}
	for _, l := range nodetest.Collect(t, c.Backups(t.Context(), client.ListOptions{Source: "wal", Details: true})) {
		require.NotNil(t, l.Details)
		nameOf[l.ID] = l.Details.Top
	}
	expiring := func() (names []string) {
		for _, effect := range nodetest.Collect(t, c.PreviewPolicies(t.Context(), &client.Policies{Policies: []*policy.Policy{{Name: "p", Rules: rules}}})) {
			if !effect.Expires.IsZero() {
				names = append(names, nameOf[effect.Backup.ID])
			}
		}
		return names
	}
	require.Empty(t, expiring(), "their manifests have not been read")
	_, err := c.FinishUpgrade(t.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool { return len(expiring()) > 0 }, 3*time.Minute, 100*time.Millisecond)
	require.ElementsMatch(t, []string{"twice", "rivals"}, expiring())
}
