//go:build unix

package node_test

import (
	"context"
	"fmt"
	"io"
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

// files returns what is in the files of all the source's backups.
func (o office) files(source string) (contents []string) {
	o.Helper()
	for listing, err := range o.List(o.ctx, source) {
		require.NoError(o, err)
		require.False(o, listing.Unconfirmed)
		require.NoError(o, o.Read(o.ctx, listing.ID, client.ReadOptions{}, func(e *client.Entry, content io.Reader) error {
			if e.Kind != client.File {
				return nil
			}
			data, err := io.ReadAll(content)
			contents = append(contents, string(data))
			return err
		}))
	}
	return contents
}

// Backups start in a steady stream, so the death finds groups at every step.
func TestAnEntryNodeThatDiesAmidItsGroupsFailsNoBackupAndLeavesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backups = 40
		c, admin, _ := healthyCluster(t)
		defer c.close()
		network := &watchedNetwork{Network: &c.network}
		east := office{t, c.clientOn(siteNames[0], network), c, t.Context()}
		for _, m := range c.machines {
			m.process.ailing.Store(&ailment{sync: time.Millisecond, delay: time.Millisecond}) // so that each step takes time
		}
		var retries atomic.Uint64
		save := func(i int, top string) {
			if saved, err := east.Backup(east.ctx, client.Paths(top), client.BackupOptions{Source: fmt.Sprint("s", i)}); assert.NoError(t, err) {
				retries.Add(saved.Retries)
			}
		}
		save(0, east.folder("file 0"))
		began := time.Now()
		save(1, east.folder("file 1"))
		gap := 3 * time.Since(began) / backups
		entry := slices.IndexFunc(c.machines, func(m *machine) bool { return m.config.Self().Address == *network.last.Load() })
		var saving sync.WaitGroup
		for i := 2; i < backups; i++ {
			top := east.folder(fmt.Sprint("file ", i))
			saving.Go(func() { save(i, top) })
			time.Sleep(gap)
		}
		c.cutPower(c.machines[entry:][:1], 0, rand.New(rand.NewPCG(1, 1)))
		saving.Wait()
		require.Positive(t, retries.Load(), "no backup met the death")

		time.Sleep(10 * time.Second)
		status, err := admin.Status(t.Context())
		require.NoError(t, err)
		require.Zero(t, status.Sites[0].OpenUploads+status.Sites[1].OpenUploads, "the groups of a dead node hold cleanup up")
		c.start(c.machines[entry:][:1])
		require.NoError(t, admin.WaitHealthy(t.Context(), patience))
		time.Sleep(10 * time.Second)
		status, err = admin.Status(t.Context())
		require.NoError(t, err)
		for s, name := range siteNames {
			require.EqualValues(t, backups*vault.TotalShards, status.Sites[s].KeySlots)
			reader := office{t, c.client(name), c, t.Context()}
			for i := range backups {
				require.Equal(t, []string{fmt.Sprint("file ", i)}, reader.files(fmt.Sprint("s", i)))
			}
		}
	})
}

// No log knows of a small backup while it reads, so a case cannot wait for it. To read again would not do: its source may be a snapshot.
func TestASmallBackupThatReadBeforeACaseClosedIsNotMade(t *testing.T) {
	closeCase := func(o office, open *client.Case) { require.NoError(o, o.CloseCase(o.ctx, open)) }
	for name, c := range map[string]struct {
		meanwhile func(office, *client.Case)
		want      []string
	}{
		"the case stays open": {func(office, *client.Case) {}, []string{"chart", "other"}},
		"it closes":           {closeCase, nil},
		"it closes, and the home is put on old disks": {func(o office, open *client.Case) {
			var images []*disktest.Disk
			home := o.cluster.site(0)
			for _, m := range home {
				images = append(images, m.disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			closeCase(o, open)
			o.cluster.cutPower(home, 0, rand.New(rand.NewPCG(1, 1)))
			for i, m := range home {
				m.disk = images[i]
			}
			o.cluster.start(home)
			require.NoError(o, o.WaitHealthy(o.ctx, patience))
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, func(o office) {
				top := o.folder("chart", "other")
				chart := filepath.Join(top, "chart")
				earlier := o.save(client.Paths(top), client.BackupOptions{Source: "earlier"})
				open, calls := o.open("DSR", chart), 0
				_, err := o.Erase(o.ctx, earlier)
				require.NoError(o, err)
				_, err = o.cluster.client(siteNames[0]).Backup(o.ctx, client.Paths(top), client.BackupOptions{Source: "records", Progress: func(read uint64) {
					if read > 0 && calls == 0 {
						calls++
						require.NoError(o, os.Remove(chart))
						c.meanwhile(o, open)
					}
				}})
				if c.want == nil {
					require.ErrorIs(o, err, client.Unavailable)
					require.Empty(o, o.found("*", "records"))
					return
				}
				require.NoError(o, err)
				require.Equal(o, c.want, o.files("records"))
			})
		})
	}
}
