package node

import (
	"context"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

func TestANodeEndsWhenADiskHangsAndNotWhenItIsSlow(t *testing.T) {
	for _, ailing := range []string{"/data", "/keys", "/state"} {
		t.Run(ailing[1:], func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var syncTakes atomic.Int64
				disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileSyncData && strings.HasPrefix(op.Path, ailing) {
						time.Sleep(time.Duration(syncTakes.Load()))
					}
					return nil
				}))
				cfg := &config.Node{DataDir: "/data", StateDir: "/state"}
				cfg.KeyDir, cfg.Map = "/keys", new(site.Map)
				n := &node{host: Host{FS: disk}, config: cfg, identity: new(vault.Identity), ended: make(chan error, 1)}
				for _, dir := range []string{cfg.DataDir, n.keyDir(), n.stateDir()} {
					require.NoError(t, disk.MkdirAll(dir, 0o700))
				}
				var err error
				n.mark, err = highwater.Open(disk, n.stateDir())
				require.NoError(t, err)
				marksFiles, err := disk.List(n.stateDir())
				require.NoError(t, err)
				ctx, stop := context.WithCancel(t.Context())
				var watching sync.WaitGroup
				require.NoError(t, n.watchDisks(ctx, &watching))
				files, err := disk.List(n.stateDir())
				require.NoError(t, err)
				require.ElementsMatch(t, marksFiles, files, "a full state disk has room for the mark alone")

				syncTakes.Store(int64(35 * time.Second))
				time.Sleep(5 * time.Minute)
				require.Empty(t, n.ended)

				syncTakes.Store(int64(time.Hour))
				time.Sleep(2 * time.Minute)
				require.Len(t, n.ended, 1)
				err = <-n.ended
				require.ErrorIs(t, err, ErrRestart)
				require.ErrorContains(t, err, ailing)
				require.ErrorIs(t, n.watchDisks(ctx, &watching), ErrRestart, "nor does it start while the disk hangs")
				stop()
				time.Sleep(3 * time.Hour)
			})
		})
	}
}

func TestR16_ANodeStartsAgainWhenItsStateFolderIsAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := &config.Node{DataDir: t.TempDir(), StateDir: t.TempDir()}
		cfg.Map = new(site.Map)
		n := &node{host: Host{FS: vfs.Default}, config: cfg, identity: new(vault.Identity), ended: make(chan error, 1)}
		var err error
		n.mark, err = highwater.Open(vfs.Default, n.stateDir())
		require.NoError(t, err)
		defer n.mark.Close()
		ctx, stop := context.WithCancel(t.Context())
		var watching sync.WaitGroup
		defer watching.Wait()
		defer stop()
		require.NoError(t, n.watchDisks(ctx, &watching))
		time.Sleep(3 * pulseEvery / 2)
		require.Empty(t, n.ended)

		require.NoError(t, os.Rename(n.stateDir(), n.stateDir()+".hidden"))
		time.Sleep(pulseEvery)
		require.Len(t, n.ended, 1)
		err = <-n.ended
		require.ErrorIs(t, err, ErrRestart)
		require.ErrorIs(t, err, folder.ErrDisplaced)
	})
}
