package keptholds_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF326_ALoneHoldHoldsBackTheErasureOfAHistoryThatHadLostIt(t *testing.T) {
	require.True(t, isHeldBack(t, true))
}

func TestKnownBug_F326_ALoneHoldOnOldMachinesHoldsBackAnEarlierErasure(t *testing.T) {
	knowntest.Expect(t, !isHeldBack(t, false), "an erasure stands although its source was held afterwards")
}

// isHeldBack starts east twice from one image: once to take a hold alone, and once to erase with west.
// The east that took the hold then meets west. Neither can tell which came first.
func isHeldBack(t *testing.T, holdFirst bool) (heldBack bool) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		id, east, west := c.Save("east", "records"), c.At(nodetest.East), c.At(nodetest.West)
		erasing, holding := c.CopyDisks(east), c.CopyDisks(east)
		c.Halt(c.Machines)
		run := func(disks []*disktest.Disk, others []*nodetest.Machine, act func()) {
			for i, m := range east {
				m.Disk = disks[i]
			}
			c.BootAndSettle(slices.Concat(east, others))
			act()
			time.Sleep(nodetest.SettleTime)
			c.Halt(slices.Concat(east, others))
			for i, m := range east {
				disks[i] = m.Disk
			}
		}
		erase := func() { require.NoError(t, c.Erase(id)) }
		if !holdFirst {
			run(erasing, west, erase)
		}
		run(holding, nil, func() {
			require.ErrorIs(t, nodetest.HoldKinds["source"].Place(c.Ctx, c.Client("east"), id), client.OneSite)
		})
		if holdFirst {
			c.Skew(c.Machines, -time.Hour) // as on machines that go on from an image
			run(erasing, west, erase)
			c.Skew(c.Machines, 0)
		}
		for i, m := range east {
			m.Disk = holding[i]
		}
		c.Boot(c.Machines)
		time.Sleep(3 * time.Minute)
		heldBack = c.Recorded("east", "held-back") > 0
	})
	return heldBack
}
