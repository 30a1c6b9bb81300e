package limits_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// putBehind starts the first site again, so that all that it sends to the other crosses a link.
func putBehind(t *testing.T, c *nodetest.Cluster, between *link) {
	east, near := c.Site(nodetest.East), map[string]bool{}
	for _, m := range east {
		near[m.Config.Self().Address] = true
	}
	c.CutPower(east, 100, rand.New(rand.NewPCG(1, 1)))
	c.Prepare(east)
	for _, m := range east {
		m.Process.Network = linked{Network: &c.Network, up: between, near: near}
	}
	c.Run(east)
	require.NoError(t, c.Client("").WaitHealthy(t.Context(), nodetest.Patience))
}

// The link needs 20 s for one backup, and 160 s for one from each node.
func TestLI1_AFullLinkBetweenTheSitesCarriesEachPackOnceAndStatusSaysSo(t *testing.T) {
	const machines, size = 12, 2 << 20
	withCluster(t, func(t *testing.T, c *nodetest.Cluster) {
		between := &link{bytesPerSecond: 100 << 10, buffer: time.Minute, mostSegments: 2}
		putBehind(t, c, between)
		outcome := make(chan error, 1)
		go func() { outcome <- crowd{&c.Network, machines, between.timeFor(machines*size) * 3 / 2}.backUp(c, size) }()

		time.Sleep(time.Minute)
		user := c.Client("east")
		status, err := user.Status(t.Context())
		require.NoError(t, err)
		require.Empty(t, status.Problems)
		require.Contains(t, strings.Join(status.Warnings, "\n"), "The link between the sites is full")
		began := time.Now()
		_, err = user.Backup(t.Context(), nodetest.Noise(99, 9<<10), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)
		require.Less(t, time.Since(began), 5*time.Second, "in simulated time, a small backup passes the large ones")

		require.NoError(t, <-outcome)
		require.Less(t, between.carriedBytes()*85/100, machines*size)
	})
}

func TestTU1_BackupsThatWaitForAFullLinkOutlastAShortCut(t *testing.T) {
	withCluster(t, func(t *testing.T, c *nodetest.Cluster) {
		putBehind(t, c, &link{bytesPerSecond: 100 << 10, buffer: time.Minute, mostSegments: 2})
		outcome := make(chan error, 1)
		go func() { outcome <- crowd{&c.Network, 4, 10 * time.Minute}.backUp(c, 4<<20) }()
		time.Sleep(30 * time.Second)
		nodetest.Split(c.Site(nodetest.East), c.Site(nodetest.West))
		time.Sleep(40 * time.Second)
		nodetest.Join(c.Site(nodetest.East), c.Site(nodetest.West))
		require.NoError(t, <-outcome)
	})
}
