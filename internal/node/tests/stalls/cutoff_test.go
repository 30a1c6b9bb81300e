//go:build unix

package stalls_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Only a backup that the node has just taken is held up, so each node is cut off in turn.
func TestKnownBug_N78a_AnEntryNodeThatOnlyClientsReachStallsBackups(t *testing.T) {
	t.Parallel()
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

func TestAnEntryNodeCutOffAtAnyStepOfABackupStallsItTwoSecondsAtMost(t *testing.T) {
	for _, step := range []string{"keys.fetch", "shard.put", "twin.relay", "rebuild.raise"} {
		for kind, input := range map[string]client.Input{"stream": nodetest.Noise(1, 40<<10), "small": nodetest.Rota()} {
			t.Run(fmt.Sprint(step, "/", kind), func(t *testing.T) {
				t.Parallel()
				nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) { cutOffAt(s, step, input) })
			})
		}
	}
}

func cutOffAt(s *nodetest.Steered, step string, input client.Input) {
	laptop := s.Client("east")
	s.Save("east", "laptop")
	time.Sleep(20 * time.Second)
	var once sync.Once
	cut := false
	s.Steer(func(call *nodetest.HeldCall) error {
		if call.Method == step && call.FromSite(0) {
			once.Do(func() {
				others := slices.DeleteFunc(slices.Clone(s.Machines), func(m *nodetest.Machine) bool { return m == call.From })
				nodetest.Split([]*nodetest.Machine{call.From}, others)
				cut = true
			})
		}
		return call.Send()
	})
	began := time.Now()
	_, err := laptop.Backup(s.T.Context(), input, client.BackupOptions{Source: "laptop"})
	require.NoError(s.T, err)
	require.True(s.T, cut, "the backup never took that step")
	s.T.Log("the backup took", time.Since(began))
	require.LessOrEqual(s.T, time.Since(began), nodetest.LongestStall)
}
