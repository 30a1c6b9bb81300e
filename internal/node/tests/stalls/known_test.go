//go:build unix

package stalls_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Only a backup that the node has just taken is held up, so each node is cut off in turn.
func TestKnownBug_V10_AnEntryNodeThatOnlyClientsReachStallsBackups(t *testing.T) {
	var slowest time.Duration
	synctest.Test(t, func(t *testing.T) {
		c, admin, _ := nodetest.HealthyCluster(t)
		defer c.Close()
		for i := 0; i < len(c.Machines) && slowest <= nodetest.LongestStall; i++ {
			var loads []*load
			for seed := range uint64(8) {
				loads = append(loads, startLoad(c, 2*seed))
				time.Sleep(16 * time.Millisecond)
			}
			victim, others := c.Machines[i:i+1], slices.Delete(slices.Clone(c.Machines), i, i+1)
			nodetest.Split(victim, others)
			time.Sleep(500 * time.Millisecond)
			for _, l := range loads {
				l.stopped.Store(true)
			}
			for _, l := range loads {
				slowest = max(slowest, l.finish())
			}
			nodetest.Join(victim, others)
			require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		}
	})
	knowntest.Expect(t, slowest <= nodetest.LongestStall, fmt.Sprint("no backup takes over 2 s; the slowest took ", slowest))
}
