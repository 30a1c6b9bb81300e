//go:build unix

package node_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// ward is a folder with a chart, which is deleted once a backup has opened it. That backup then waits.
type ward struct {
	files  []string
	resume chan struct{}
}

func (w *ward) ReadDir(string) (infos []client.FileInfo, err error) {
	for _, name := range w.files {
		infos = append(infos, client.FileInfo{Name: name, Mode: 0o644, Size: 4})
	}
	return infos, nil
}

func (w *ward) Open(path string) (io.ReaderAt, error) {
	if path == "chart" {
		<-w.resume
		w.files = w.files[1:]
	}
	return strings.NewReader("text"), nil
}

// It could not be told from one whose source still has the chart, as a snapshot does.
// No log knows of a small backup until it is saved, and a log that is lost takes its cut-offs with it.
func TestASmallBackupThatOutlastsACaseFailsWhateverItsHomeForgets(t *testing.T) {
	for _, disks := range []string{"kept", "empty", "old"} {
		t.Run(disks, func(t *testing.T) {
			t.Parallel()
			inOffice(t, func(o office) {
				c, east := o.cluster, o.cluster.client("east")
				lengthenLog := func(backups int) {
					require.NoError(o, o.WaitHealthy(o.ctx, patience))
					for i := range backups {
						_, err := east.Backup(o.ctx, text("f"), client.BackupOptions{Source: fmt.Sprint("s", i)})
						require.NoError(o, err)
					}
				}
				images := c.takeImages()
				lengthenLog(10)
				open, source, saved := o.open("DSR", "chart"), &ward{[]string{"chart", "rota"}, make(chan struct{})}, make(chan error)
				go func() {
					_, err := c.client("east").Backup(o.ctx, client.FromFS(source), client.BackupOptions{Source: "ward"})
					saved <- err
				}()
				synctest.Wait()
				require.NoError(o, o.CloseCase(o.ctx, open))
				c.restart(c.site(0), func() {
					for _, m := range c.site(0) {
						m.disk = map[string]*disktest.Disk{"kept": m.disk, "empty": disktest.New(), "old": images[m]}[disks]
					}
				})
				lengthenLog(30)
				close(source.resume)
				require.ErrorIs(o, <-saved, client.Unavailable)
				require.Empty(o, o.found("[cr]*", "ward"))
				o.save(client.FromFS(source), client.BackupOptions{Source: "ward"})
				require.Equal(o, []string{"rota"}, o.found("[cr]*", "ward"))
			})
		})
	}
}
