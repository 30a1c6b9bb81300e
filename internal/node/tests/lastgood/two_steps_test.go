package lastgood_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestEX9_ADeletionOfOldFilesAfterAnAdditionIsDoubtful(t *testing.T) {
	for name, one := range map[string]struct {
		// steps are the changes before each further backup. "erase" is that of all but the last backup.
		steps    []string
		doubtful bool
	}{
		"the originals go":               {[]string{"add", "delete charts"}, true},
		"they go a few backups later":    {[]string{"add", "", "", "delete charts"}, true},
		"the copies come in two halves":  {[]string{"add half", "add", "delete charts"}, true},
		"the earlier backups have gone":  {[]string{"add", "erase", "delete charts"}, true},
		"the added files go again":       {[]string{"add", "delete copies"}, false},
		"old files go, with no addition": {[]string{"", "delete charts"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			withJobs(t, func(t *testing.T, j jobs) {
				j.write("charts", chartsFrom(0, 200))
				j.write("programs", chartsFrom(1000, 50))
				var saved []client.BackupID
				for _, step := range append([]string{"", "", ""}, one.steps...) {
					var folder string
					switch step {
					case "add":
						j.write("copies", chartsFrom(2000, 200))
					case "add half":
						j.write("copies", chartsFrom(2000, 100))
					case "erase":
						for _, id := range saved[:len(saved)-1] {
							_, err := j.Client("").Erase(j.Ctx, id)
							require.NoError(t, err)
						}
						continue
					}
					if _, err := fmt.Sscanf(step, "delete %s", &folder); err == nil {
						require.NoError(t, os.RemoveAll(filepath.Join(j.top, folder)))
					}
					time.Sleep(time.Second)
					saved = append(saved, j.save().ID)
				}
				last, withOriginals := j.Describe("east", saved[len(saved)-1]), saved[len(saved)-2]
				require.False(t, last.Unusual)
				require.False(t, j.Describe("east", withOriginals).Doubtful)
				require.Equal(t, one.doubtful, last.Doubtful)
				if !one.doubtful {
					return
				}
				j.save()
				require.GreaterOrEqual(t, expiringAt(j.TwoSites, nodetest.East, "ward")[withOriginals], policy.AlarmWindow)
				_, err := j.Client("east").Resolve(j.Ctx, client.LastNormal, "ward")
				require.ErrorAs(t, err, new(*client.DoubtError))
			})
		})
	}
}

func TestTP7_OnlyTheFirstRotationOfAFolderIsDoubtful(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		save := func() bool {
			time.Sleep(time.Second)
			return j.Describe("east", j.save().ID).Doubtful
		}
		rotate := func(add int, prune ...int) bool {
			j.write(fmt.Sprint("export-", add), chartsFrom(uint64(1000*add), 40*len(prune)))
			require.False(t, save())
			for _, old := range prune {
				require.NoError(t, os.RemoveAll(filepath.Join(j.top, fmt.Sprint("export-", old))))
			}
			return save()
		}
		for n := range 4 {
			j.write(fmt.Sprint("export-", n), chartsFrom(uint64(1000*n), 40))
		}
		for range 20 { // until the usual change of a new job has faded
			save()
		}
		require.Equal(t, []bool{true, false, false}, []bool{rotate(4, 0), rotate(5, 1), rotate(6, 2)})
		require.True(t, rotate(7, 3, 4, 5, 6), "that is far more than its habit")
	})
}

func TestTP11_AnEditOfTheJobHidesNoDeletionAfterAnAddition(t *testing.T) {
	withJobs(t, func(t *testing.T, j jobs) {
		j.write("charts", chartsFrom(0, 200))
		j.write("programs", chartsFrom(1000, 50))
		for range 3 {
			j.save("*.tmp")
		}
		j.write("copies", chartsFrom(2000, 200))
		j.save("*.tmp")
		require.NoError(t, os.RemoveAll(filepath.Join(j.top, "charts")))
		require.True(t, j.Describe("east", j.save().ID).Doubtful)
	})
}
