//go:build unix

package wrongdisks

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/doubt"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// stampsOn returns the paths of a machine's stamps.
func (w *ward) stampsOn(m *nodetest.Machine) (paths []string) {
	states, err := m.Disk.List(nodetest.StateDir)
	require.NoError(w.T, err)
	require.Len(w.T, states, 1)
	for _, dir := range []string{"/data", "/data/keys", path.Join(nodetest.StateDir, states[0])} {
		paths = append(paths, path.Join(dir, doubt.FileName))
	}
	return paths
}

// unstamp leaves halted machines as release 0.8.0 would have.
func (w *ward) unstamp(machines []*nodetest.Machine) {
	for _, m := range machines {
		for _, stamp := range w.stampsOn(m) {
			require.NoError(w.T, m.Disk.Remove(stamp))
		}
	}
}

func (w *ward) loseState(machines []*nodetest.Machine) { w.LoseStateFolders(machines) }

var waysToHaveNoStamp = map[string]func(*ward, []*nodetest.Machine){
	"upgraded": (*ward).unstamp, "state folder lost": (*ward).loseState,
}

func TestTK2_ANodeWithNoStampIsInDoubtOnAnEmptyDisk(t *testing.T) {
	for name, forget := range waysToHaveNoStamp {
		t.Run(name, func(t *testing.T) {
			inWard(t, vault.LineLevel, func(w *ward) {
				for _, number := range []int{4, 5, 6, 7} {
					machines := w.atBothSites(number)
					w.Halt(machines)
					time.Sleep(time.Minute)
					forget(w, machines)
					w.startOnEmptyDisks(machines)
					w.Healthy()
				}
				require.Len(w.T, w.status().NodesInDoubt(), 8)
				w.Halt(w.atBothSites(0))
				time.Sleep(time.Minute)
				w.BootAndSettle(w.atBothSites(0))
				w.giveBack()
				w.restoresFromEachSiteAlone()
			})
		})
	}
}

func TestTK2_AnUpgradedNodeIsInDoubtOnAnEmptyFolderOfKeys(t *testing.T) {
	inWard(t, vault.LineLevel, func(w *ward) {
		one := w.Site(0)[7:]
		w.Halt(one)
		time.Sleep(time.Minute)
		w.unstamp(one)
		require.NoError(w.T, one[0].Disk.RemoveAll("/data/keys"))
		w.BootAndSettle(one)
		require.Equal(w.T, []string{"east-7"}, w.status().NodesInDoubt())
	})
}

func TestTK2_NoNodeIsInDoubtForBeingNewOrHavingNoStamp(t *testing.T) {
	for name, forget := range waysToHaveNoStamp {
		t.Run(name, func(t *testing.T) {
			inWard(t, vault.LineLevel, func(w *ward) {
				machines := w.atBothSites(0, 7)
				w.Halt(machines)
				forget(w, machines)
				w.Boot(machines)
				w.BootAndSettle(w.Reshape(w.WithNodes(new(client.Reshaping), 0, 0, 2)))
				w.Healthy()
				require.Empty(w.T, w.status().NodesInDoubt())
			})
		})
	}
}

// shortenDoubt rewrites a halted machine's stamps, since a week of whole nodes is too long even in simulated time.
func (w *ward) shortenDoubt(m *nodetest.Machine, left time.Duration) {
	const leftAt = 17 // see docs/formats/keys.md
	for _, stamp := range w.stampsOn(m) {
		file, err := m.Disk.OpenReadWrite(stamp, vfs.WriteCategoryUnspecified)
		require.NoError(w.T, err)
		raw, err := io.ReadAll(io.NewSectionReader(file, 0, leftAt))
		require.NoError(w.T, err)
		raw = binary.BigEndian.AppendUint64(raw, uint64(left))
		_, err = file.WriteAt(binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw)), 0)
		require.NoError(w.T, err)
		require.NoError(w.T, file.Close())
	}
}

func TestR14_DoubtEndsByItselfAfterTheLoggedRunTime(t *testing.T) {
	inWard(t, vault.ProofLevel, func(w *ward) {
		const left = 4 * time.Minute
		w.emptyInTurn(3, 4, 5, 6, 7)
		doubted := w.atBothSites(3, 4, 5, 6, 7)
		w.Halt(w.Machines)
		for _, m := range doubted {
			w.shortenDoubt(m, left)
		}
		w.Boot(w.Machines)
		time.Sleep(left / 2)
		require.Len(w.T, w.status().NodesInDoubt(), len(doubted))
		require.True(w.T, w.keepsReplaced())

		time.Sleep(left/2 + nodetest.Patience) // run time is logged, and then read, by the minute
		require.Empty(w.T, w.status().NodesInDoubt())
		require.False(w.T, w.keepsReplaced())
	})
}
