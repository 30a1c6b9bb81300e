package away_test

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
	save := func(c twoSites) client.BackupID {
		defer c.cut()
		return c.Save("west", "records")
	}
	park := func(c twoSites) client.BackupID {
		laptop := c.issue("laptop", client.RoleSource)[east]
		c.cut()
		require.ErrorIs(c.T, c.revoke("west"), client.OneSite)
		return c.parkAs(laptop, 1)
	}
	for name, test := range map[string]struct {
		backUp func(twoSites) client.BackupID
		level  vault.Level
	}{"saved": {save, vault.GuardLevel}, "parked": {park, vault.GuardLevel}, "parked before the upgrade": {park, vault.WideLevel}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteeredMap(t, 1, func(m *site.Map) { m.Settings.FormatLevel = uint32(test.level) }, func(t *testing.T, s *nodetest.Steered) {
				c := twoSites{s, t.Context()}
				kind, id := holdKinds["backup"], test.backUp(c)
				require.ErrorIs(t, kind.place(c.ctx, c.Client("east"), id), client.OneSite)
				c.stop(west)
				c.Halt(c.at(east))
				held := imagesOf(c.at(east))
				c.Boot(c.Machines)
				c.heal()
				require.NoError(t, kind.release(c.ctx, c.Client(""), id))
				require.NoError(t, c.erase(id))
				c.must(c.Client("").FinishUpgrade(c.ctx))
				c.Halt(c.at(east))
				c.SwapData(c.at(east), held)
				c.start(east)
				require.ErrorIs(t, c.Client("").Reinstate(c.ctx, id, "a slip"), client.NotFound)
			})
		})
	}
}

func TestF193_ABackupThatAnotherHistoryErasedComesBackWithItsLoneHold(t *testing.T) {
	for _, home := range []string{"east", "parked at west"} {
		t.Run(home, func(t *testing.T) {
			withSites(t, 1, func(t *testing.T, c twoSites) {
				saved, err := c.Client("east").Backup(c.ctx, nodetest.Noise(1, noiseBytes), client.BackupOptions{Source: "records"})
				require.NoError(t, err)
				id, source, seed := saved.ID, "records", uint64(1)
				if c.stop(east); home != "east" {
					id, source, seed = c.parkNoise("west", "mail", 2), "mail", 2
				}
				before := imagesOf(c.Machines)
				require.ErrorIs(t, holdKinds["backup"].place(c.ctx, c.Client("west"), id), client.OneSite)
				held := imagesOf(c.at(west))
				c.Boot(c.at(east))
				c.PutBack(c.Machines, before)
				c.Boot(c.Machines)
				c.Healthy()
				require.NoError(t, c.erase(id))
				c.collectGarbage()

				c.PutBack(c.at(west), held)
				c.Boot(c.at(west))
				time.Sleep(time.Minute)
				c.issue("alice", client.RoleCompliance)
				_, err = c.issue("root", client.RoleAdmin)[east].Issue(c.ctx, []client.Grant{{Name: source, Roles: client.RoleSource}})
				require.ErrorContains(t, err, "second person", "a backup that is held back counts as its source's")
				require.NoError(t, c.Client("").Reinstate(c.ctx, id, "images"))
				c.Healthy()
				require.ErrorIs(t, c.erase(id), client.Locked)
				for _, siteName := range nodetest.SiteNames {
					require.Equal(t, []string{"court"}, c.holdsOn(siteName, id))
					c.restores(siteName, id, seed)
				}
				require.NoError(t, holdKinds["backup"].release(c.ctx, c.Client(""), id))
				require.NoError(t, c.erase(id))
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
