package lastgood_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// suffixed adds to the name of each file of a share.
type suffixed struct {
	serverWithShare
	suffix string
}

func (s suffixed) ReadDir(folder string) ([]client.FileInfo, error) {
	infos, err := s.serverWithShare.ReadDir(folder)
	for i := 0; i < len(infos) && folder != ""; i++ {
		infos[i].Name += s.suffix
	}
	return infos, err
}

func (s suffixed) Open(file string) (io.ReaderAt, error) {
	return s.serverWithShare.Open(strings.TrimSuffix(file, s.suffix))
}

func saveShare(c nodetest.TwoSites, share charts, suffix string) *client.BackupResult {
	c.T.Helper()
	time.Sleep(time.Millisecond) // so that each has a date of its own
	return save(c, "east", client.FromFS(suffixed{serverWithShare{share}, suffix}))
}

func TestR30_FilesThatVanishAndComeBackEncryptedRaiseAnAlarm(t *testing.T) {
	for suffix, files := range map[string]int{"": 200, ".locked": 30} { // without the smaller share, no backup shrinks
		t.Run(fmt.Sprint(files), func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				for range 300 / files {
					saveShare(c, chartsFrom(0, files), "")
				}
				saveShare(c, charts{}, "")
				good := saveShare(c, chartsFrom(0, files), "")
				require.False(t, good.Unusual, "they came back as they were")
				saveShare(c, charts{}, "")
				saveShare(c, chartsFrom(5000, files/6), "-temporary")
				saveShare(c, charts{}, "")
				require.True(t, saveShare(c, chartsFrom(1000, files), suffix).Unusual)
				require.False(t, saveShare(c, chartsFrom(1000, files), suffix).Unusual)
				requireLastNormal(c, good.ID)
			})
		})
	}
}

func TestR30_ASpoolThatEmptiesAndFillsRaisesNoAlarm(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		for night := range uint64(8) {
			filled := saveShare(c, chartsFrom(1000*night, 200), fmt.Sprint("-", min(night, 3)))
			require.Equal(t, night == 4 || night == 5, filled.Unusual, "names that are used again become a habit: night %d", night)
			saveShare(c, charts{}, "")
		}
	})
}

func TestR30_OrdinaryChangeAddsUpWhileAShareIsAway(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		const nightly, away = 5, 10
		share, edits := chartsFrom(0, 300), 0
		edit := func(files int) *client.BackupResult {
			for range files {
				edits++
				share[edits%len(share)] = uint64(10_000 + edits)
			}
			return saveShare(c, slices.Clone(share), "")
		}
		for range 20 {
			edit(nightly)
		}
		for _, files := range []int{(away + 1) * nightly, len(share) / 2} {
			good := edit(nightly)
			for range away {
				saveIncomplete(c, serverWithShare{})
			}
			require.Equal(t, files == len(share)/2, edit(files).Unusual)
			require.GreaterOrEqual(t, expiringAt(c, nodetest.East, "ward")[good.ID], policy.AlarmWindow)
		}
	})
}
