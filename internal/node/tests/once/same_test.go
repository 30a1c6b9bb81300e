//go:build unix

package once_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// sparseDisk returns a file with a hole, and its bytes.
func sparseDisk(t *testing.T, seed uint64) (disk string, data []byte) {
	disk, data = t.TempDir()+"/disk", slices.Concat(segment(seed), make([]byte, 8<<20))
	require.NoError(t, os.WriteFile(disk, segment(seed), 0o600))
	require.NoError(t, os.Truncate(disk, int64(len(data))))
	return disk, data
}

func TestF43_AStreamIsComparedWithTheBytesOfAnImageInAnotherCell(t *testing.T) {
	_, data := sparseDisk(t, 1)
	for seed, want := range map[uint64]client.Kind{1: 0, 2: client.Locked} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			disk, _ := sparseDisk(t, seed)
			withSplitSourceOf(t, data, once, func(s *nodetest.Steered, _ func(string, uint64) error, finishFirst func() error) {
				t, c, options := s.T, s.Client("west"), client.BackupOptions{}
				for l, err := range c.List(t.Context(), "") {
					require.NoError(t, err)
					options.Source = l.Source
				}
				image, err := c.Backup(t.Context(), client.Image("first", disk), options)
				require.NoError(t, err)
				require.EqualValues(t, 1, image.ID.Cell())
				err = finishFirst()
				require.Equal(t, want, client.KindOf(err), "%v", err)
			})
		})
	}
}

func TestR22_AnImageAndAStreamOfTheSameBytesAreTheSame(t *testing.T) {
	disk, data := sparseDisk(t, 1)
	withArchive(t, func(t *testing.T, a archive) {
		_, err := a.Client("east").Backup(t.Context(), client.Image("disk", disk), client.BackupOptions{Source: source})
		require.NoError(t, err)
		require.True(t, a.mustSave("east", "disk", data, once).AlreadySaved)
		for _, at := range []int{0, len(segment(1)) - 1, len(segment(1)), len(data) / 2, len(data) - 1} {
			other := slices.Clone(data)
			other[at]++
			_, err = a.save("east", "disk", other, once)
			require.ErrorIs(t, err, client.Locked, at)
		}
		a.mustSave("east", "disk", data, client.BackupOptions{})
		_, err = a.find("west", "disk")
		require.NoError(t, err, "the name has one content")
	})
}

// lookalike returns another name that the index cannot tell from one.
func (a archive) lookalike(name string) string {
	rig, _ := a.Rigs.Load(a.Machines[0])
	keys := rig.(*nodetest.SteeringRig).Keys.Load()
	wanted := keys.NameHash(source, []byte(name))
	for n := 0; ; n++ {
		other := fmt.Sprint("other-", n)
		if hash := keys.NameHash(source, []byte(other)); [2]byte(hash[:]) == [2]byte(wanted[:]) {
			return other
		}
	}
}

func TestR22_ARemovalInDoubtBlocksNoOtherNameThatWasSavedOnce(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		other := a.lookalike("7")
		doomed, kept := a.mustSave("east", other, segment(1), once), a.mustSave("east", "7", segment(2), once)
		time.Sleep(nodetest.SettleTime)
		a.Steer(func(call *nodetest.HeldCall) error {
			sent, _ := call.Request.(*catalog.Command)
			decides := slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetDecide() != nil })
			if err := call.Send(); err != nil || !decides {
				return err
			}
			nodetest.Split(a.Site(0), a.Site(1))
			return vault.Errorf(vault.Unknown, "the link has failed")
		})
		_, err := a.Client("east").Erase(t.Context(), doomed.ID)
		require.ErrorIs(t, err, client.Unknown)
		found, err := a.find("west", "7")
		require.NoError(t, err)
		require.Equal(t, kept.ID, found.ID)
		_, err = a.find("west", other)
		require.ErrorIs(t, err, client.Unavailable)
	})
}
