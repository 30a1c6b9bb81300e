//go:build unix

package wrongdisks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestKE1_ARollingStartOnWrongDisksLosesNoKey(t *testing.T) {
	for _, level := range []vault.Level{vault.LineLevel, vault.ProofLevel} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			inWard(t, level, func(w *ward) {
				w.emptyInTurn(4, 5, 6, 7)
				w.giveBack()
				w.restoresFromEachSiteAlone()
			})
		})
	}
}

// The log's seats go to the wrong disks too.
func TestKE8_ACellHasALeaderOnceTheRightDisksAreBack(t *testing.T) {
	for name, numbers := range map[string][]int{"six": {2, 3, 4, 5, 6, 7}, "all": {0, 1, 2, 3, 4, 5, 6, 7}} {
		t.Run(name, func(t *testing.T) {
			inWard(t, vault.LineLevel, func(w *ward) {
				w.emptyInTurn(numbers...)
				w.giveBack()
				w.restoresFromEachSiteAlone()
			})
		})
	}
}

// The log names more secrets than it would keep of closed ones, and only the first lies on the right disks.
func TestKE1_TheLogKeepsTheWrapOfEverySecretThatIsNotClosed(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		w.emptyInTurn(4, 5, 6, 7)
		w.loseKeysInTurn(3, 4, 5, 6, 7, 3, 4, 5, 6, 7)
		w.giveBack()
		w.restoresFromEachSiteAlone()
	})
}

// loseKeysInTurn hides the nodes' folders of keys, and leaves them their logs.
func (w *ward) loseKeysInTurn(numbers ...int) {
	for _, number := range numbers {
		machines := w.atBothSites(number)
		w.Halt(machines)
		for _, m := range machines {
			if w.right[m] == nil {
				w.right[m] = nodetest.CopyOf(m.Disk)
			}
			require.NoError(w.T, m.Disk.RemoveAll("/data/keys"))
		}
		w.Boot(machines)
		w.Healthy()
	}
	time.Sleep(nodetest.SettleTime)
}

// Repair has moved all that such a node held, so it lacks nothing on its empty disk.
func TestKE1_ANodeThatWasLongDownIsInDoubtOnAnotherDisk(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		for _, number := range []int{4, 5, 6, 7} {
			w.Halt(w.atBothSites(number))
			time.Sleep(time.Minute)
			w.startOnEmptyDisks(w.atBothSites(number))
			w.Healthy()
		}
		require.Len(w.T, w.status().NodesInDoubt(), 8)
		w.Halt(w.atBothSites(0))
		time.Sleep(time.Minute)
		w.BootAndSettle(w.atBothSites(0))
		w.giveBack()
		w.restoresFromEachSiteAlone()
	})
}

func TestKE2_ASlowHostBesideWrongDisksLosesNoKey(t *testing.T) {
	inWard(t, vault.LineLevel, func(w *ward) {
		slow := w.atBothSites(2, 3)
		w.Steer(func(h *nodetest.HeldCall) error {
			isSlow := slices.ContainsFunc(slow, func(m *nodetest.Machine) bool { return m.Config.ID == h.Node })
			if isSlow && h.Method == "keys.store" {
				time.Sleep(500 * time.Millisecond)
			}
			return h.Send()
		})
		w.startOnEmptyDisks(w.atBothSites(5, 6, 7))
		time.Sleep(time.Minute)
		w.Steer(nil)
		w.giveBack()
		w.restoresFromEachSiteAlone()
	})
}

func TestR14_OneNewDiskKeepsNoReplacedSecret(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		w.emptyInTurn(4)
		require.False(w.T, w.keepsReplaced())
		require.Equal(w.T, []string{"east-4", "west-4"}, w.status().NodesInDoubt())
		require.NotContains(w.T, w.warnings(), "are kept")
	})
}

func TestR14_DoubtOutlastsRestartsAndClocksAndEndsOnAnAdministratorsWord(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		w.emptyInTurn(3, 4, 5, 6, 7)
		w.Halt(w.Machines)
		w.Boot(w.Machines)
		w.Healthy()
		w.Skew(w.Machines, 30*24*time.Hour)
		time.Sleep(2 * time.Minute)
		w.Skew(w.Machines, 0)
		w.Healthy()
		require.True(w.T, w.keepsReplaced())
		require.Contains(w.T, w.warnings(), "key shards that repair has replaced are kept")
		require.Contains(w.T, w.warnings(), "lockvault node accept-disk")

		require.ErrorIs(w.T, w.Client("").AcceptDisks(w.T.Context(), "east-3", "nobody"), client.Invalid)
		require.Len(w.T, w.status().NodesInDoubt(), 10)
		w.acceptAll()
		w.Await("the replaced secrets are destroyed", func() bool { return !w.keepsReplaced() })
		w.RequireAudited("accept-disk", "west-7")
		w.Halt(w.Machines)
		w.Boot(w.Machines)
		w.Healthy()
		require.Empty(w.T, w.status().NodesInDoubt())
		require.NotContains(w.T, w.warnings(), "are kept")
	})
}

func TestR15_AnErasureDestroysTheSecretsThatAreKept(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		w.emptyInTurn(3, 4, 5, 6, 7)
		secrets := w.secretsAt(0)
		at := slices.IndexFunc(w.ids, func(id client.BackupID) bool { return len(secrets[id]) > 1 })
		_, err := w.Client("").Erase(w.T.Context(), w.ids[at])
		require.NoError(w.T, err)
		require.Empty(w.T, w.secretsAt(0)[w.ids[at]])
		require.Empty(w.T, w.secretsAt(1)[w.ids[at]])
	})
}

func TestTK6_NodesInDoubtLeaveWithNoKeyShard(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		west := slices.Clone(w.Site(1))
		w.startOnEmptyDisks(west)
		w.Healthy()
		for _, m := range west[:4] {
			w.Boot(w.Reshape(w.WithNodes(&client.Reshaping{Drain: []uint32{uint32(m.Config.ID)}}, 1, 0, 1)))
			time.Sleep(nodetest.SettleTime)
			w.Healthy()
			require.Empty(w.T, nodetest.SlotsOn(w.T, m.Disk), "no erasure reaches %s", m.Config.Self().Name)
		}
		for i, id := range w.ids {
			nodetest.Restores(w.T, w.Client("west"), id, nodetest.NoiseBytes(uint64(i), backupBytes))
		}
	})
}
