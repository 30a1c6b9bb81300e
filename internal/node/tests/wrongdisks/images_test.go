//go:build unix

package wrongdisks

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// copiesOf restarts some machines, and returns their disks as they were in between.
func (w *ward) copiesOf(machines []*nodetest.Machine) map[*nodetest.Machine]*disktest.Disk {
	copies := map[*nodetest.Machine]*disktest.Disk{}
	for i, disk := range w.CopyDisks(machines) {
		copies[machines[i]] = disk
	}
	return copies
}

// rebootInTurn keeps each machine down until its shards have moved, so that it lacks none on the disk that swap
// gives it. A last reboot then has keys repaired onto those machines.
func (w *ward) rebootInTurn(numbers []int, swap func(*nodetest.Machine)) {
	for _, number := range numbers {
		machines := w.atBothSites(number)
		w.Halt(machines)
		time.Sleep(time.Minute)
		for _, m := range machines {
			w.right[m] = nodetest.CopyOf(m.Disk)
			swap(m)
		}
		w.BootAndSettle(machines)
		w.Healthy()
	}
	w.Halt(w.atBothSites(0))
	time.Sleep(time.Minute)
	w.BootAndSettle(w.atBothSites(0))
}

func (w *ward) saveMore(count int) {
	for range count {
		i := len(w.ids)
		options := client.BackupOptions{Source: fmt.Sprint("source-", i)}
		saved, err := w.Client("").Backup(w.T.Context(), nodetest.Noise(uint64(i), backupBytes), options)
		require.NoError(w.T, err)
		w.ids = append(w.ids, saved.ID)
	}
}

func TestR14_ImagesOfWholeMachinesThatLackNoShardDestroyNoKey(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		images := w.copiesOf(w.atBothSites(4, 5, 6, 7))
		w.saveMore(10)
		w.rebootInTurn([]int{4, 5, 6, 7}, func(m *nodetest.Machine) { m.Disk = images[m] })
		doubted := w.status().NodesInDoubt()
		w.giveBack()
		w.restoresFromEachSiteAlone()
		require.Len(w.T, doubted, len(images))
	})
}

func TestR14_AnImageOfAMachineThatRanOnIsInDoubt(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		one := w.Site(0)[7:]
		image := nodetest.CopyOf(one[0].Disk)
		time.Sleep(6 * time.Minute)
		w.Halt(w.Machines)
		one[0].Disk = image
		w.BootAndSettle(w.Machines)
		require.Equal(w.T, []string{"east-7"}, w.status().NodesInDoubt())
	})
}

func TestR14_NoRestartOrLossOfPowerRaisesDoubt(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		for round, machines := range [][]*nodetest.Machine{w.Machines, w.Site(0), w.atBothSites(0, 1), w.Machines} {
			time.Sleep(time.Duration(round) * 2 * time.Minute)
			w.CutPower(machines, 0, rand.New(rand.NewPCG(1, 1)))
			w.Boot(machines)
			w.Healthy()
		}
		w.Halt(w.atBothSites(2))
		w.loseState(w.atBothSites(2))
		w.BootAndSettle(w.atBothSites(2))
		require.Empty(w.T, w.status().NodesInDoubt())
	})
}

func TestTK2_AnUpgradeOnOldCopiesOfTheDisksDestroysNoKey(t *testing.T) {
	inWard(t, vault.LineLevel, func(w *ward) {
		time.Sleep(time.Second)
		copies := w.copiesOf(w.atBothSites(4, 5, 6, 7))
		w.saveMore(10)
		w.rebootInTurn([]int{4, 5, 6, 7}, func(m *nodetest.Machine) {
			one := []*nodetest.Machine{m}
			w.SwapData(one, []*disktest.Disk{copies[m]})
			w.unstamp(one)
		})
		doubted := w.status().NodesInDoubt()
		w.giveBack()
		w.restoresFromEachSiteAlone()
		require.Len(w.T, doubted, len(copies))
	})
}

func TestR14_ABackupThatIsMadeBesideWrongDisksOutlastsThem(t *testing.T) {
	for _, numbers := range [][]int{{5, 6, 7}, {0, 1, 2, 3}} {
		t.Run(fmt.Sprint(len(numbers), " of eight"), func(t *testing.T) {
			inWard(t, vault.ProofLevel, func(w *ward) {
				w.emptyInTurn(numbers...)
				w.saveMore(20)
				w.giveBack()
				w.restoresFromEachSiteAlone()
			})
		})
	}
}

// With five, no four shards can lie on disks that stay. Five new disks look the same, and must take backups.
func TestKnownBug_WD1_ABackupThatIsMadeOnFiveWrongDisksGoesWithThem(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		w.emptyInTurn(3, 4, 5, 6, 7)
		id := w.Save("east", "meanwhile")
		w.giveBack()
		w.Await("the backup is listed", func() bool {
			_, err := w.Client("").Describe(w.T.Context(), id)
			return err == nil
		})
		knowntest.Expect(w.T, w.ReadAt("", id) == nil, "a backup that was saved restores once the right disks are back")
	})
}

// removeWhileDown replaces machines that have died together.
func (w *ward) removeWhileDown(machines []*nodetest.Machine) {
	w.Halt(machines)
	change := new(client.Reshaping)
	for _, m := range machines {
		change.Drain = append(change.Drain, uint32(m.Config.ID))
	}
	w.Boot(w.Reshape(w.WithNodes(change, 1, 0, len(machines))))
	time.Sleep(nodetest.SettleTime)
	w.Healthy()
}

// mostShardsOn returns the most shards of one secret that some machines have together.
func (w *ward) mostShardsOn(machines []*nodetest.Machine) (most int) {
	type secret struct {
		backup client.BackupID
		name   uint64
	}
	shards := map[secret]int{}
	for _, m := range machines {
		for _, slot := range nodetest.SlotsOn(w.T, m.Disk) {
			shards[secret{slot.Backup, slot.Secret}]++
			most = max(most, shards[secret{slot.Backup, slot.Secret}])
		}
	}
	return most
}

// westInDoubt has a site refill on empty disks, so that it keeps every secret that a repair replaces.
func (w *ward) westInDoubt() []*nodetest.Machine {
	west := slices.Clone(w.Site(1))
	w.startOnEmptyDisks(west)
	w.Healthy()
	return west
}

func TestTK6_NodesThatAreRemovedWhileDownTakeNoKeyWithThem(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		removed := w.westInDoubt()[:4]
		for i := range removed {
			w.removeWhileDown(removed[i : i+1])
		}
		require.Less(w.T, w.mostShardsOn(removed), vault.KeyDataShards)
		for i, id := range w.ids {
			nodetest.Restores(w.T, w.Client("west"), id, nodetest.NoiseBytes(uint64(i), backupBytes))
		}
	})
}

// After the first two have left, the four shards that remain may be all that the right disks have.
func TestKnownBug_TK6_NodesThatAreRemovedInPairsWhileDownTakeKeysWithThem(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		removed := w.westInDoubt()[:4]
		w.saveMore(30)
		w.removeWhileDown(removed[:2])
		w.removeWhileDown(removed[2:])
		knowntest.Expect(w.T, w.mostShardsOn(removed) < vault.KeyDataShards, "removed disks open no key")
	})
}

func TestR15_AnErasureNamesTheDisksThatItHasNotReached(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		absent := func(id client.BackupID) []string {
			receipt, err := w.Client("").Erase(w.T.Context(), id)
			require.NoError(w.T, err)
			return receipt.AbsentDisks
		}
		require.Empty(w.T, absent(w.ids[0]))
		w.emptyInTurn(4)
		for _, id := range w.ids[1:10] {
			require.Equal(w.T, []string{"east-4", "west-4"}, absent(id))
		}
		w.acceptAll()
		time.Sleep(nodetest.SettleTime)
		require.Empty(w.T, absent(w.ids[10]))
	})
}
