package absence_test

import (
	"context"
	"io"
	"log/slog"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/node"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// refusedStart runs a node that must refuse to start, and change no file on the way.
func refusedStart(t *testing.T, cfg *config.Node, disk vfs.FS) error {
	t.Helper()
	return refusedStartOn(t, cfg, disk, nil)
}

// refusedStartOn is refusedStart on a host with these mounts.
func refusedStartOn(t *testing.T, cfg *config.Node, disk vfs.FS, mounts mountTable) error {
	t.Helper()
	var changed []string
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpRename, errorfs.OpRemove, errorfs.OpRemoveAll:
			changed = append(changed, op.Path)
		}
		return nil
	}))
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Patience)
	defer cancel()
	err := node.RunOn(ctx, cfg, node.Host{FS: watched, Mounts: mounts.holding, Network: new(testnet.Memory), Logger: slog.New(slog.DiscardHandler)})
	require.Error(t, err)
	require.Empty(t, changed)
	return err
}

func TestANodeWritesNothingToFoldersThatAreInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		defer c.Close()
		m := c.Machines[0]
		m.Process.Stop()
		require.NoError(t, <-m.Process.Ended)
		m.Config.KeyDir = "/keys"
		c.Start(c.Machines[:1])
		require.NoError(t, c.Client("").WaitHealthy(t.Context(), nodetest.Patience))

		for shared, change := range map[string]func(*config.Node){
			"/data":           func(cfg *config.Node) { cfg.KeyDir, cfg.StateDir = "/other-keys", "/other-state" },
			"/keys":           func(cfg *config.Node) { cfg.DataDir, cfg.StateDir = "/other-data", "/other-state" },
			nodetest.StateDir: func(cfg *config.Node) { cfg.DataDir, cfg.KeyDir = "/other-data", "/other-keys" },
		} {
			second := *m.Config
			change(&second)
			require.ErrorContains(t, refusedStart(t, &second, m.Disk), "another process is using "+shared)
		}
	})
}

func TestANodeWritesNothingToTheFolderOfAnotherNodeOrCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, other := nodetest.NewCluster(t), nodetest.NewCluster(t)
		defer c.Close()
		other.Close()
		require.NoError(t, c.Client("").WaitHealthy(t.Context(), nodetest.Patience))
		disk := func() *disktest.Disk { return c.Machines[0].Disk.CrashClone(vfs.CrashCloneCfg{}) }

		neighbour := *c.Machines[1].Config
		neighbour.KeyDir = "/keys" // to which it would move the slots
		require.ErrorContains(t, refusedStart(t, &neighbour, disk()), "belongs to node 1, not to node 2")
		for _, missing := range []string{"settings", config.DataTagName} {
			taken := disk()
			require.NoError(t, taken.RemoveAll(path.Join("/data", missing)))
			require.ErrorContains(t, refusedStart(t, other.Machines[0].Config, taken), "another cluster")
		}
	})
}

// Releases 0.3.0 and 0.4.0 read the cached map before they write anything, then the log, and refuse any version but 1 of either.
func TestEarlierReleasesRefuseAFolderFromItsFirstStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		defer c.Close()
		synctest.Wait()
		disk := c.Machines[0].Disk.CrashClone(vfs.CrashCloneCfg{})
		start := func(name string) string {
			file, err := disk.Open(name)
			require.NoError(t, err)
			defer file.Close()
			raw, err := io.ReadAll(io.LimitReader(file, 8))
			require.NoError(t, err)
			return string(raw)
		}
		require.Greater(t, start("/data/settings/map")[0], byte(2))
		segment, found := strings.CutPrefix(start("/data/cell/log/0000000000000001.log"), "LVLG")
		require.True(t, found)
		require.Greater(t, segment[0], byte(2))
	})
}

func TestR14_AConfigThatLosesItsKeyDirIsRefused(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		m := s.Machines[0]
		keepKeysApart(s, s.Machines[:1])
		s.Halt(s.Machines[:1])
		for _, dir := range []string{"", "/other-keys"} {
			m.Config.KeyDir = dir
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			err := node.RunOn(ctx, m.Config, node.Host{FS: m.Disk, Network: new(testnet.Memory), Logger: slog.New(slog.DiscardHandler)})
			cancel()
			require.ErrorContains(t, err, "set key_dir to "+nodetest.ApartKeyDir)
		}
		require.NoError(t, m.Disk.RemoveAll("/other-keys"))
		_, err := vfs.Clone(m.Disk, m.Disk, nodetest.ApartKeyDir, "/other-keys", vfs.CloneSync)
		require.NoError(t, err)
		s.Boot(s.Machines[:1])
		s.Healthy()
	})
}
