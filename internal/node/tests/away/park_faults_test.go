package away_test

import (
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
