package archives

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// loseAllChunks empties every disk's shards, and has a check find that.
func (o office) loseAllChunks() {
	c := o.Cluster
	time.Sleep(nodetest.SettleTime)
	c.Restart(c.Machines, func() {
		for _, m := range c.Machines {
			require.NoError(o, m.Disk.RemoveAll(nodetest.ShardDir))
		}
	})
	require.NotZero(o, c.Damaged(true))
}

func (o office) restoresNoise(id client.BackupID, seed uint64) {
	nodetest.Restores(o.T, o.Client, id, nodetest.NoiseBytes(seed, nodetest.ParkedBytes))
}

func TestAR7_AnImportAddsACopyBesideADamagedBackup(t *testing.T) {
	inOffice(t, func(o office) {
		locked := o.Save(nodetest.Noise(1, nodetest.ParkedBytes), from("db"))
		once := o.Save(nodetest.Noise(2, nodetest.ParkedBytes), client.BackupOptions{Source: "wal", Once: true})
		bucket := o.withBucket()
		object := bucket.put("db.sql", "a dump")
		dir, _ := o.written("jan", false)
		require.NoError(o, errOf(o.Lock(o.Ctx, locked, span(o.T, "3y"))))
		require.NoError(o, errOf(o.Hold(o.Ctx, once, "court", "order 7")))
		o.loseAllChunks()
		for _, id := range []client.BackupID{locked, once, object} {
			require.True(o, o.listing(id).Damaged)
		}

		copies := o.imported(dir)
		require.Equal(o, []client.BackupID{locked, copies[locked]}, o.all("db"))
		o.restoresNoise(copies[locked], 1)
		o.restoresNoise(copies[once], 2)
		require.Equal(o, "a dump", bucket.get("db.sql"))
		require.Equal(o, o.listing(locked).LockedUntil, o.listing(copies[locked]).LockedUntil)
		require.Equal(o, copies, o.imported(dir), "a repeat adds nothing")
		require.ErrorContains(o, errOf(o.Hold(o.Ctx, locked, "court", "order 8")), copies[locked].String())
		require.ErrorContains(o, errOf(o.Lock(o.Ctx, locked, span(o.T, "5y"))), copies[locked].String())

		require.NoError(o, o.retire("jan"))
		require.ErrorContains(o, errOf(o.Erase(o.Ctx, copies[once])), "court")
		require.NoError(o, errOf(o.Release(o.Ctx, copies[once], "court", "ended")))
		require.ErrorContains(o, errOf(o.Erase(o.Ctx, copies[once])), "must go with it")
		require.NoError(o, errOf(o.Release(o.Ctx, once, "court", "ended")))
		require.ErrorContains(o, errOf(o.Erase(o.Ctx, once)), "erase that to erase both")
		o.restoresNoise(copies[once], 2)
		require.NoError(o, errOf(o.Erase(o.Ctx, copies[once])))
		require.Empty(o, o.all("wal"))
		require.ErrorIs(o, errOf(o.tryImport(dir)), client.Locked)
		require.Empty(o, o.all("wal"))
	})
}

func TestAR7_RedactingTheCopyErasesTheDamagedBackup(t *testing.T) {
	inOffice(t, func(o office) {
		damaged := o.patients()
		dir, _ := o.written("jan", false)
		o.loseAllChunks()
		copied := o.imported(dir)[damaged]
		require.NoError(o, o.retire("jan"))
		dest := o.TempDir()
		require.NoError(o, errOf(o.Restore(o.Ctx, o.redacted(copied, "1"), dest, client.RestoreOptions{})))
		require.Equal(o, []string{"2/chart", "3/chart", "rota"}, filesIn(o.T, dest))
		o.refusesAsErased(dir)
	})
}

func TestTS6_OneSiteAloneRefusesAHoldThatWouldMissTheCopy(t *testing.T) {
	withSites(t, 1, func(o office, c nodetest.TwoSites) {
		damaged := o.Save(nodetest.Noise(1, nodetest.ParkedBytes), from("db"))
		dir, _ := o.written("jan", false)
		o.loseAllChunks()
		copied := o.imported(dir)[damaged]
		c.StopSite(nodetest.West)
		east := c.Client("east")
		require.ErrorContains(o, errOf(east.Hold(o.Ctx, damaged, "court", "order 8")), copied.String())
		require.ErrorIs(o, errOf(east.Hold(o.Ctx, copied, "court", "order 8")), client.OneSite)
	})
}
