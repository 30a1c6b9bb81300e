package node_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// images restarts a site, and returns copies of its disks as they were in between.
func (c *cluster) images(machines []*machine) (images []*disktest.Disk) {
	c.cutPower(machines, 100, rand.New(rand.NewPCG(1, 1)))
	for _, m := range machines {
		images = append(images, m.disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	c.start(machines)
	return images
}

// putBack cuts a site's power, and gives it old disks.
func (c *cluster) putBack(machines []*machine, images []*disktest.Disk) {
	c.cutPower(machines, 100, rand.New(rand.NewPCG(1, 1)))
	for i, m := range machines {
		m.disk = images[i]
	}
}

func (c *cluster) listedAt(site int) (all []*client.Listing) {
	for b, err := range c.client(siteNames[site]).List(c.t.Context(), "") {
		require.NoError(c.t, err)
		all = append(all, b)
	}
	return all
}

// inDoubt starts an erasure at east, and returns once east has logged its intent and awaits the decision.
func (c *cluster) inDoubt(ctx context.Context, change func(context.Context, *client.Client)) {
	east := c.client(siteNames[0])
	go change(ctx, east)
	for {
		for b, err := range east.List(c.t.Context(), "") {
			if require.NoError(c.t, err); b.Unconfirmed {
				return
			}
		}
		time.Sleep(time.Millisecond)
	}
}

// slowShards makes disks on which storing a shard takes seconds while slow is set.
func slowShards(slow *atomic.Bool) func(vfs.FS) vfs.FS {
	return func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow.Load() && op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "shards") {
				time.Sleep(3 * time.Second)
			}
			return nil
		}))
	}
}

func TestR16_ATwinOnOldDisksConfirmsNoCommitThatItIsStillFetching(t *testing.T) {
	for name, size := range map[string]int{"small": 9 << 10, "large": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var slow atomic.Bool
				c := newClusterOf(t, shape{mount: slowShards(&slow)})
				defer c.close()
				admin, east, west := c.client(""), c.site(0), c.site(1)
				require.NoError(t, admin.WaitHealthy(t.Context(), patience))
				images := c.images(west)
				require.NoError(t, admin.WaitHealthy(t.Context(), patience))
				for _, m := range west {
					m.process.ailing.Store(&ailment{delay: 20 * time.Millisecond})
				}
				saver := c.client(siteNames[0])
				go func() { _, _ = saver.Backup(t.Context(), noise(1, size), client.BackupOptions{Source: "laptop"}) }()
				for logged := false; !logged; time.Sleep(time.Millisecond) { // no listing shows the commit yet
					used, err := saver.Usage(t.Context(), "laptop")
					require.NoError(t, err)
					logged = used.Backups > 0
				}
				c.putBack(west, images)
				slow.Store(true)
				c.start(west)

				saved, home := &client.Listing{Unconfirmed: true}, c.client(siteNames[0])
				for began := time.Now(); saved.Unconfirmed; time.Sleep(5 * time.Millisecond) {
					require.Less(t, time.Since(began), patience)
					for b, err := range home.List(t.Context(), "") {
						require.NoError(t, err)
						saved = b
					}
				}
				c.cutPower(east, 100, rand.New(rand.NewPCG(1, 1)))
				slow.Store(false)
				require.NoError(t, c.client(siteNames[1]).WriteTar(t.Context(), io.Discard, saved.ID, client.ReadOptions{}, nil))
			})
		})
	}
}

func TestR16_AHomeOnOldDisksConfirmsNoRepeatedCommitThatItIsStillFetching(t *testing.T) {
	for name, size := range map[string]int{"small": 9 << 10, "large": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var slow atomic.Bool
				c := newClusterOf(t, shape{mount: slowShards(&slow)})
				defer c.close()
				admin, east := c.client(""), c.site(0)
				require.NoError(t, admin.WaitHealthy(t.Context(), patience))
				images := c.images(east)
				require.NoError(t, admin.WaitHealthy(t.Context(), patience))
				for _, m := range east {
					m.process.ailing.Store(&ailment{delay: 20 * time.Millisecond})
				}
				var saved *client.BackupResult
				home, twin, answer := c.client(siteNames[0]), c.client(siteNames[1]), make(chan error, 1)
				go func() {
					var err error
					saved, err = home.Backup(t.Context(), noise(1, size), client.BackupOptions{Source: "laptop"})
					answer <- err
				}()
				for decided := false; !decided; time.Sleep(time.Millisecond) {
					for _, err := range twin.List(t.Context(), "") {
						require.NoError(t, err)
						decided = true
					}
				}
				c.putBack(east, images)
				require.Empty(t, answer)
				slow.Store(true)
				c.start(east)

				require.NoError(t, <-answer)
				c.cutPower(c.machines, 100, rand.New(rand.NewPCG(1, 1)))
				slow.Store(false)
				c.start(east)
				require.NoError(t, home.WriteTar(t.Context(), io.Discard, saved.ID, client.ReadOptions{}, nil))
			})
		})
	}
}

func TestR16_AChangeThatAPausedTwinHeldDoesNotOutliveItsHomesRollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterOf(t, shape{spareNodes: 2})
		defer c.close()
		admin, east, west := c.client(""), c.site(0), c.site(1)
		require.NoError(t, admin.WaitHealthy(t.Context(), patience))
		saved, err := c.client(siteNames[0]).Backup(t.Context(), noise(1, 9<<10), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)
		images, paused := c.images(east), west[len(west)-1:]
		c.cutPower(paused, 100, rand.New(rand.NewPCG(1, 1)))
		c.prepare(paused)
		paused[0].process.Network = hardOfHearing{&c.network}
		c.run(paused)
		require.NoError(t, admin.WaitHealthy(t.Context(), patience))
		split(east, west[:len(west)-1])
		time.Sleep(10 * time.Second)
		ctx, giveUp := context.WithCancel(t.Context())
		c.inDoubt(ctx, func(ctx context.Context, home *client.Client) { _, _ = home.Erase(ctx, saved.ID) })
		resume := paused[0].process.mute()
		time.Sleep(100 * time.Millisecond)
		c.putBack(east, images)
		giveUp()
		c.start(east)
		join(east, west)
		require.Eventually(t, func() bool {
			_, err := admin.Backup(t.Context(), noise(2, 9<<10), client.BackupOptions{Source: "other"})
			return err == nil
		}, patience, time.Second)

		resume()
		require.NoError(t, admin.WaitHealthy(t.Context(), patience))
		time.Sleep(20 * time.Second)
		require.Equal(t, c.listedAt(0), c.listedAt(1))
	})
}

// hardOfHearing is a network on which all that a node is asked comes late.
type hardOfHearing struct{ wire.Network }

func (n hardOfHearing) Listen(address string) (net.Listener, error) {
	inner, err := n.Network.Listen(address)
	return lateListener{inner}, err
}

type lateListener struct{ net.Listener }

func (l lateListener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	return lateConn{inner}, err
}

type lateConn struct{ net.Conn }

func (c lateConn) Read(p []byte) (int, error) {
	defer time.Sleep(10 * time.Millisecond)
	return c.Conn.Read(p)
}
