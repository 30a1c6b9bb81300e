package storage_test

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/node"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// sharedDisk is one that another program can fill. It then has only the room of a removed ballast.
type sharedDisk struct {
	vfs.FS
	filled *atomic.Bool
}

const diskBytes = 100 << 20

func (d sharedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.filled.Load() {
		return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes / 100}, nil
	}
	return vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes}, nil
}

// Some file systems find out only at the sync that they are full.
func TestTheBallastGoesWhenASyncFindsTheDiskFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewClusterOf(t, nodetest.Shape{})
		c.Close()
		disk := vfs.NewMem()
		require.NoError(t, disk.MkdirAll("/data", 0o700))
		ballast, err := disk.Create("/data/ballast", vfs.WriteCategoryUnspecified)
		require.NoError(t, errors.Join(err, ballast.Close()))
		full := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "/log/") {
				return syscall.ENOSPC
			}
			return nil
		}))
		host := node.Host{FS: full, Network: new(testnet.Memory), Logger: slog.New(slog.DiscardHandler)}
		require.ErrorIs(t, node.RunOn(t.Context(), c.Machines[0].Config, host), syscall.ENOSPC)
		_, err = disk.Stat("/data/ballast")
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}

func TestDisksFilledByAnotherProgramStopOnlyNewBackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var filled atomic.Bool
		c := nodetest.NewClusterOf(t, nodetest.Shape{Mount: func(disk vfs.FS) vfs.FS {
			var reserved atomic.Bool
			return sharedDisk{errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				_, err := disk.Stat("/data/ballast")
				if err == nil {
					reserved.Store(true)
				}
				grows := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
				if grows && filled.Load() && (err == nil || !reserved.Load()) {
					return syscall.ENOSPC
				}
				return nil
			})), &filled}
		}})
		defer c.Close()
		admin := c.Client("")
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		save := func(content string) (*client.BackupResult, error) {
			return admin.Backup(t.Context(), client.Stream("data", strings.NewReader(content)), client.BackupOptions{Source: "s"})
		}
		saved, err := save("kept")
		require.NoError(t, err)

		filled.Store(true)
		time.Sleep(time.Second)
		_, err = save("refused")
		require.ErrorIs(t, err, client.Full)
		_, err = admin.Describe(t.Context(), saved.ID)
		require.NoError(t, err)
		var got bytes.Buffer
		require.NoError(t, admin.WriteFile(t.Context(), &got, saved.ID, "data", client.ReadOptions{}))
		require.Equal(t, "kept", got.String())
		_, err = admin.Erase(t.Context(), saved.ID)
		require.NoError(t, err)
		_, err = admin.GC(t.Context())
		require.NoError(t, err)
		for _, m := range c.Machines {
			require.Empty(t, m.Process.Ended, m.Config.Self().Name)
		}
	})
}
