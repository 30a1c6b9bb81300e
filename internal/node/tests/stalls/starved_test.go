package stalls_test

import (
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// slowToJoin is the network of a process whose disk hangs once it listens.
type slowToJoin struct {
	wire.Network
	of *nodetest.Process
}

func (n slowToJoin) Listen(address string) (net.Listener, error) {
	n.of.Ailing.Store(&nodetest.Ailment{Sync: 30 * time.Second})
	return n.Network.Listen(address)
}

// On a starved machine, nodes that are restarted in turn are all catching up at once.
func TestABackupWaitsForNodesThatAreRunningButNotForNodesThatAreGone(t *testing.T) {
	for s, name := range nodetest.SiteNames {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := nodetest.NewSettledCluster(t)
				defer c.Close()
				own, some := c.Client(nodetest.SiteNames[0]), c.Site(s)[:3]
				backUp := func() (time.Duration, error) {
					began := time.Now()
					_, err := own.Backup(t.Context(), nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "laptop"})
					return time.Since(began), err
				}
				c.CutPower(some, 100, rand.New(rand.NewPCG(1, 1)))
				took, err := backUp()
				require.ErrorIs(t, err, client.Unavailable)
				require.Less(t, took, 30*time.Second)

				c.Prepare(some)
				for _, m := range some {
					m.Process.Network = slowToJoin{&c.Network, m.Process}
				}
				c.Run(some)
				time.AfterFunc(20*time.Second, func() { c.Ail(nil) })
				took, err = backUp()
				require.NoError(t, err)
				require.Greater(t, took, 20*time.Second, "the nodes were too quick for this test")
			})
		})
	}
}
