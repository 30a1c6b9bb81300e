//go:build unix

package once_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR22_ARepeatDoesNotWaitForItsSitesWholeRefill(t *testing.T) {
	for _, home := range nodetest.SiteNames {
		t.Run("first saved at "+home, func(t *testing.T) {
			withArchive(t, func(t *testing.T, a archive) {
				first, east := a.mustSave(home, "7", segment(1), once), a.Site(0)
				a.Save("west", "others")
				a.Halt(east)
				a.SwapData(east, nil)
				a.Steer(func(call *nodetest.HeldCall) error {
					if call.Method == "rebuild.pull" {
						return vault.Errorf(vault.Unavailable, "the refill has yet to get there")
					}
					return call.Send()
				})
				a.BootAndSettle(east)
				require.True(t, a.ListedAt(0)[0].Copying)

				require.Equal(t, first.ID, a.mustSave("east", "7", segment(1), once).ID)
				_, err := a.save("east", "7", segment(2), once)
				require.ErrorIs(t, err, client.Locked)

				a.Halt(a.Site(1))
				require.NoError(t, a.ReadAt("east", first.ID), "the repeat has said that both sites have it")
			})
		})
	}
}
