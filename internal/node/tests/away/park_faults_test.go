package away_test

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
	withSites(t, 1, func(t *testing.T, c twoSites) {
		c.stop(west)
		id := c.parkNoise("east", "records", 1)
		for pair := range slices.Chunk(c.at(east), 2) {
			c.Halt(pair)
			c.restores("east", id, 1)
			for _, m := range pair {
				m.Disk = disktest.New()
			}
			c.Boot(pair)
			time.Sleep(time.Minute)
		}
		c.restores("east", id, 1)
		c.start(west)
		require.Equal(t, []client.BackupID{id}, c.saved("west"))
	})
}

func TestR24_ASiteThatRestartsAloneKeepsParking(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		c.stop(west)
		first := c.parkNoise("east", "records", 1)
		c.CutPower(c.at(east), 0, rand.New(rand.NewPCG(1, 1)))
		c.BootAndSettle(c.at(east))
		c.restores("east", first, 1)
		second := c.park("east", nodetest.Rota(), client.BackupOptions{Source: "ward"}).ID
		again := c.park("east", nodetest.Noise(1, noiseBytes), client.BackupOptions{Source: "copies"})
		require.Less(t, again.NewBytes, uint64(noiseBytes/4))
		c.start(west)
		c.collectGarbage()
		require.Equal(t, []client.BackupID{first, second, again.ID}, c.saved("west"))
		require.Zero(t, c.Damaged(true))
	})
}

func TestR24_ACellThatHasForgottenAParkedBackupServesNothing(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		_, err := c.Client("").Backup(c.ctx, nodetest.Rota(), client.BackupOptions{Source: "ward"})
		require.NoError(t, err)
		rollBack := c.Snapshot(c.at(east))
		c.stop(west)
		c.park("east", nodetest.Rota(), client.BackupOptions{Source: "ward"}) // it adds no pack
		rollBack()
		c.BootAndSettle(c.at(east))
		admin := c.Client("east")
		_, err = admin.Backup(c.ctx, nodetest.Rota(), client.BackupOptions{Source: "ward", Park: true})
		require.ErrorIs(t, err, client.Unavailable)
		for _, err = range admin.Backups(c.ctx, client.ListOptions{Parked: true}) {
			break
		}
		require.ErrorIs(t, err, client.Unavailable)

		c.start(west)
		require.NotZero(t, c.Recorded("east", "lost-parked"))
	})
}

func TestR24_ACellParksAgainOnAnOperatorsWord(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		rollBack := c.Snapshot(c.at(east))
		c.stop(west)
		c.parkNoise("east", "records", 1)
		rollBack()
		c.BootAndSettle(c.at(east))
		_, err := c.Client("").AcceptOld(c.ctx, "east", "the newer disks have burnt")
		require.NoError(t, err)
		time.Sleep(nodetest.SettleTime)
		id := c.parkNoise("east", "records", 2)
		c.start(west)
		c.restores("west", id, 2)
	})
}

func TestR24_TheMarksLetGoOfWhatTheTwinHas(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		rollBack := c.Snapshot(c.at(east))
		c.cut()
		id := c.parkNoise("east", "records", 1)
		c.heal()
		time.Sleep(3 * time.Second)
		c.Halt(c.at(west))
		rollBack()
		c.Boot(c.Machines)
		c.Healthy()
		c.restores("east", id, 1)
		require.Zero(t, c.Recorded("east", "lost-parked"))
	})
}

// Each call of the commit fails in turn, and a site then restarts.
func TestR24_ACommitThatBreaksOffIsFinishedLater(t *testing.T) {
	for _, method := range []string{"twin.relay", "rebuild.take", "keys.wrap", "claim.claim", "rebuild.mark-commits"} {
		for victim, name := range nodetest.SiteNames {
			t.Run(method+"/"+name, func(t *testing.T) {
				withSites(t, 1, func(t *testing.T, c twoSites) {
					rollBackWest := c.Snapshot(c.at(west))
					c.cut()
					id := c.parkNoise("east", "records", 1)
					allow := c.refuseCalls(method)
					nodetest.Join(c.at(east), c.at(west))
					time.Sleep(nodetest.SettleTime)
					require.EqualValues(t, 1, c.status().Sites[east].Parked, "no such call was made")
					require.Equal(t, []client.BackupID{id}, append(c.parked("east"), c.saved("east")...))
					c.restores("east", id, 1)
					if victim == west {
						rollBackWest()
					} else {
						c.Halt(c.at(east))
					}
					allow()
					c.start(vault.Site(victim))
					c.collectGarbage()
					c.stop(east)
					require.Equal(t, []client.BackupID{id}, c.saved("west"))
					c.restores("west", id, 1)
				})
			})
		}
	}
}

// beforeUnparking calls a function once, when the first commit of a parked backup is about to be logged.
func (c twoSites) beforeUnparking(do func()) {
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
	withSites(t, 1, func(t *testing.T, c twoSites) {
		c.cut()
		id := c.parkNoise("east", "records", 1)
		c.beforeUnparking(func() { nodetest.Split(c.at(east), c.at(west)) })
		nodetest.Join(c.at(east), c.at(west))
		c.Await("east logs the commit", func() bool { return c.HasLogged(c.at(east)[0]) })
		time.Sleep(nodetest.SettleTime)
		require.Equal(t, []client.BackupID{id}, c.parked(""))
		require.Empty(t, c.saved("east"))
		c.restores("", id, 1)
		_, err := c.Client("east").Newest(c.ctx, client.NewestOptions{Source: "records", Stream: "data"})
		require.ErrorIs(t, err, client.Unavailable)
		c.heal()
		c.restores("west", id, 1)
	})
}

func TestR24_ATwinThatLosesWhatItWasGivenIsGivenItAgain(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		rollBack, restarted := c.Snapshot(c.at(west)), make(chan struct{})
		c.cut()
		id := c.parkNoise("east", "records", 1)
		c.beforeUnparking(func() {
			rollBack()
			c.BootAndSettle(c.at(west))
			close(restarted)
		})
		nodetest.Join(c.at(east), c.at(west))
		<-restarted
		c.Await("it is committed", func() bool { return len(c.parked("east")) == 0 })
		c.stop(east)
		c.restores("west", id, 1)
	})
}

func TestR24_ParkedBackupsAreCommittedToASiteThatWasReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		saved := c.SaveVictim("records").ID
		nodetest.Split(c.Site(east), c.Site(west))
		time.Sleep(nodetest.SettleTime)
		parked, err := c.Client("west").Backup(t.Context(), nodetest.Noise(1, noiseBytes), client.BackupOptions{Source: "records", Park: true})
		require.ErrorIs(t, err, client.OneSite)
		c.ReplaceEast(&client.Reshaping{Lost: true, WholeSite: true})
		c.CutPower(c.Site(west), 0, rand.New(rand.NewPCG(1, 1)))
		c.RestoresVictim("east", saved)
		nodetest.Restores(t, c.Client("east"), parked.ID, nodetest.NoiseBytes(1, noiseBytes))
	})
}

func TestR24_ADamagedParkedBackupHasAWayOut(t *testing.T) {
	const size = 8 << 20 // so that it is kept as shards
	for _, way := range []string{"erased", "mended", "released and erased"} {
		t.Run(way, func(t *testing.T) {
			withSites(t, 1, func(t *testing.T, c twoSites) {
				losing := c.at(east)[3:] // any pack then loses three shards
				spare := c.CopyDisks(losing)
				c.cut()
				id := c.park("east", nodetest.Noise(1, size), client.BackupOptions{Source: "records", Lock: client.Span{Duration: time.Hour}}).ID
				swap := func() {
					c.Halt(losing)
					for i, m := range losing {
						m.Disk, spare[i] = spare[i], m.Disk
					}
					c.BootAndSettle(losing)
				}
				if way == "released and erased" {
					_, err := c.Client("east").Hold(c.ctx, id, "order", "Order of 4 May")
					require.ErrorIs(t, err, client.OneSite)
				}
				swap()
				nodetest.Join(c.at(east), c.at(west))
				time.Sleep(2 * time.Minute)
				admin := c.Client("")
				listed := nodetest.Collect(t, admin.Backups(c.ctx, client.ListOptions{Parked: true}))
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
					require.ErrorIs(t, c.erase(id), client.Locked)
					_, err := admin.Release(c.ctx, id, "order", "It was lifted")
					require.NoError(t, err)
				}
				_, err := admin.Erase(c.ctx, id)
				require.NoError(t, err)
				c.collectGarbage()
				c.Healthy()
				require.Empty(t, append(c.parked(""), c.saved("")...))
			})
		})
	}
}

func TestR24_AReplacedSiteThatStillRunsDoesNotPassForParking(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		old, source := c.at(east), c.Client("east")
		c.cut()
		time.Sleep(time.Minute)
		change := &client.Reshaping{Lost: true, WholeSite: true}
		for i := range old {
			name := fmt.Sprint("new-", i)
			change.Add = append(change.Add, &site.Node{Id: uint32(len(c.Machines) + 1 + i), Name: name, Address: name + ":1"})
		}
		var err error
		c.Secrets.Map, err = c.Client("west").Reshape(c.ctx, change)
		require.NoError(t, err)
		for i, n := range change.Add {
			cfg, err := c.Secrets.Node(n.NodeID(), "/data")
			require.NoError(t, err)
			c.Machines[i] = &nodetest.Machine{Config: cfg, Disk: disktest.New()}
		}
		defer c.Halt(old)
		c.start(east)

		options := client.BackupOptions{Source: "records", Park: true}
		_, err = source.Backup(c.ctx, nodetest.Noise(1, noiseBytes), options)
		require.ErrorIs(t, err, client.Unavailable)
		saved, err := source.Backup(c.ctx, nodetest.Noise(1, noiseBytes), options)
		require.NoError(t, err)
		c.restores("west", saved.ID, 1)
	})
}
