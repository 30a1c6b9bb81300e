package oldcells_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// forgetsLastBackup saves a backup, and takes images of east a while later. It saves another, and soon all power fails.
// It reports whether east then answers alone from the images.
func forgetsLastBackup(t *testing.T, s *nodetest.Steered, imagesAfter time.Duration) bool {
	const soon = 300 * time.Millisecond
	s.Save("east", "first")
	time.Sleep(imagesAfter)
	old := &nodetest.ErasedSince{Cluster: s.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}
	for _, m := range s.Site(0) {
		old.Images[m] = m.Disk.CrashClone(vfs.CrashCloneCfg{})
	}
	last := s.Save("east", "the last")
	time.Sleep(soon)
	s.CutPower(s.Machines, 0, rand.New(rand.NewPCG(1, 1)))
	old.PutBack(s.Site(0))
	s.BootAndSettle(s.Site(0))
	err := s.ReadAt("east", last)
	for _, failure := range s.Client("east").List(t.Context(), "the last") {
		require.ErrorIs(t, failure, client.Unavailable)
		require.ErrorIs(t, err, client.Unavailable)
		return false
	}
	return true
}

func TestR16_ALossOfPowerDoesNotTakeTheMarkOfASingleBackup(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		require.False(t, forgetsLastBackup(t, s, time.Minute))
	})
}

func TestKnownBug_D74_ALossOfPowerTakesTheMarksOfTheLastSecond(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		knowntest.Expect(t, !forgetsLastBackup(t, s, 300*time.Millisecond), "a site that has forgotten a backup serves nothing")
	})
}
