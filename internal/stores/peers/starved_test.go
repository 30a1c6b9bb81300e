package peers_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/peers"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestOnlyANodeThatIsStarvedAloneIsDemoted(t *testing.T) {
	for name, test := range map[string]struct {
		waited, stolen int64 // seconds for each second of work
		inRush         int
		oneHost        bool
		demoted        bool
	}{
		"by a hypervisor":            {waited: 1, stolen: 1, inRush: 1, demoted: true},
		"by other programs":          {waited: 3, inRush: 1, demoted: true},
		"only busy":                  {waited: 1, inRush: 1},
		"like all of its cell":       {waited: 3, inRush: 8},
		"on its cellmates' own host": {waited: 3, inRush: 1, oneHost: true},
	} {
		t.Run(name, func(t *testing.T) {
			slowness := &peers.Slowness{TryDisk: func() {}, OnSlow: func(vault.NodeID, bool) {}}
			simulateCells(t, 1, 8, slowness, func(t *testing.T, network *testnet.Memory, nodes []*node) {
				began := time.Now().Add(-time.Hour)
				slowness.ReadCPU = func() peers.CPUTimes {
					ran := time.Since(began)
					starved := int64(min(ran, time.Hour+10*time.Second)) // and then the host recovers
					return peers.CPUTimes{Ran: ran, Waited: time.Duration(starved * test.waited), Busy: ran, Stolen: time.Duration(starved * test.stolen)}
				}
				if !test.oneHost {
					moveToOwnHosts(t, network, nodes)
				}
				for range 1000 {
					for _, n := range nodes[:test.inRush] {
						require.Zero(t, call(t, n.Node(n.Self().NodeID())))
					}
					time.Sleep(5 * time.Millisecond)
				}
				for i, n := range nodes {
					require.Equal(t, i == 0 && test.demoted, n.Demoted(), "node %d", i)
				}
				nodes[0].calls.Store(0)
				require.Zero(t, call(t, site.Twin(nodes[8])))
				require.Equal(t, test.demoted, nodes[0].calls.Load() == 0, "whether its partner at the twin calls another")

				time.Sleep(2 * time.Minute)
				require.False(t, nodes[0].Demoted())
			})
		})
	}
}

func moveToOwnHosts(t *testing.T, network *testnet.Memory, nodes []*node) {
	for i, n := range nodes {
		n.Self().Address = fmt.Sprint("host", i, ":1")
		listener, err := network.Listen(n.Self().Address)
		require.NoError(t, err)
		go func() { assert.NoError(t, n.server.Serve(listener)) }()
	}
}
