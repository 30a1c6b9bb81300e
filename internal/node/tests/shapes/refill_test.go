//go:build unix

package shapes_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_S46_AnEmptiedSiteOfAFullClusterFinishesItsCopy(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		s.Halt(s.Machines)
		for _, m := range s.Machines {
			m.Config.Capacity = 800 << 10
		}
		s.BootAndSettle(s.Machines)
		saved := 0
		for seed := uint64(1); ; seed++ {
			_, err := s.Client("").Backup(t.Context(), nodetest.Noise(seed, 200<<10), client.BackupOptions{Source: fmt.Sprint("db-", seed)})
			if err != nil {
				break
			}
			saved++
		}
		s.Halt(s.Site(1))
		for _, m := range s.Site(1) {
			m.Disk = disktest.New()
		}
		s.Boot(s.Site(1))
		time.Sleep(time.Minute)
		copied := 0
		for b, err := range s.Client("west").List(t.Context(), "") {
			if err == nil && !b.Copying {
				copied++
			}
		}
		knowntest.Expect(t, saved > 0 && copied == saved, "an emptied site of a full cluster copies every backup")
	})
}
