package olddisks_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// inDoubt starts an erasure at east, and returns once east has logged its intent and awaits the decision.
func inDoubt(c *nodetest.Cluster, ctx context.Context, change func(context.Context, *client.Client)) {
	east := c.Client(nodetest.SiteNames[0])
	go change(ctx, east)
	for {
		for b, err := range east.List(c.T.Context(), "") {
			if require.NoError(c.T, err); b.Unconfirmed {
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
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				var slow atomic.Bool
				c := s.Cluster
				c.Mount = slowShards(&slow)
				s.CopyDisks(s.Machines) // a restart, on those disks
				admin, east, west := c.Client(""), c.Site(0), c.Site(1)
				require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
				images := nodetest.Images(c, west)
				require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
				for _, m := range west {
					m.Process.Ailing.Store(&nodetest.Ailment{Delay: 20 * time.Millisecond})
				}
				saver := c.Client(nodetest.SiteNames[0])
				go func() {
					_, _ = saver.Backup(t.Context(), nodetest.Noise(1, size), client.BackupOptions{Source: "laptop"})
				}()
				for !slices.ContainsFunc(east, s.HasLogged) { // a client's question may wait for west, and be answered after the decision
					time.Sleep(time.Millisecond)
				}
				c.PutBack(west, images)
				slow.Store(true)
				c.Start(west)

				saved, home := &client.Listing{Unconfirmed: true}, c.Client(nodetest.SiteNames[0])
				for began := time.Now(); saved.Unconfirmed; time.Sleep(5 * time.Millisecond) {
					require.Less(t, time.Since(began), nodetest.Patience)
					for b, err := range home.List(t.Context(), "") {
						require.NoError(t, err)
						saved = b
					}
				}
				c.CutPower(slices.Concat(east, west), 0, rand.New(rand.NewPCG(1, 1))) // or a copy under way could still end
				slow.Store(false)
				c.Start(west)
				require.NoError(t, c.Client(nodetest.SiteNames[1]).WriteTar(t.Context(), io.Discard, saved.ID, client.ReadOptions{}, nil))
			})
		})
	}
}

func TestR16_AHomeOnOldDisksConfirmsNoRepeatedCommitThatItIsStillFetching(t *testing.T) {
	for name, size := range map[string]int{"small": 9 << 10, "large": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var slow atomic.Bool
				c := nodetest.NewClusterOf(t, nodetest.Shape{Mount: slowShards(&slow)})
				defer c.Close()
				admin, east := c.Client(""), c.Site(0)
				require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
				images := nodetest.Images(c, east)
				require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
				time.Sleep(nodetest.SettleTime) // until west is in touch, or its listing below would wait for east's slow disks
				for _, m := range east {
					m.Process.Ailing.Store(&nodetest.Ailment{Delay: 20 * time.Millisecond})
				}
				var saved *client.BackupResult
				home, twin, answer := c.Client(nodetest.SiteNames[0]), c.Client(nodetest.SiteNames[1]), make(chan error, 1)
				go func() {
					var err error
					saved, err = home.Backup(t.Context(), nodetest.Noise(1, size), client.BackupOptions{Source: "laptop"})
					answer <- err
				}()
				for decided := false; !decided; time.Sleep(time.Millisecond) {
					for _, err := range twin.List(t.Context(), "") {
						require.NoError(t, err)
						decided = true
					}
				}
				c.PutBack(east, images)
				require.Empty(t, answer)
				slow.Store(true)
				c.Start(east)

				require.NoError(t, <-answer)
				c.CutPower(c.Machines, 100, rand.New(rand.NewPCG(1, 1)))
				slow.Store(false)
				c.Start(east)
				require.NoError(t, home.WriteTar(t.Context(), io.Discard, saved.ID, client.ReadOptions{}, nil))
			})
		})
	}
}

// The test above passes as long as the backfill is the quicker. Here that copies no pack, and no key before the repeat asks for it.
func TestR16_AHomeOnOldDisksFetchesARepeatedCommitAheadOfItsBackfill(t *testing.T) {
	for name, size := range map[string]int{"small": 9 << 10, "large": 2 << 20} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				east := s.Site(0)
				images := s.CopyDisks(east)
				s.Steer(func(h *nodetest.HeldCall) error {
					sent, _ := h.Request.(*catalog.Command)
					if slices.ContainsFunc(sent.GetBatch().GetCommands(), func(c *catalog.Command) bool { return c.GetDecide() != nil }) {
						_ = h.Send()
						return vault.Errorf(vault.Unknown, "the reply was lost")
					}
					return h.Send()
				})
				var saved *client.BackupResult
				home, answer := s.Client("east"), make(chan error, 1)
				go func() {
					var err error
					saved, err = home.Backup(t.Context(), nodetest.Noise(1, size), client.BackupOptions{Source: "laptop"})
					answer <- err
				}()
				s.Await("the twin has decided", func() bool { return s.HasLogged(s.Site(1)[0]) })
				s.PutBack(east, images)
				require.Empty(t, answer)
				var fetching atomic.Bool
				s.Steer(func(h *nodetest.HeldCall) error {
					if h.Method == "rebuild.fetch" {
						fetching.Store(true)
					} else if h.Method == "rebuild.pull" || h.Method == "keys.reveal" && !fetching.Load() {
						return vault.Errorf(vault.Unavailable, "lost")
					}
					return h.Send()
				})
				s.Boot(east)

				require.NoError(t, <-answer)
				s.Halt(s.Machines)
				s.BootAndSettle(east)
				require.NoError(t, s.ReadAt("east", saved.ID))
			})
		})
	}
}

func TestR16_AChangeThatAPausedTwinHeldDoesNotOutliveItsHomesRollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewClusterOf(t, nodetest.Shape{SpareNodes: 2})
		defer c.Close()
		admin, east, west := c.Client(""), c.Site(0), c.Site(1)
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		saved, err := c.Client(nodetest.SiteNames[0]).Backup(t.Context(), nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "laptop"})
		require.NoError(t, err)
		images, paused := nodetest.Images(c, east), west[len(west)-1:]
		c.CutPower(paused, 100, rand.New(rand.NewPCG(1, 1)))
		c.Prepare(paused)
		paused[0].Process.Network = hardOfHearing{&c.Network}
		c.Run(paused)
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		nodetest.Split(east, west[:len(west)-1])
		time.Sleep(10 * time.Second)
		ctx, giveUp := context.WithCancel(t.Context())
		inDoubt(c, ctx, func(ctx context.Context, home *client.Client) { _, _ = home.Erase(ctx, saved.ID) })
		resume := paused[0].Process.Mute()
		time.Sleep(100 * time.Millisecond)
		c.PutBack(east, images)
		giveUp()
		c.Start(east)
		nodetest.Join(east, west)
		require.Eventually(t, func() bool {
			_, err := admin.Backup(t.Context(), nodetest.Noise(2, 9<<10), client.BackupOptions{Source: "other"})
			return err == nil
		}, nodetest.Patience, time.Second)

		resume()
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		time.Sleep(20 * time.Second)
		require.Equal(t, c.ListedAt(0), c.ListedAt(1))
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
