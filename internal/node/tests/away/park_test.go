package away_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR24_AParkedBackupIsNotSavedUntilBothSitesHaveIt(t *testing.T) {
	for _, cells := range []int{1, 2} {
		t.Run(fmt.Sprint(cells, " cells"), func(t *testing.T) {
			withSites(t, cells, func(t *testing.T, c twoSites) {
				first := c.Save("east", "records")
				c.stop(west)
				admin, began := c.Client(""), time.Now()
				options := client.BackupOptions{Source: "records", Lock: client.Span{Years: 1}, Keep: client.Span{Years: 2}}
				id := c.park("east", nodetest.Noise(1, noiseBytes), options).ID
				require.Less(t, time.Since(began), time.Second)
				_, err := admin.Backup(c.ctx, nodetest.Noise(2, noiseBytes), client.BackupOptions{Source: "records"})
				require.ErrorIs(t, err, client.Unavailable)

				require.Equal(t, []client.BackupID{first}, c.saved(""))
				require.Equal(t, []client.BackupID{id}, c.parked(""))
				latest, err := admin.Resolve(c.ctx, client.Latest, "records")
				require.NoError(t, err)
				require.Equal(t, first, latest)
				byPrefix, err := admin.Resolve(c.ctx, id.String()[:8], "")
				require.NoError(t, err)
				c.restores("", byPrefix, 1)
				require.EqualValues(t, 1, c.status().Sites[east].Parked)

				time.Sleep(10 * time.Minute)
				returned := time.Now()
				c.start(west)
				require.Empty(t, c.parked(""))
				require.Equal(t, []client.BackupID{first, id}, c.saved("east"))
				c.stop(east)
				l, err := admin.Describe(c.ctx, id)
				require.NoError(t, err)
				require.WithinDuration(t, began, l.Created, time.Second)
				require.False(t, l.LockedUntil.Before(returned.AddDate(1, 0, 0)), "the lock counts from the commit")
				require.False(t, l.KeepUntil.Before(returned.AddDate(2, 0, 0)), "the retention counts from the commit")
				c.restores("west", id, 1)
			})
		})
	}
}

func TestR24_ParkChangesNothingWhileBothSitesAnswer(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		for _, input := range []client.Input{nodetest.Noise(1, noiseBytes), nodetest.Rota()} {
			result, err := c.Client("").Backup(c.ctx, input, client.BackupOptions{Source: "records", Park: true})
			require.NoError(t, err)
			require.Contains(t, c.saved("west"), result.ID)
		}
	})
}

func TestR24_AParkedBackupBuildsOnTheLastAndIsDeduplicated(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		folder := func(files int) client.Input {
			return client.FromFS(nodetest.Archive{Files: files, FileBytes: 50 << 10})
		}
		c.cut()
		first := c.park("east", folder(20), client.BackupOptions{Source: "scans"})
		second := c.park("east", folder(21), client.BackupOptions{Source: "scans"})
		require.EqualValues(t, 50<<10, second.ReadBytes)
		other := c.park("east", folder(21), client.BackupOptions{Source: "copies"})
		require.Less(t, other.NewBytes, uint64(20<<10))

		before := c.status().Sites[east].BytesToOtherSite
		c.heal()
		after := c.status()
		require.Equal(t, []client.BackupID{first.ID, second.ID, other.ID}, c.saved("west"))
		require.Less(t, after.Sites[east].BytesToOtherSite-before, after.Sites[east].ChunkBytes*3/2, "each byte crosses once")
		require.Zero(t, after.Sites[east].DuplicateChunks+after.Sites[west].DuplicateChunks)
		require.Zero(t, c.Damaged(true))
	})
}

func TestR24_BothSitesParkWhileTheyAreCutApart(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		c.cut()
		var ids []client.BackupID
		for seed, siteName := range []string{"east", "west", "east", "west"} {
			ids = append(ids, c.parkNoise(siteName, "records", uint64(seed)))
			time.Sleep(time.Second)
		}
		require.Equal(t, ids, c.parked(""))
		require.Equal(t, []client.BackupID{ids[1], ids[3]}, c.parked("west"))
		require.ErrorIs(t, c.ReadAt("west", ids[0]), client.Unavailable)
		c.heal()
		for _, siteName := range nodetest.SiteNames {
			require.Equal(t, ids, c.saved(siteName))
			for seed, id := range ids {
				c.restores(siteName, id, uint64(seed))
			}
		}
	})
}

func TestR24_TheOtherSiteGetsBackChunksThatItHasReclaimed(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		admin := c.Client("")
		whole, err := admin.Backup(c.ctx, nodetest.Noise(1, noiseBytes), client.BackupOptions{Source: "whole"})
		require.NoError(t, err)
		_, err = admin.Backup(c.ctx, nodetest.Noise(1, noiseBytes/2), client.BackupOptions{Source: "half"})
		require.NoError(t, err)
		_, err = admin.Erase(c.ctx, whole.ID)
		require.NoError(t, err)
		c.cut()
		parked := c.park("east", nodetest.Noise(1, noiseBytes), client.BackupOptions{Source: "again"})
		require.Less(t, parked.NewBytes, uint64(noiseBytes/4))
		allow := c.refuseCalls("twin.relay")
		nodetest.Join(c.at(east), c.at(west))
		time.Sleep(nodetest.SettleTime)
		c.collectGarbage()
		require.Greater(t, c.status().Sites[west].ReclaimedChunks, c.status().Sites[east].ReclaimedChunks)
		c.restores("east", parked.ID, 1)
		allow()
		c.Healthy()
		c.collectGarbage()
		c.stop(east)
		c.restores("west", parked.ID, 1)
	})
}

func TestR24_AParkedBackupNeverPassesANewerOne(t *testing.T) {
	for _, fast := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("clocks fast by ", fast), func(t *testing.T) {
			withSites(t, 1, func(t *testing.T, c twoSites) {
				first := c.Save("east", "records")
				c.cut()
				c.Skew(c.at(east), fast)
				parked, second := c.parkNoise("east", "records", 1), c.parkNoise("east", "records", 2)
				c.Skew(c.at(east), 0)
				allow := c.joinWithoutCommits()
				newer := c.Save("west", "records")
				allow()
				c.Healthy()
				for _, siteName := range nodetest.SiteNames {
					require.Equal(t, []client.BackupID{first, parked, second, newer}, c.saved(siteName))
					latest, err := c.Client(siteName).Resolve(c.ctx, client.Latest, "records")
					require.NoError(t, err)
					require.Equal(t, newer, latest)
				}
			})
		})
	}
}

func TestR24_AStreamIsParkedIfTheOtherSiteGoesInItsMiddle(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		const size = 24 << 20
		input := pausing(1, size, func() {
			time.Sleep(10 * time.Second)
			nodetest.Split(c.at(east), c.at(west))
		})
		id := c.park("east", input, client.BackupOptions{Source: "dump"}).ID
		c.heal()
		c.collectGarbage()
		c.stop(east)
		nodetest.Restores(t, c.Client("west"), id, nodetest.NoiseBytes(1, size))
	})
}

func TestR24_AStreamIsSavedIfTheOtherSiteReturnsInItsMiddle(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		c.stop(west)
		input := pausing(1, noiseBytes, func() { c.BootAndSettle(c.at(west)) })
		result, err := c.Client("east").Backup(c.ctx, input, client.BackupOptions{Source: "dump", Park: true})
		require.NoError(t, err)
		c.stop(east)
		c.restores("west", result.ID, 1)
	})
}

func TestR24_ErasingAParkedBackupNeedsBothSites(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		c.cut()
		admin, plain := c.Client(""), c.parkNoise("east", "records", 1)
		locked := c.park("east", nodetest.Text("a"), client.BackupOptions{Source: "ledger", Lock: client.Span{Years: 1}}).ID
		_, err := admin.Erase(c.ctx, plain)
		require.ErrorIs(t, err, client.Unavailable)
		_, err = admin.Erase(c.ctx, locked)
		require.ErrorIs(t, err, client.Locked)
		_, err = admin.Lock(c.ctx, plain, client.Span{Years: 1})
		require.ErrorIs(t, err, client.Unavailable)

		allow := c.joinWithoutCommits() // west has the keys by now
		_, err = admin.Erase(c.ctx, locked)
		require.ErrorIs(t, err, client.Locked)
		_, err = admin.Erase(c.ctx, plain)
		require.NoError(t, err)
		for _, m := range c.Machines {
			rig, _ := c.Rigs.Load(m)
			require.NotContains(t, rig.(*nodetest.SteeringRig).Keys.Load().Held(), plain)
		}
		allow()
		c.Healthy()
		for _, siteName := range nodetest.SiteNames {
			require.ErrorIs(t, c.ReadAt(siteName, plain), client.NotFound)
			require.Equal(t, []client.BackupID{locked}, c.saved(siteName))
			require.Equal(t, 1, c.Recorded(siteName, "erase"))
		}
		c.collectGarbage()
		require.Less(t, c.status().Sites[east].ChunkBytes, uint64(10<<10))
	})
}

func TestR24_AHoldOnItsSourceCoversAParkedBackup(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		admin := c.Client("")
		c.Save("east", "records")
		_, err := admin.HoldSources(c.ctx, "records", "court", "order 7")
		require.NoError(t, err)
		c.cut()
		id := c.parkNoise("east", "records", 1)
		c.joinWithoutCommits()
		_, err = admin.Erase(c.ctx, id)
		require.ErrorIs(t, err, client.Locked)
	})
}

func TestR24_ACaseDoesNotCloseOverAParkedBackup(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		admin, saved := c.Client(""), c.Save("east", "records")
		opened, err := admin.OpenCase(c.ctx, "request-1", []string{"data"}, []string{"*"}, time.Now())
		require.NoError(t, err)
		_, err = admin.Erase(c.ctx, saved)
		require.NoError(t, err)
		c.cut()
		c.parkNoise("west", "records", 1)
		time.AfterFunc(time.Minute, c.joinWithoutCommits())
		require.ErrorContains(t, admin.CloseCase(c.ctx, opened), "in 1 of the backups")
	})
}

func TestR24_TheQuotaCountsParkedBackups(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		admin := c.Client("east")
		require.NoError(t, admin.SetQuota(c.ctx, client.Quota{Sources: "records", Bytes: 5 * noiseBytes / 2}))
		c.cut()
		ids := []client.BackupID{c.parkNoise("east", "records", 1), c.parkNoise("east", "records", 2), c.parkNoise("east", "records", 2)}
		_, err := admin.Backup(c.ctx, nodetest.Noise(3, noiseBytes), client.BackupOptions{Source: "records", Park: true})
		require.ErrorIs(t, err, client.Full)
		allow := c.joinWithoutCommits()
		require.NoError(t, admin.SetQuota(c.ctx, client.Quota{Sources: "records", Bytes: noiseBytes}))
		allow()
		c.Healthy()
		require.Equal(t, ids, c.saved("west"), "the quota was judged when they were parked")
		used, err := c.Client("west").Usage(c.ctx, "records")
		require.NoError(t, err)
		require.InEpsilon(t, 2*noiseBytes, used.Bytes, 0.15)
	})
}

func TestR24_NamesThatAreSavedOnce(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		c.cut()
		once := client.BackupOptions{Source: "wal", Once: true, Park: true}
		atEast := c.park("east", nodetest.Noise(1, noiseBytes), once).ID
		require.Equal(t, atEast, c.park("east", nodetest.Noise(1, noiseBytes), once).ID)
		_, err := c.Client("east").Backup(c.ctx, nodetest.Noise(2, noiseBytes), once)
		require.ErrorIs(t, err, client.Locked)
		for _, siteName := range []string{"", "east", "west"} {
			_, err = c.Client(siteName).Newest(c.ctx, client.NewestOptions{Source: "wal", Stream: "data"})
			require.ErrorIs(t, err, client.Unavailable, siteName)
			_, err = c.Client(siteName).Newest(c.ctx, client.NewestOptions{Source: "wal", Stream: "other"})
			require.ErrorIs(t, err, client.NotFound, siteName)
		}
		var read bytes.Buffer
		require.NoError(t, c.Client("").WriteWAL(c.ctx, &read, "wal", "data", client.ReadOptions{ParkedWAL: true}))
		require.Equal(t, nodetest.NoiseBytes(1, noiseBytes), read.Bytes())

		atWest := c.park("west", nodetest.Noise(2, noiseBytes), once).ID
		c.heal()
		require.ElementsMatch(t, []client.BackupID{atEast, atWest}, c.saved("east"))
		require.True(t, slices.ContainsFunc(c.ListedAt(west), func(l *client.Listing) bool { return l.Clashes }))
		_, err = c.Client("").Newest(c.ctx, client.NewestOptions{Source: "wal", Stream: "data", Once: true})
		require.ErrorIs(t, err, client.Locked)
	})
}
