//go:build unix

package once_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKnownBug_F380_ABackupThatIsParkedOutOfReachIsSaidNotToExist(t *testing.T) {
	var read error
	withArchive(t, func(t *testing.T, a archive) {
		nodetest.Split(a.Site(0), a.Site(1))
		time.Sleep(nodetest.SettleTime)
		parked, err := a.save("west", "7", segment(1), client.BackupOptions{Park: true})
		require.ErrorIs(t, err, client.OneSite)
		_, read = a.ClientAmong("east", a.Site(0)).Restore(t.Context(), parked.ID, t.TempDir(), client.RestoreOptions{})
		require.Error(t, read)
	})
	knowntest.Expect(t, !errors.Is(read, client.NotFound), "exit 4 means that the backup does not exist")
}

func TestKnownBug_F381_ARepeatThatExits5HasExtendedTheKeep(t *testing.T) {
	var extended, refused bool
	withArchive(t, func(t *testing.T, a archive) {
		a.mustSave("east", "7", segment(1), keptFor(time.Hour))
		before := a.ListedAt(0)[0].KeepUntil
		var decisions atomic.Int64
		a.Steer(func(h *nodetest.HeldCall) error {
			if nodetest.AsksForADecision(h) && decisions.Add(1) > 1 { // the keep gets through, and the lock does not
				return vault.Errorf(vault.Unavailable, "the link has failed")
			}
			return h.Send()
		})
		longer := keptFor(48 * time.Hour)
		longer.Lock = client.Span{Duration: 24 * time.Hour}
		_, err := a.save("east", "7", segment(1), longer)
		require.Error(t, err)
		a.Steer(nil)
		a.Healthy()
		refused = errors.Is(err, client.Unavailable) || errors.Is(err, client.Busy)
		extended = a.ListedAt(0)[0].KeepUntil.After(before)
	})
	knowntest.Expect(t, !refused || !extended, "exit 5 means that nothing changed")
}
