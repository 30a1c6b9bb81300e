package stalls_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// slowestBesideFreezes makes each freeze just short enough to be outwaited, so that it earns the node more patience for the next.
func slowestBesideFreezes(t *testing.T, victim int, neverDemotes bool) (slowest time.Duration) {
	return slowestOfSteered(t, victim, neverDemotes, nil)
}

func slowestOfSteered(t *testing.T, victim int, neverDemotes bool, hook func(*nodetest.HeldCall) error) time.Duration {
	var slowest time.Duration
	nodetest.WithSteered(t, 1, func(_ *testing.T, s *nodetest.Steered) {
		s.NeverDemotes = neverDemotes
		s.CopyDisks(s.Machines)
		s.Steer(hook)
		s.Ail(&nodetest.Ailment{Delay: time.Millisecond}) // so that a backup takes more than one gap between freezes
		defer s.Ail(nil)
		load := startLoad(s.Cluster, 1)
		for _, tenths := range []int{3, 3, 3, 5, 8, 8, 15, 19, 19, 19, 19, 19} {
			resume := s.Site(0)[victim].Process.Mute()
			time.Sleep(time.Duration(tenths) * time.Second / 10)
			resume()
			time.Sleep(time.Millisecond)
		}
		slowest = load.finish()
	})
	t.Log("the slowest backup took", slowest)
	return slowest
}

func TestN78_ANodeThatFreezesAgainAndAgainStallsBackupsTwoSecondsAtMost(t *testing.T) {
	t.Parallel()
	assert.LessOrEqual(t, slowestBesideFreezes(t, 3, false), nodetest.LongestStall)
}

func TestN78_TheTwinPassesOverAFreezingNodeThatCannotBeDemoted(t *testing.T) {
	t.Parallel()
	var calls, late atomic.Int64
	slowestOfSteered(t, 3, true, func(call *nodetest.HeldCall) error {
		began := time.Now()
		err := call.Send()
		if call.ToCell && call.FromSite(1) {
			calls.Add(1)
			if time.Since(began) > nodetest.LongestStall {
				late.Add(1)
			}
		}
		return err
	})
	assert.NotZero(t, calls.Load())
	assert.Zero(t, late.Load())
}

// The first node leads, the fourth is an entry node, and the last but one is the index's hub.
func TestKnownBug_N78_AFreezingNodeThatCannotBeDemotedStallsBackups(t *testing.T) {
	t.Parallel()
	slowest := max(slowestBesideFreezes(t, 0, true), slowestBesideFreezes(t, 3, true), slowestBesideFreezes(t, 6, true))
	knowntest.Expect(t, slowest <= nodetest.LongestStall, fmt.Sprint("no backup takes over 2 s; the slowest took ", slowest))
}

// The node runs for a hundredth of every tenth of a second. It is never silent for long, and no call to it takes even 0.15 s.
func TestV10_AStarvedNodeIsPassedOverAndNoSeatChanges(t *testing.T) {
	for _, leads := range []bool{false, true} {
		t.Run(fmt.Sprint("leader=", leads), func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				rig, _ := s.Rigs.Load(s.Site(0)[0])
				log := *rig.(*nodetest.SteeringRig).Log.Load()
				voters := log.Voters()
				leader, _ := log.Leader()
				victim := s.Site(0)[slices.IndexFunc(s.Site(0), func(m *nodetest.Machine) bool {
					return slices.Contains(voters, m.Config.ID) && m.Config.ID == leader == leads
				})]
				load := startLoad(s.Cluster, 0)
				for range nodetest.Outage / (100 * time.Millisecond) {
					resume := victim.Process.Mute()
					time.Sleep(90 * time.Millisecond)
					resume()
					time.Sleep(10 * time.Millisecond)
				}
				assert.LessOrEqual(t, load.finish(), nodetest.LongestStall)
				status, err := s.Client("").Status(t.Context())
				require.NoError(t, err)
				assert.Equal(t, []string{name(victim)}, status.Sites[0].NodesSlow)
				assert.NotContains(t, status.Sites[0].Leaders, name(victim))
				assert.ElementsMatch(t, voters, log.Voters())
			})
		})
	}
}
