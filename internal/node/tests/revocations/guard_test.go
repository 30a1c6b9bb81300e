package revocations_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF192_OldDisksWithAReleasedLoneHoldTakeUpTheErasure(t *testing.T) {
	save := func(c nodetest.TwoSites) client.BackupID {
		defer c.Cut()
		return c.Save("west", "records")
	}
	park := func(c nodetest.TwoSites) client.BackupID {
		laptop := c.Issue("laptop", client.RoleSource)[nodetest.East]
		c.Cut()
		require.ErrorIs(c.T, c.Revoke("west"), client.OneSite)
		return c.ParkAs(laptop, 1)
	}
	for name, test := range map[string]struct {
		backUp func(nodetest.TwoSites) client.BackupID
		level  vault.Level
	}{"saved": {save, vault.GuardLevel}, "parked": {park, vault.GuardLevel}, "parked before the upgrade": {park, vault.WideLevel}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.FormatLevel = uint32(test.level) }, func(t *testing.T, s *nodetest.Steered) {
				c := nodetest.TwoSites{Steered: s, Ctx: t.Context()}
				kind, id := nodetest.HoldKinds["backup"], test.backUp(c)
				require.ErrorIs(t, kind.Place(c.Ctx, c.Client("east"), id), client.OneSite)
				c.StopSite(nodetest.West)
				c.Halt(c.At(nodetest.East))
				held := imagesOf(c.At(nodetest.East))
				c.Boot(c.Machines)
				c.Heal()
				require.NoError(t, kind.Release(c.Ctx, c.Client(""), id))
				require.NoError(t, c.Erase(id))
				c.Must(c.Client("").FinishUpgrade(c.Ctx))
				c.Halt(c.At(nodetest.East))
				c.SwapData(c.At(nodetest.East), held)
				c.StartSite(nodetest.East)
				require.ErrorIs(t, c.Client("").Reinstate(c.Ctx, id, "a slip"), client.NotFound)
			})
		})
	}
}

func TestF193_ABackupThatAnotherHistoryErasedComesBackWithItsLoneHold(t *testing.T) {
	for _, home := range []string{"east", "parked at west"} {
		t.Run(home, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				saved, err := c.Client("east").Backup(c.Ctx, nodetest.Noise(1, nodetest.ParkedBytes), client.BackupOptions{Source: "records"})
				require.NoError(t, err)
				id, source, seed := saved.ID, "records", uint64(1)
				if c.StopSite(nodetest.East); home != "east" {
					id, source, seed = c.ParkNoise("west", "mail", 2), "mail", 2
				}
				before := imagesOf(c.Machines)
				require.ErrorIs(t, nodetest.HoldKinds["backup"].Place(c.Ctx, c.Client("west"), id), client.OneSite)
				held := imagesOf(c.At(nodetest.West))
				c.Boot(c.At(nodetest.East))
				c.PutBack(c.Machines, before)
				c.Boot(c.Machines)
				c.Healthy()
				require.NoError(t, c.Erase(id))
				c.CollectGarbage()

				c.PutBack(c.At(nodetest.West), held)
				c.Boot(c.At(nodetest.West))
				time.Sleep(time.Minute)
				c.Issue("alice", client.RoleCompliance)
				_, err = c.Issue("root", client.RoleAdmin)[nodetest.East].Issue(c.Ctx, []client.Grant{{Name: source, Roles: client.RoleSource}})
				require.ErrorContains(t, err, "second person", "a backup that is held back counts as its source's")
				require.NoError(t, c.Client("").Reinstate(c.Ctx, id, "images"))
				c.Healthy()
				require.ErrorIs(t, c.Erase(id), client.Locked)
				for _, siteName := range nodetest.SiteNames {
					require.Equal(t, []string{"court"}, c.HoldsOn(siteName, id))
					c.Restores(siteName, id, seed)
				}
				require.NoError(t, nodetest.HoldKinds["backup"].Release(c.Ctx, c.Client(""), id))
				require.NoError(t, c.Erase(id))
			})
		})
	}
}

// imagesOf copies the disks of whole machines, which may go on running.
func imagesOf(machines []*nodetest.Machine) (images []*disktest.Disk) {
	for _, m := range machines {
		images = append(images, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	return images
}
