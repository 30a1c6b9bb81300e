//go:build unix

package casework_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// It could not be told from one whose source still has the chart, as a snapshot does.
// No log knows of a small backup until it is saved, and a log that is lost takes its cut-offs with it.
func TestASmallBackupThatOutlastsACaseFailsWhateverItsHomeForgets(t *testing.T) {
	for _, disks := range []string{"kept", "empty", "old"} {
		t.Run(disks, func(t *testing.T) {
			t.Parallel()
			nodetest.InOffice(t, func(o nodetest.Office) {
				c, east := o.Cluster, o.Cluster.Client("east")
				lengthenLog := func(backups int) {
					require.NoError(o, o.WaitHealthy(o.Ctx, nodetest.Patience))
					for i := range backups {
						_, err := east.Backup(o.Ctx, nodetest.Text("f"), client.BackupOptions{Source: fmt.Sprint("s", i)})
						require.NoError(o, err)
					}
				}
				images := c.TakeImages()
				lengthenLog(10)
				open, source, saved := o.Opened("DSR", "chart"), &nodetest.Ward{Files: []string{"chart", "rota"}, Resume: make(chan struct{})}, make(chan error)
				own, line := cuttable(o)
				go func() {
					_, err := own.Backup(o.Ctx, client.FromFS(source), client.BackupOptions{Source: "ward"})
					saved <- err
				}()
				synctest.Wait()
				line.Cut()
				require.NoError(o, o.CloseCase(o.Ctx, open))
				c.Restart(c.Site(0), func() {
					for _, m := range c.Site(0) {
						m.Disk = map[string]*disktest.Disk{"kept": m.Disk, "empty": disktest.New(), "old": images[m]}[disks]
					}
				})
				lengthenLog(30)
				line.Mend()
				close(source.Resume)
				require.ErrorIs(o, <-saved, client.Unavailable)
				require.Empty(o, nodetest.Found(o, "[cr]*", "ward"))
				o.Save(client.FromFS(source), client.BackupOptions{Source: "ward"})
				require.Equal(o, []string{"rota"}, nodetest.Found(o, "[cr]*", "ward"))
			})
		})
	}
}
