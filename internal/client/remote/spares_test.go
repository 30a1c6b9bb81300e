package remote

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

func TestASmallBackupSoonDialsAStandInForAnEntryNodeThatSaysNothing(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		hosts       int
		trip, queue time.Duration
		paused      []int // by their places in the cell
		dials       int64
		before      time.Duration
	}{
		"all are well":                {hosts: 8, dials: 1, before: spareAfter},
		"the entry node is mute":      {hosts: 8, paused: []int{1}, dials: 2, before: 2 * spareAfter},
		"and so is its stand-in":      {hosts: 8, paused: []int{1, 5}, dials: 3, before: 3 * spareAfter},
		"the client is far away":      {hosts: 8, trip: 100 * ms, queue: 200 * ms, dials: 1, before: hedgeAfter},
		"all are behind":              {hosts: 8, queue: 380 * ms, dials: 1 + mostSpares, before: hedgeAfter},
		"all are behind, on one host": {hosts: 1, queue: 380 * ms, dials: 1, before: hedgeAfter},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := mapOfThree()
				m.Nodes = m.Nodes[2:]
				for i := range 8 {
					address := fmt.Sprintf("host-%d:%d", i%c.hosts, i+1)
					m.Nodes = append(m.Nodes, &site.Node{Id: uint32(10 + i), Name: fmt.Sprint("n", i), Address: address})
				}
				network := &ailing{queue: c.queue, before: func(ctx context.Context, _ string) error {
					pace.Sleep(ctx, c.trip)
					return nil
				}}
				timed := &TimedNetwork{Network: network}
				cluster := serveMap(t, m, timed)
				cluster.Watch(timed)
				cluster.spread = 0
				for _, place := range c.paused {
					t.Cleanup(network.Pause(m.Members(0, 0)[place].Address))
				}
				began := time.Now()
				route := asBackup(cluster).At(0).Together("laptop")
				require.NoError(t, route.Do(t.Context(), func(vault.Site, wire.Caller) error {
					require.Less(t, time.Since(began), c.before)
					return nil
				}))
				require.Equal(t, c.dials, network.dials.Load())
			})
		})
	}
}
