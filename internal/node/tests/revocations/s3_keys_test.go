package revocations_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestZ17_OneSiteAloneStopsTheS3KeysOfWhomItSuspends(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		keys := map[string]string{}
		for _, name := range []string{"ana", "ben", "cleo"} {
			key, err := c.Issue(name, client.RoleAdmin)[nodetest.East].IssueS3Key(c.Ctx, name+"'s", "db-*")
			require.NoError(t, err)
			keys[name] = key.AccessKey
		}
		working := func(site string) (names []string) {
			time.Sleep(nodetest.SettleTime)
			for name, key := range keys {
				session, err := c.Client(site).ObjectStore().Open(c.Ctx, key, "db-1")
				require.NoError(t, err)
				if session != nil {
					names = append(names, name)
				}
			}
			return names
		}

		c.StopSite(nodetest.West)
		var stopped []string
		for name, keep := range map[string]bool{"ana": false, "ben": true} {
			options := client.RevokeOptions{KeepS3Keys: keep}
			options.EndedS3Key = func(name string) { stopped = append(stopped, name) }
			_, err := c.Client("east").RevokeWith(c.Ctx, name, options)
			require.ErrorIs(t, err, client.OneSite)
		}
		require.Equal(t, []string{"ana's"}, stopped)
		require.ElementsMatch(t, []string{"ben", "cleo"}, working("east"))

		c.StartSite(nodetest.West)
		require.ElementsMatch(t, []string{"ben", "cleo"}, working("west"))
		c.Must(c.Client("").Resume(c.Ctx, "ana"))
		require.Len(t, working("east"), 3)
	})
}

func TestTL6_ASuspensionStopsNoKeyOfALaterCredentialOfThatName(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		issue := func(name string) string {
			key, err := c.Issue("bob", client.RoleAdmin)[nodetest.East].IssueS3Key(c.Ctx, name, "db-*")
			require.NoError(t, err)
			return key.AccessKey
		}
		old := issue("old")
		c.StopSite(nodetest.West)
		suspended, err := c.Client("east").RevokeWith(c.Ctx, "bob", client.RevokeOptions{})
		require.ErrorIs(t, err, client.OneSite)
		c.StartSite(nodetest.West)
		time.Sleep(nodetest.SettleTime)
		c.Must(c.Client("").RevokeWith(c.Ctx, suspended[0].Serial, client.RevokeOptions{KeepS3Keys: true}))

		for key, works := range map[string]bool{old: false, issue("fresh"): true} {
			time.Sleep(nodetest.SettleTime)
			session, err := c.Client("").ObjectStore().Open(c.Ctx, key, "db-1")
			require.NoError(t, err)
			require.Equal(t, works, session != nil)
		}
	})
}
