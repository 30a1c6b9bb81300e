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
			nodetest.WithSites(t, cells, func(t *testing.T, c nodetest.TwoSites) {
				first := c.Save("east", "records")
				c.StopSite(nodetest.West)
				admin, began := c.Client(""), time.Now()
				options := client.BackupOptions{Source: "records", Lock: client.Span{Years: 1}, Keep: client.Span{Years: 2}}
				id := c.Park("east", nodetest.Noise(1, nodetest.ParkedBytes), options).ID
				require.Less(t, time.Since(began), time.Second)
				_, err := admin.Backup(c.Ctx, nodetest.Noise(2, nodetest.ParkedBytes), client.BackupOptions{Source: "records"})
				require.ErrorIs(t, err, client.Unavailable)

				require.Equal(t, []client.BackupID{first}, c.Saved(""))
				require.Equal(t, []client.BackupID{id}, c.Parked(""))
				latest, err := admin.Resolve(c.Ctx, client.Latest, "records")
				require.NoError(t, err)
				require.Equal(t, first, latest)
				byPrefix, err := admin.Resolve(c.Ctx, id.String()[:8], "")
				require.NoError(t, err)
				c.Restores("", byPrefix, 1)
				require.EqualValues(t, 1, c.Status().Sites[nodetest.East].Parked)

				time.Sleep(10 * time.Minute)
				returned := time.Now()
				c.StartSite(nodetest.West)
				require.Empty(t, c.Parked(""))
				require.Equal(t, []client.BackupID{first, id}, c.Saved("east"))
				c.StopSite(nodetest.East)
				l, err := admin.Describe(c.Ctx, id)
				require.NoError(t, err)
				require.WithinDuration(t, began, l.Created, time.Second)
				require.False(t, l.LockedUntil.Before(returned.AddDate(1, 0, 0)), "the lock counts from the commit")
				require.False(t, l.KeepUntil.Before(returned.AddDate(2, 0, 0)), "the retention counts from the commit")
				c.Restores("west", id, 1)
			})
		})
	}
}

func TestR24_ParkChangesNothingWhileBothSitesAnswer(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		for _, input := range []client.Input{nodetest.Noise(1, nodetest.ParkedBytes), nodetest.Rota()} {
			result, err := c.Client("").Backup(c.Ctx, input, client.BackupOptions{Source: "records", Park: true})
			require.NoError(t, err)
			require.Contains(t, c.Saved("west"), result.ID)
		}
	})
}

func TestR24_AParkedBackupBuildsOnTheLastAndIsDeduplicated(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		folder := func(files int) client.Input {
			return client.FromFS(nodetest.Archive{Files: files, FileBytes: 50 << 10})
		}
		c.Cut()
		first := c.Park("east", folder(20), client.BackupOptions{Source: "scans"})
		second := c.Park("east", folder(21), client.BackupOptions{Source: "scans"})
		require.EqualValues(t, 50<<10, second.ReadBytes)
		other := c.Park("east", folder(21), client.BackupOptions{Source: "copies"})
		require.Less(t, other.NewBytes, uint64(20<<10))

		before := c.Status().Sites[nodetest.East].BytesToOtherSite
		c.Heal()
		after := c.Status()
		require.Equal(t, []client.BackupID{first.ID, second.ID, other.ID}, c.Saved("west"))
		require.Less(t, after.Sites[nodetest.East].BytesToOtherSite-before, after.Sites[nodetest.East].ChunkBytes*3/2, "each byte crosses once")
		require.Zero(t, after.Sites[nodetest.East].DuplicateChunks+after.Sites[nodetest.West].DuplicateChunks)
		require.Zero(t, c.Damaged(true))
	})
}

func TestR24_BothSitesParkWhileTheyAreCutApart(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		var ids []client.BackupID
		for seed, siteName := range []string{"east", "west", "east", "west"} {
			ids = append(ids, c.ParkNoise(siteName, "records", uint64(seed)))
			time.Sleep(time.Second)
		}
		require.Equal(t, ids, c.Parked(""))
		require.Equal(t, []client.BackupID{ids[1], ids[3]}, c.Parked("west"))
		require.ErrorIs(t, c.ReadAt("west", ids[0]), client.Unavailable)
		c.Heal()
		for _, siteName := range nodetest.SiteNames {
			require.Equal(t, ids, c.Saved(siteName))
			for seed, id := range ids {
				c.Restores(siteName, id, uint64(seed))
			}
		}
	})
}

func TestR24_TheOtherSiteGetsBackChunksThatItHasReclaimed(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin := c.Client("")
		whole, err := admin.Backup(c.Ctx, nodetest.Noise(1, nodetest.ParkedBytes), client.BackupOptions{Source: "whole"})
		require.NoError(t, err)
		_, err = admin.Backup(c.Ctx, nodetest.Noise(1, nodetest.ParkedBytes/2), client.BackupOptions{Source: "half"})
		require.NoError(t, err)
		_, err = admin.Erase(c.Ctx, whole.ID)
		require.NoError(t, err)
		c.Cut()
		parked := c.Park("east", nodetest.Noise(1, nodetest.ParkedBytes), client.BackupOptions{Source: "again"})
		require.Less(t, parked.NewBytes, uint64(nodetest.ParkedBytes/4))
		allow := c.RefuseCalls("twin.relay")
		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		time.Sleep(nodetest.SettleTime)
		c.CollectGarbage()
		require.Greater(t, c.Status().Sites[nodetest.West].ReclaimedChunks, c.Status().Sites[nodetest.East].ReclaimedChunks)
		c.Restores("east", parked.ID, 1)
		allow()
		c.Healthy()
		c.CollectGarbage()
		c.StopSite(nodetest.East)
		c.Restores("west", parked.ID, 1)
	})
}

func TestR24_AParkedBackupNeverPassesANewerOne(t *testing.T) {
	for _, fast := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("clocks fast by ", fast), func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				first := c.Save("east", "records")
				c.Cut()
				c.Skew(c.At(nodetest.East), fast)
				parked, second := c.ParkNoise("east", "records", 1), c.ParkNoise("east", "records", 2)
				c.Skew(c.At(nodetest.East), 0)
				allow := c.JoinWithoutCommits()
				newer := c.Save("west", "records")
				allow()
				c.Healthy()
				for _, siteName := range nodetest.SiteNames {
					require.Equal(t, []client.BackupID{first, parked, second, newer}, c.Saved(siteName))
					latest, err := c.Client(siteName).Resolve(c.Ctx, client.Latest, "records")
					require.NoError(t, err)
					require.Equal(t, newer, latest)
				}
			})
		})
	}
}

func TestR24_AStreamIsParkedIfTheOtherSiteGoesInItsMiddle(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		const size = 24 << 20
		input := pausing(1, size, func() {
			time.Sleep(10 * time.Second)
			nodetest.Split(c.At(nodetest.East), c.At(nodetest.West))
		})
		id := c.Park("east", input, client.BackupOptions{Source: "dump"}).ID
		c.Heal()
		c.CollectGarbage()
		c.StopSite(nodetest.East)
		nodetest.Restores(t, c.Client("west"), id, nodetest.NoiseBytes(1, size))
	})
}

func TestR24_AStreamIsSavedIfTheOtherSiteReturnsInItsMiddle(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.StopSite(nodetest.West)
		input := pausing(1, nodetest.ParkedBytes, func() { c.BootAndSettle(c.At(nodetest.West)) })
		result, err := c.Client("east").Backup(c.Ctx, input, client.BackupOptions{Source: "dump", Park: true})
		require.NoError(t, err)
		c.StopSite(nodetest.East)
		c.Restores("west", result.ID, 1)
	})
}

func TestR24_ErasingAParkedBackupNeedsBothSites(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		admin, plain := c.Client(""), c.ParkNoise("east", "records", 1)
		locked := c.Park("east", nodetest.Text("a"), client.BackupOptions{Source: "ledger", Lock: client.Span{Years: 1}}).ID
		_, err := admin.Erase(c.Ctx, plain)
		require.ErrorIs(t, err, client.Unavailable)
		_, err = admin.Erase(c.Ctx, locked)
		require.ErrorIs(t, err, client.Locked)
		_, err = admin.Lock(c.Ctx, plain, client.Span{Years: 1})
		require.ErrorIs(t, err, client.Unavailable)

		allow := c.JoinWithoutCommits() // west has the keys by now
		_, err = admin.Erase(c.Ctx, locked)
		require.ErrorIs(t, err, client.Locked)
		_, err = admin.Erase(c.Ctx, plain)
		require.NoError(t, err)
		for _, m := range c.Machines {
			rig, _ := c.Rigs.Load(m)
			require.NotContains(t, rig.(*nodetest.SteeringRig).Keys.Load().Held(), plain)
		}
		allow()
		c.Healthy()
		for _, siteName := range nodetest.SiteNames {
			require.ErrorIs(t, c.ReadAt(siteName, plain), client.NotFound)
			require.Equal(t, []client.BackupID{locked}, c.Saved(siteName))
			require.Equal(t, 1, c.Recorded(siteName, "erase"))
		}
		c.CollectGarbage()
		require.Less(t, c.Status().Sites[nodetest.East].ChunkBytes, uint64(10<<10))
	})
}

func TestR24_AHoldOnItsSourceCoversAParkedBackup(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin := c.Client("")
		c.Save("east", "records")
		_, err := admin.HoldSources(c.Ctx, "records", "court", "order 7")
		require.NoError(t, err)
		c.Cut()
		id := c.ParkNoise("east", "records", 1)
		c.JoinWithoutCommits()
		_, err = admin.Erase(c.Ctx, id)
		require.ErrorIs(t, err, client.Locked)
	})
}

func TestR24_ACaseDoesNotCloseOverAParkedBackup(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin, saved := c.Client(""), c.Save("east", "records")
		opened, err := admin.OpenCase(c.Ctx, "request-1", []string{"data"}, []string{"*"}, time.Now())
		require.NoError(t, err)
		_, err = admin.Erase(c.Ctx, saved)
		require.NoError(t, err)
		c.Cut()
		c.ParkNoise("west", "records", 1)
		time.AfterFunc(time.Minute, c.JoinWithoutCommits())
		require.ErrorContains(t, admin.CloseCase(c.Ctx, opened), "in 1 of the backups")
	})
}

func TestR24_TheQuotaCountsParkedBackups(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		admin := c.Client("east")
		require.NoError(t, admin.SetQuota(c.Ctx, client.Quota{Sources: "records", Bytes: 5 * nodetest.ParkedBytes / 2}))
		c.Cut()
		ids := []client.BackupID{c.ParkNoise("east", "records", 1), c.ParkNoise("east", "records", 2), c.ParkNoise("east", "records", 2)}
		_, err := admin.Backup(c.Ctx, nodetest.Noise(3, nodetest.ParkedBytes), client.BackupOptions{Source: "records", Park: true})
		require.ErrorIs(t, err, client.Full)
		allow := c.JoinWithoutCommits()
		require.NoError(t, admin.SetQuota(c.Ctx, client.Quota{Sources: "records", Bytes: nodetest.ParkedBytes}))
		allow()
		c.Healthy()
		require.Equal(t, ids, c.Saved("west"), "the quota was judged when they were parked")
		used, err := c.Client("west").Usage(c.Ctx, "records")
		require.NoError(t, err)
		require.InEpsilon(t, 2*nodetest.ParkedBytes, used.Bytes, 0.15)
	})
}

func TestR24_NamesThatAreSavedOnce(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		once := client.BackupOptions{Source: "wal", Once: true, Park: true}
		atEast := c.Park("east", nodetest.Noise(1, nodetest.ParkedBytes), once).ID
		require.Equal(t, atEast, c.Park("east", nodetest.Noise(1, nodetest.ParkedBytes), once).ID)
		_, err := c.Client("east").Backup(c.Ctx, nodetest.Noise(2, nodetest.ParkedBytes), once)
		require.ErrorIs(t, err, client.Locked)
		for _, siteName := range []string{"", "east", "west"} {
			_, err = c.Client(siteName).Newest(c.Ctx, client.NewestOptions{Source: "wal", Stream: "data"})
			require.ErrorIs(t, err, client.Unavailable, siteName)
			_, err = c.Client(siteName).Newest(c.Ctx, client.NewestOptions{Source: "wal", Stream: "other"})
			require.ErrorIs(t, err, client.NotFound, siteName)
		}
		var read bytes.Buffer
		require.NoError(t, c.Client("").WriteWAL(c.Ctx, &read, "wal", "data", client.ReadOptions{ParkedWAL: true}))
		require.Equal(t, nodetest.NoiseBytes(1, nodetest.ParkedBytes), read.Bytes())

		atWest := c.Park("west", nodetest.Noise(2, nodetest.ParkedBytes), once).ID
		c.Heal()
		require.ElementsMatch(t, []client.BackupID{atEast, atWest}, c.Saved("east"))
		require.True(t, slices.ContainsFunc(c.ListedAt(nodetest.West), func(l *client.Listing) bool { return l.Clashes }))
		_, err = c.Client("").Newest(c.Ctx, client.NewestOptions{Source: "wal", Stream: "data", Once: true})
		require.ErrorIs(t, err, client.Locked)
	})
}
