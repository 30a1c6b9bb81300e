//go:build unix

package room_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/stores/shard"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// fillAndEmptyWest fills a cluster, halts west and empties its disks. It returns how many backups there are.
func fillAndEmptyWest(t *testing.T, s *nodetest.Steered) (saved int) {
	s.Halt(s.Machines)
	for _, m := range s.Machines {
		m.Config.Capacity = 800 << 10
	}
	s.BootAndSettle(s.Machines)
	for seed := uint64(1); ; seed++ {
		_, err := s.Client("").Backup(t.Context(), nodetest.Noise(seed, 200<<10), client.BackupOptions{Source: fmt.Sprint("db-", seed)})
		if err != nil {
			break
		}
		saved++
	}
	require.Positive(t, saved)
	s.Halt(s.Site(1))
	for _, m := range s.Site(1) {
		m.Disk = disktest.New()
	}
	return saved
}

// awaitCopies waits, in simulated time, until west has copied so many backups.
func awaitCopies(t *testing.T, s *nodetest.Steered, saved int, within time.Duration) {
	west := s.Client("west")
	for began, copied := time.Now(), 0; copied != saved; {
		require.Less(t, time.Since(began), within, "west has copied %d of %d backups", copied, saved)
		time.Sleep(time.Second)
		copied = 0
		for b, err := range west.List(t.Context(), "") {
			if err == nil && !b.Copying {
				copied++
			}
		}
	}
}

func TestAnEmptiedSiteOfAFullClusterFinishesItsCopy(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		saved := fillAndEmptyWest(t, s)
		s.Boot(s.Site(1))
		time.Sleep(time.Minute - time.Second)
		awaitCopies(t, s, saved, time.Second) // one look, after a minute
	})
}

func TestACopyThatFilledSixNodesGoesOnOnceTheOthersStart(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		saved := fillAndEmptyWest(t, s)
		s.Boot(s.Site(1)[:vault.LeastWriters])
		time.Sleep(30 * time.Second)
		s.Boot(s.Site(1)[vault.LeastWriters:])
		awaitCopies(t, s, saved, nodetest.Patience)
	})
}

func TestACopyGetsBackTheRoomThatItsFailedTriesTook(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		saved := fillAndEmptyWest(t, s)
		s.Steer(func(h *nodetest.HeldCall) error {
			if put, ok := h.Request.(*shard.PutRequest); ok {
				if one, err := pack.Parse(put.Shard); err == nil && one.Index == 0 {
					return vault.Errorf(vault.Unavailable, "the call was lost")
				}
			}
			return h.Send()
		})
		s.Boot(s.Site(1))
		time.Sleep(30 * time.Second)
		s.Steer(nil)
		awaitCopies(t, s, saved, nodetest.Patience)
	})
}

func TestACopyThatNarrowedPacksHaveFilledGoesOnOnceTheyCanBeWidened(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
		const saved = 80 // they fill the disks to 87% as 8+2
		west := s.Site(1)
		s.Halt(s.Machines)
		for _, m := range s.Machines {
			m.Config.Capacity = 20 << 20
		}
		s.BootAndSettle(s.Machines)
		writer := s.Client("")
		for seed := range uint64(saved) {
			_, err := writer.Backup(t.Context(), nodetest.Noise(seed, 2140<<10), client.BackupOptions{Source: fmt.Sprint("db-", seed)})
			require.NoError(t, err)
		}
		s.Halt(west)
		s.SwapData(west, nil)
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "rebuild.pull" {
				return vault.Errorf(vault.Unavailable, "the link is taken")
			}
			return h.Send()
		})
		s.BootAndSettle(west)
		s.Halt(west[9:])
		s.Steer(nil)
		time.Sleep(time.Minute)
		s.Boot(west[9:])
		awaitCopies(t, s, saved, 5*time.Minute)
	})
}
