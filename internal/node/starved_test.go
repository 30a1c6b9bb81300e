package node_test

import (
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// slowToJoin is the network of a process whose disk hangs once it listens.
type slowToJoin struct {
	wire.Network
	of *process
}

func (n slowToJoin) Listen(address string) (net.Listener, error) {
	n.of.ailing.Store(&ailment{sync: 30 * time.Second})
	return n.Network.Listen(address)
}

// On a starved machine, nodes that are restarted in turn are all catching up at once.
func TestABackupWaitsForNodesThatAreRunningButNotForNodesThatAreGone(t *testing.T) {
	for s, name := range siteNames {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newSettledCluster(t)
				defer c.close()
				own, some := c.client(siteNames[0]), c.site(s)[:3]
				backUp := func() (time.Duration, error) {
					began := time.Now()
					_, err := own.Backup(t.Context(), noise(1, 9<<10), client.BackupOptions{Source: "laptop"})
					return time.Since(began), err
				}
				c.cutPower(some, 100, rand.New(rand.NewPCG(1, 1)))
				took, err := backUp()
				require.ErrorIs(t, err, client.Unavailable)
				require.Less(t, took, 30*time.Second)

				c.prepare(some)
				for _, m := range some {
					m.process.Network = slowToJoin{&c.network, m.process}
				}
				c.run(some)
				time.AfterFunc(20*time.Second, func() { c.ail(nil) })
				took, err = backUp()
				require.NoError(t, err)
				require.Greater(t, took, 20*time.Second, "the nodes were too quick for this test")
			})
		})
	}
}
