package unparking_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR24_AParkedBackupOutlastsTwoLostDisksAgainAndAgain(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.StopSite(nodetest.West)
		id := c.ParkNoise("east", "records", 1)
		for pair := range slices.Chunk(c.At(nodetest.East), 2) {
			c.Halt(pair)
			c.Restores("east", id, 1)
			for _, m := range pair {
				m.Disk = disktest.New()
			}
			c.Boot(pair)
			time.Sleep(time.Minute)
		}
		c.Restores("east", id, 1)
		c.StartSite(nodetest.West)
		require.Equal(t, []client.BackupID{id}, c.Saved("west"))
	})
}

func TestR24_ASiteThatRestartsAloneKeepsParking(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.StopSite(nodetest.West)
		first := c.ParkNoise("east", "records", 1)
		c.CutPower(c.At(nodetest.East), 0, rand.New(rand.NewPCG(1, 1)))
		c.BootAndSettle(c.At(nodetest.East))
		c.Restores("east", first, 1)
		second := c.Park("east", nodetest.Rota(), client.BackupOptions{Source: "ward"}).ID
		again := c.Park("east", nodetest.Noise(1, nodetest.ParkedBytes), client.BackupOptions{Source: "copies"})
		require.Less(t, again.NewBytes, uint64(nodetest.ParkedBytes/4))
		c.StartSite(nodetest.West)
		c.CollectGarbage()
		require.Equal(t, []client.BackupID{first, second, again.ID}, c.Saved("west"))
		require.Zero(t, c.Damaged(true))
	})
}

func TestR24_ACellThatHasForgottenAParkedBackupServesNothing(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		_, err := c.Client("").Backup(c.Ctx, nodetest.Rota(), client.BackupOptions{Source: "ward"})
		require.NoError(t, err)
		rollBack := c.Snapshot(c.At(nodetest.East))
		c.StopSite(nodetest.West)
		c.Park("east", nodetest.Rota(), client.BackupOptions{Source: "ward"}) // it adds no pack
		rollBack()
		c.BootAndSettle(c.At(nodetest.East))
		admin := c.Client("east")
		_, err = admin.Backup(c.Ctx, nodetest.Rota(), client.BackupOptions{Source: "ward", Park: true})
		require.ErrorIs(t, err, client.Unavailable)
		for _, err = range admin.Backups(c.Ctx, client.ListOptions{Parked: true}) {
			break
		}
		require.ErrorIs(t, err, client.Unavailable)

		c.StartSite(nodetest.West)
		require.NotZero(t, c.Recorded("east", "lost-parked"))
	})
}

func TestR24_ACellParksAgainOnAnOperatorsWord(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		rollBack := c.Snapshot(c.At(nodetest.East))
		c.StopSite(nodetest.West)
		c.ParkNoise("east", "records", 1)
		rollBack()
		c.BootAndSettle(c.At(nodetest.East))
		_, err := c.Client("").AcceptOld(c.Ctx, "east", "the newer disks have burnt")
		require.NoError(t, err)
		time.Sleep(nodetest.SettleTime)
		id := c.ParkNoise("east", "records", 2)
		c.StartSite(nodetest.West)
		c.Restores("west", id, 2)
	})
}

func TestR24_TheMarksLetGoOfWhatTheTwinHas(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		rollBack := c.Snapshot(c.At(nodetest.East))
		c.Cut()
		id := c.ParkNoise("east", "records", 1)
		c.Heal()
		time.Sleep(3 * time.Second)
		c.Halt(c.At(nodetest.West))
		rollBack()
		c.Boot(c.Machines)
		c.Healthy()
		c.Restores("east", id, 1)
		require.Zero(t, c.Recorded("east", "lost-parked"))
	})
}

// Each call of the commit fails in turn, and a site then restarts.
func TestR24_ACommitThatBreaksOffIsFinishedLater(t *testing.T) {
	for _, method := range []string{"twin.relay", "rebuild.take", "keys.wrap", "claim.claim", "rebuild.mark-commits"} {
		for victim, name := range nodetest.SiteNames {
			t.Run(method+"/"+name, func(t *testing.T) {
				nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
					rollBackWest := c.Snapshot(c.At(nodetest.West))
					c.Cut()
					id := c.ParkNoise("east", "records", 1)
					allow := c.RefuseCalls(method)
					nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
					time.Sleep(nodetest.SettleTime)
					require.EqualValues(t, 1, c.Status().Sites[nodetest.East].Parked, "no such call was made")
					require.Equal(t, []client.BackupID{id}, append(c.Parked("east"), c.Saved("east")...))
					c.Restores("east", id, 1)
					if victim == nodetest.West {
						rollBackWest()
					} else {
						c.Halt(c.At(nodetest.East))
					}
					allow()
					c.StartSite(vault.Site(victim))
					c.CollectGarbage()
					c.StopSite(nodetest.East)
					require.Equal(t, []client.BackupID{id}, c.Saved("west"))
					c.Restores("west", id, 1)
				})
			})
		}
	}
}

// beforeUnparking calls a function once, when the first commit of a parked backup is about to be logged.
func beforeUnparking(c nodetest.TwoSites, do func()) {
	var done atomic.Bool
	c.BeforeProposals(func(p *nodetest.Proposal) {
		command := new(catalog.Command)
		if p.Machine != rsm.Catalog || command.UnmarshalVT(p.Command[1:]) != nil {
			return
		}
		for _, one := range command.GetBatch().GetCommands() {
			if one.GetUnpark() != nil && !done.Swap(true) {
				do()
			}
		}
	})
}

func TestR24_ABackupStaysParkedIfTheLinkFailsInItsCommit(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		id := c.ParkNoise("east", "records", 1)
		beforeUnparking(c, func() { nodetest.Split(c.At(nodetest.East), c.At(nodetest.West)) })
		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		c.Await("east logs the commit", func() bool { return c.HasLogged(c.At(nodetest.East)[0]) })
		time.Sleep(nodetest.SettleTime)
		require.Equal(t, []client.BackupID{id}, c.Parked(""))
		require.Empty(t, c.Saved("east"))
		c.Restores("", id, 1)
		_, err := c.Client("east").Newest(c.Ctx, client.NewestOptions{Source: "records", Stream: "data"})
		require.ErrorIs(t, err, client.Unavailable)
		c.Heal()
		c.Restores("west", id, 1)
	})
}

func TestR24_ATwinThatLosesWhatItWasGivenIsGivenItAgain(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		rollBack, restarted := c.Snapshot(c.At(nodetest.West)), make(chan struct{})
		c.Cut()
		id := c.ParkNoise("east", "records", 1)
		beforeUnparking(c, func() {
			rollBack()
			c.BootAndSettle(c.At(nodetest.West))
			close(restarted)
		})
		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		<-restarted
		c.Await("it is committed", func() bool { return len(c.Parked("east")) == 0 })
		c.StopSite(nodetest.East)
		c.Restores("west", id, 1)
	})
}

func TestR24_ParkedBackupsAreCommittedToASiteThatWasReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		saved := c.SaveVictim("records").ID
		nodetest.Split(c.Site(nodetest.East), c.Site(nodetest.West))
		time.Sleep(nodetest.SettleTime)
		parked, err := c.Client("west").Backup(t.Context(), nodetest.Noise(1, nodetest.ParkedBytes), client.BackupOptions{Source: "records", Park: true})
		require.ErrorIs(t, err, client.OneSite)
		c.ReplaceEast(&client.Reshaping{Lost: true, WholeSite: true})
		c.CutPower(c.Site(nodetest.West), 0, rand.New(rand.NewPCG(1, 1)))
		c.RestoresVictim("east", saved)
		nodetest.Restores(t, c.Client("east"), parked.ID, nodetest.NoiseBytes(1, nodetest.ParkedBytes))
	})
}

func TestR24_AParkedBackupWhoseShardsAreDeletedIsFoundDamagedWithoutACheck(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		c.Park("east", nodetest.Noise(1, 8<<20), client.BackupOptions{Source: "records"})
		for _, m := range c.At(nodetest.East)[3:] {
			require.NoError(t, m.Disk.RemoveAll(nodetest.ShardDir))
			require.NoError(t, m.Disk.MkdirAll(nodetest.ShardDir, 0o700))
		}
		nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
		admin := c.Client("")
		c.Await("it is listed as damaged", func() bool {
			for l, err := range admin.Backups(c.Ctx, client.ListOptions{Parked: true}) {
				return err == nil && l.Damaged
			}
			return false
		})
	})
}

func TestR24_ADamagedParkedBackupHasAWayOut(t *testing.T) {
	const size = 8 << 20 // so that it is kept as shards
	for _, way := range []string{"erased", "mended", "released and erased"} {
		t.Run(way, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				losing := c.At(nodetest.East)[3:] // any pack then loses three shards
				spare := c.CopyDisks(losing)
				c.Cut()
				id := c.Park("east", nodetest.Noise(1, size), client.BackupOptions{Source: "records", Lock: client.Span{Duration: time.Hour}}).ID
				swap := func() {
					c.Halt(losing)
					for i, m := range losing {
						m.Disk, spare[i] = spare[i], m.Disk
					}
					c.BootAndSettle(losing)
				}
				if way == "released and erased" {
					_, err := c.Client("east").Hold(c.Ctx, id, "order", "Order of 4 May")
					require.ErrorIs(t, err, client.OneSite)
				}
				swap()
				nodetest.Join(c.At(nodetest.East), c.At(nodetest.West))
				time.Sleep(2 * time.Minute)
				admin := c.Client("")
				listed := nodetest.Collect(t, admin.Backups(c.Ctx, client.ListOptions{Parked: true}))
				require.Len(t, listed, 1)
				require.True(t, listed[0].Damaged)
				if way == "mended" {
					swap()
					require.Zero(t, c.Damaged(true))
					c.Healthy()
					nodetest.Restores(t, c.Client("west"), id, nodetest.NoiseBytes(1, size))
					return
				}
				if way == "released and erased" {
					require.ErrorIs(t, c.Erase(id), client.Locked)
					_, err := admin.Release(c.Ctx, id, "order", "It was lifted")
					require.NoError(t, err)
				}
				_, err := admin.Erase(c.Ctx, id)
				require.NoError(t, err)
				c.CollectGarbage()
				c.Healthy()
				require.Empty(t, append(c.Parked(""), c.Saved("")...))
			})
		})
	}
}

func TestR24_AReplacedSiteThatStillRunsDoesNotPassForParking(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		old, source := c.At(nodetest.East), c.Client("east")
		c.Cut()
		time.Sleep(time.Minute)
		change := &client.Reshaping{Lost: true, WholeSite: true}
		for i := range old {
			name := fmt.Sprint("new-", i)
			change.Add = append(change.Add, &site.Node{Id: uint32(len(c.Machines) + 1 + i), Name: name, Address: name + ":1"})
		}
		var err error
		c.Secrets.Map, err = c.Client("west").Reshape(c.Ctx, change)
		require.NoError(t, err)
		for i, n := range change.Add {
			cfg, err := c.Secrets.Node(n.NodeID(), "/data")
			require.NoError(t, err)
			c.Machines[i] = &nodetest.Machine{Config: cfg, Disk: disktest.New()}
		}
		defer c.Halt(old)
		c.StartSite(nodetest.East)

		options := client.BackupOptions{Source: "records", Park: true}
		_, err = source.Backup(c.Ctx, nodetest.Noise(1, nodetest.ParkedBytes), options)
		require.ErrorIs(t, err, client.Unavailable)
		saved, err := source.Backup(c.Ctx, nodetest.Noise(1, nodetest.ParkedBytes), options)
		require.NoError(t, err)
		c.Restores("west", saved.ID, 1)
	})
}
