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
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// startCrowd makes large backups of one source, each from a client of its own and a moment after the last.
// They share no chunk with those of Steered.Save, which would have to wait until the pack that has it is stored.
func startCrowd(s *nodetest.Steered, count int) (wait func()) {
	var all sync.WaitGroup
	for i := range count {
		own := s.Client(nodetest.SiteNames[i%2])
		all.Go(func() {
			time.Sleep(time.Duration(i) * 20 * time.Millisecond)
			_, err := own.Backup(s.T.Context(), nodetest.Noise(uint64(100+i), 1100<<10), client.BackupOptions{Source: "greedy"})
			assert.NoError(s.T, err)
		})
	}
	return all.Wait
}

// holdPacks makes the storing of each of the crowd's packs last a second, and returns how many are under way.
// Meanwhile every other call takes so much longer for each of them, as on a processor that they all share.
func holdPacks(s *nodetest.Steered, delayEach time.Duration) (most *atomic.Int64) {
	var running atomic.Int64
	most = new(atomic.Int64)
	s.Steer(func(h *nodetest.HeldCall) error {
		if h.Method == "packs.store" && h.Request.SizeVT() > 512<<10 {
			most.Store(max(most.Load(), running.Add(1)))
			defer running.Add(-1)
			time.Sleep(time.Second)
		} else {
			time.Sleep(time.Duration(running.Load()) * delayEach)
		}
		return h.Send()
	})
	return most
}

func TestOneSourcesCrowdKeepsNoOtherWaitingASecond(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		holdPacks(s, 6*time.Millisecond)
		wait := startCrowd(s, 30)
		for i := range 20 {
			time.Sleep(200 * time.Millisecond)
			began := time.Now()
			s.Save("east", fmt.Sprint("small-", i))
			assert.Less(t, time.Since(began), time.Second)
		}
		wait()
	})
}

func TestOneSourcesCrowdSoonRunsAtOnceOnNodesWithTimeToSpare(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		most, began := holdPacks(s, 0), time.Now()
		startCrowd(s, 30)()
		require.Less(t, time.Since(began), 4*time.Second)
		require.Greater(t, most.Load(), int64(10))
	})
}
