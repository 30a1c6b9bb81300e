package stalls_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const ownKeyDir = "/keys"

// withOwnKeyDisk gives a test a healthy cluster, and a follower whose keys have a folder of their own.
func withOwnKeyDisk(t *testing.T, test func(*testing.T, *nodetest.Cluster, *client.Client, *nodetest.Machine)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, admin, leaders := nodetest.HealthyCluster(t)
		defer c.Close()
		victim := c.Site(0)[slices.IndexFunc(c.Site(0), func(m *nodetest.Machine) bool { return name(m) != leaders[0] })]
		c.Restart([]*nodetest.Machine{victim}, func() { victim.Config.KeyDir = ownKeyDir })
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		test(t, c, admin, victim)
	})
}

func TestANodeWhoseKeyDiskHangsIsDemoted(t *testing.T) {
	withOwnKeyDisk(t, func(t *testing.T, c *nodetest.Cluster, admin *client.Client, victim *nodetest.Machine) {
		load := startLoad(c, 1)
		time.Sleep(time.Second)
		victim.Process.Ailing.Store(&nodetest.Ailment{Hung: ownKeyDir})
		time.Sleep(3 * nodetest.Outage)
		status, err := admin.Status(t.Context())
		victim.Process.Ailing.Store(nil)
		load.finish()
		require.NoError(t, err)
		require.Equal(t, []string{name(victim)}, status.Sites[0].NodesSlow)
	})
}

func TestStatusNamesAStateFolderThatHasFilledUp(t *testing.T) {
	withOwnKeyDisk(t, func(t *testing.T, _ *nodetest.Cluster, admin *client.Client, victim *nodetest.Machine) {
		victim.Process.Ailing.Store(&nodetest.Ailment{Full: nodetest.StateDir})
		_, err := admin.Backup(t.Context(), nodetest.Noise(1, 1<<10), client.BackupOptions{Source: "db", Lock: client.Span{Duration: time.Hour}})
		require.NoError(t, err)
		for began, problems := time.Now(), ""; !strings.Contains(problems, name(victim)+": Its state folder takes no new files"); time.Sleep(time.Second) {
			require.Less(t, time.Since(began), nodetest.Patience, problems)
			status, err := admin.Status(t.Context())
			require.NoError(t, err)
			problems = strings.Join(status.Problems, "\n")
		}
		victim.Process.Ailing.Store(nil)
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
	})
}

func TestStatusNamesAStateFolderThatFails(t *testing.T) {
	withOwnKeyDisk(t, func(t *testing.T, _ *nodetest.Cluster, admin *client.Client, victim *nodetest.Machine) {
		victim.Process.Ailing.Store(&nodetest.Ailment{Broken: nodetest.StateDir})
		time.Sleep(time.Minute)
		status, err := admin.Status(t.Context())
		require.NoError(t, err)
		require.False(t, status.Healthy)
		require.Contains(t, strings.Join(status.Problems, "\n"), name(victim)+": It cannot write its state folder")
		victim.Process.Ailing.Store(nil)
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
	})
}
