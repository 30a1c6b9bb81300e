//go:build unix

package stalls_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/node/commit"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// smallNight makes small backups, each from a client of its own, and checks that each is listed once.
// It returns the slowest's time.
func smallNight(s *nodetest.Steered, backups int, gap time.Duration) (slowest time.Duration) {
	var all sync.WaitGroup
	var mu sync.Mutex
	for i := range backups {
		own := s.Client("east")
		all.Go(func() {
			began := time.Now()
			_, err := own.Backup(s.T.Context(), nodetest.Rota(), client.BackupOptions{Source: fmt.Sprint("small-", i)})
			assert.NoError(s.T, err)
			mu.Lock()
			defer mu.Unlock()
			slowest = max(slowest, time.Since(began))
		})
		time.Sleep(gap)
	}
	all.Wait()
	s.Steer(nil)
	time.Sleep(time.Minute) // what was held up goes through
	for at := range nodetest.SiteNames {
		require.Len(s.T, s.ListedAt(at), backups)
	}
	return slowest
}

// The node answers pings and probes at once, as one does whose replica is far behind the log.
func TestBackupsLeaveAnEntryNodeThatTakesThemAndFinishesNone(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		var lagging atomic.Pointer[nodetest.Machine]
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "gateway.joinGroup" {
				if lagging.CompareAndSwap(nil, h.From); h.From == lagging.Load() {
					time.Sleep(12 * time.Second)
				}
			}
			return h.Send()
		})
		require.LessOrEqual(t, smallNight(s, 60, 50*time.Millisecond), nodetest.LongestStall)
	})
}

func TestWhenAllNodesAreSlowNoSaveIsMadeTwice(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		const backups = 60
		var members atomic.Int64
		began := time.Now()
		s.Steer(func(h *nodetest.HeldCall) error {
			if group, joins := h.Request.(*commit.JoinGroup); joins {
				if members.Add(int64(len(group.Keys))); time.Since(began) > time.Second/2 {
					time.Sleep(4 * time.Second)
				}
			}
			return h.Send()
		})
		require.Greater(t, smallNight(s, backups, 20*time.Millisecond), nodetest.LongestStall)
		require.EqualValues(t, backups, members.Load())
	})
}

// Each node is idle between its backups, and so promises no wait.
func TestWhenAllNodesAreSlowAndMostAreIdleNoSaveIsMadeTwice(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		const backups = 20
		var members atomic.Int64
		s.Steer(func(h *nodetest.HeldCall) error {
			if group, joins := h.Request.(*commit.JoinGroup); joins {
				members.Add(int64(len(group.Keys)))
				time.Sleep(800 * time.Millisecond)
			}
			return h.Send()
		})
		smallNight(s, backups, time.Second)
		require.EqualValues(t, backups, members.Load())
	})
}

// The first node to be given data sends nothing of it on, and then falls ill in a way that its cell can see.
func TestALargeBackupLeavesANodeThatIsDemotedWhileItHoldsItsData(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		var ill atomic.Pointer[nodetest.Machine]
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "packs.store" && h.Request.SizeVT() > 1<<20 {
				if ill.CompareAndSwap(nil, h.From); h.From == ill.Load() {
					h.From.Process.Ailing.Store(ailments["slow disk"])
					time.Sleep(12 * time.Second)
				}
			}
			return h.Send()
		})
		load, began := startLoad(s.Cluster, 1), time.Now()
		_, err := s.Client("east").Backup(t.Context(), nodetest.Noise(1, 12<<20), client.BackupOptions{Source: "large"})
		require.NoError(t, err)
		assert.LessOrEqual(t, time.Since(began), nodetest.LongestStall)
		ill.Load().Process.Ailing.Store(nil)
		load.finish()
		time.Sleep(time.Minute)
	})
}
