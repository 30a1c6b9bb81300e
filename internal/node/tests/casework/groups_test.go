//go:build unix

package casework_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// watchedNetwork notes the last address that was dialled.
type watchedNetwork struct {
	wire.Network
	last atomic.Pointer[string]
}

func (n *watchedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	n.last.Store(&address)
	return n.Network.Dial(ctx, address)
}

// Backups start in a steady stream, so the death finds groups at every step.
func TestAnEntryNodeThatDiesAmidItsGroupsFailsNoBackupAndLeavesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backups = 40
		c, admin, _ := nodetest.HealthyCluster(t)
		defer c.Close()
		network := &watchedNetwork{Network: &c.Network}
		east := nodetest.Office{T: t, Client: c.ClientOn(nodetest.SiteNames[0], network), Cluster: c, Ctx: t.Context()}
		for _, m := range c.Machines {
			m.Process.Ailing.Store(&nodetest.Ailment{Sync: time.Millisecond, Delay: time.Millisecond}) // so that each step takes time
		}
		var retries atomic.Uint64
		save := func(i int, top string) {
			if saved, err := east.Backup(east.Ctx, client.Paths(top), client.BackupOptions{Source: fmt.Sprint("s", i)}); assert.NoError(t, err) {
				retries.Add(saved.Retries)
			}
		}
		save(0, nodetest.Folder(east, "file 0"))
		began := time.Now()
		save(1, nodetest.Folder(east, "file 1"))
		gap := 3 * time.Since(began) / backups
		entry := slices.IndexFunc(c.Machines, func(m *nodetest.Machine) bool { return m.Config.Self().Address == *network.last.Load() })
		var saving sync.WaitGroup
		for i := 2; i < backups; i++ {
			top := nodetest.Folder(east, fmt.Sprint("file ", i))
			saving.Go(func() { save(i, top) })
			time.Sleep(gap)
		}
		c.CutPower(c.Machines[entry:][:1], 0, rand.New(rand.NewPCG(1, 1)))
		saving.Wait()
		require.Positive(t, retries.Load(), "no backup met the death")

		time.Sleep(10 * time.Second)
		status, err := admin.Status(t.Context())
		require.NoError(t, err)
		require.Zero(t, status.Sites[0].OpenUploads+status.Sites[1].OpenUploads, "the groups of a dead node hold cleanup up")
		c.Start(c.Machines[entry:][:1])
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		time.Sleep(10 * time.Second)
		status, err = admin.Status(t.Context())
		require.NoError(t, err)
		for s, name := range nodetest.SiteNames {
			require.EqualValues(t, backups*vault.KeyShards, status.Sites[s].KeySlots)
			reader := nodetest.Office{T: t, Client: c.Client(name), Cluster: c, Ctx: t.Context()}
			for i := range backups {
				require.Equal(t, []string{fmt.Sprint("file ", i)}, nodetest.Files(reader, fmt.Sprint("s", i)))
			}
		}
	})
}

// No log knows of a small backup while it reads, so a case cannot wait for it. To read again would not do: its source may be a snapshot.
func TestASmallBackupThatReadBeforeACaseClosedIsNotMade(t *testing.T) {
	closeCase := func(o nodetest.Office, open *client.Case) { require.NoError(o, o.CloseCase(o.Ctx, open)) }
	for name, c := range map[string]struct {
		meanwhile func(nodetest.Office, *client.Case)
		want      []string
	}{
		"the case stays open": {func(nodetest.Office, *client.Case) {}, []string{"chart", "other"}},
		"it closes":           {closeCase, nil},
		"it closes, and the home is put on old disks": {func(o nodetest.Office, open *client.Case) {
			var images []*disktest.Disk
			home := o.Cluster.Site(0)
			for _, m := range home {
				images = append(images, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			closeCase(o, open)
			o.Cluster.CutPower(home, 0, rand.New(rand.NewPCG(1, 1)))
			for i, m := range home {
				m.Disk = images[i]
			}
			o.Cluster.Start(home)
			require.NoError(o, o.WaitHealthy(o.Ctx, nodetest.Patience))
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.InOffice(t, func(o nodetest.Office) {
				top := nodetest.Folder(o, "chart", "other")
				chart := filepath.Join(top, "chart")
				earlier := o.Save(client.Paths(top), client.BackupOptions{Source: "earlier"})
				open, calls := o.Opened("DSR", chart), 0
				_, err := o.Erase(o.Ctx, earlier)
				require.NoError(o, err)
				own, line := cuttable(o)
				_, err = own.Backup(o.Ctx, client.Paths(top), client.BackupOptions{Source: "records", Progress: func(read uint64) {
					if read > 0 && calls == 0 {
						calls++
						require.NoError(o, os.Remove(chart))
						line.Cut()
						c.meanwhile(o, open)
						line.Mend()
					}
				}})
				if c.want == nil {
					require.ErrorIs(o, err, client.Unavailable)
					require.Empty(o, nodetest.Found(o, "*", "records"))
					return
				}
				require.NoError(o, err)
				require.Equal(o, c.want, nodetest.Files(o, "records"))
			})
		})
	}
}
