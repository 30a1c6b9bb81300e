package absence_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/mount"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// mountTable is mount points, the deepest last. That of a bind mount is followed by a colon and its root.
type mountTable []string

func (table mountTable) holding(folder string) (mount.Place, error) {
	place := mount.Place{Points: []string{"/"}}
	for _, entry := range table {
		if point, root, _ := strings.Cut(entry, ":"); strings.HasPrefix(folder+"/", point+"/") {
			stacked := slices.DeleteFunc(place.Points, func(other string) bool { return other != point })
			place = mount.Place{Points: append(stacked, point), Root: root}
		}
	}
	return place, nil
}

func TestANodeStartsOnlyOnTheMountsThatItHasUsed(t *testing.T) {
	const gone, covered = "is not mounted at", "covers what the node has stored"
	for name, step := range map[string]struct {
		before, after mountTable
		refusal       string
	}{
		"the same":                {mountTable{"/data", "/keys"}, mountTable{"/data", "/keys"}, ""},
		"no data disk":            {mountTable{"/data", "/keys"}, mountTable{"/keys"}, gone + " /data"},
		"no key disk":             {mountTable{"/data", "/keys"}, mountTable{"/data"}, gone + " /keys"},
		"a disk over used data":   {nil, mountTable{"/data"}, covered + " in /data"},
		"a disk over the shards":  {mountTable{"/data"}, mountTable{"/data", "/data/shards"}, covered + " in /data/shards"},
		"a disk over a disk":      {mountTable{"/data"}, mountTable{"/data", "/data"}, covered},
		"only the state is moved": {mountTable{"/data"}, mountTable{"/data", nodetest.StateDir}, ""},
		"all is moved together":   {nil, mountTable{""}, ""},
		"a bind of no disk":       {mountTable{"/data"}, mountTable{"/data:/mnt/0"}, gone + " /data"},
		"a bind of no folder":     {mountTable{"/data:/vault"}, mountTable{"/data:/mnt/0/vault"}, gone + " /data"},
		"a disk under a bind":     {mountTable{"/data:/mnt/0"}, mountTable{"/data"}, covered + " in /data"},
		"another subvolume":       {mountTable{"/data:/@old"}, mountTable{"/data:/@new"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := nodetest.NewCluster(t)
				c.Close()
				cfg, disk := c.Machines[0].Config, vfs.NewMem()
				cfg.KeyDir = "/keys"
				runs := func(mounts mountTable) {
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					defer cancel()
					host := node.Host{FS: disk, Mounts: mounts.holding, Network: new(testnet.Memory), Logger: slog.New(slog.DiscardHandler)}
					require.NoError(t, node.RunOn(ctx, cfg, host))
				}
				runs(step.before)
				if step.refusal == "" {
					runs(step.after)
					return
				}
				err := refusedStartOn(t, cfg, disk, step.after)
				require.ErrorContains(t, err, step.refusal)
				require.ErrorContains(t, err, "lockvault node accept-mounts")

				require.NoError(t, disk.RemoveAll("/data")) // a swapped disk
				runs(step.before)
			})
		})
	}
}

func TestAcceptingMountsNeedsTheNodesStateFolder(t *testing.T) {
	dir := t.TempDir()
	require.ErrorIs(t, node.AcceptMounts(dir), vault.Invalid)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "mounts"), []byte("{}"), 0o600))
	require.NoError(t, node.AcceptMounts(dir))
	require.NoFileExists(t, filepath.Join(dir, "mounts"))
}

func TestANodeWithoutAStateFolderDoesNotStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		c.Close()
		cfg := c.Machines[0].Config
		readOnly := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.HasPrefix(op.Path, nodetest.StateDir) {
				return syscall.EROFS
			}
			return nil
		}))
		require.ErrorContains(t, refusedStart(t, cfg, readOnly), "set state_dir")
		cfg.StateDir = cfg.DataDir + "/state"
		require.ErrorContains(t, refusedStart(t, cfg, vfs.NewMem()), "set state_dir")
	})
}

func TestR15_StatusNamesTheKeyShardsInAFormerDataFolder(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		warnings := func() string {
			s.Healthy()
			status, err := s.Client("").Status(t.Context())
			require.NoError(t, err)
			return strings.Join(status.Warnings, "\n")
		}
		moved := s.Machines[3:4]
		s.Mounts = mountTable{}.holding
		s.CopyDisks(moved)
		require.NotContains(t, warnings(), "old key shards")
		s.Halt(moved)
		_, err := vfs.Clone(moved[0].Disk, moved[0].Disk, "/data", "/larger", vfs.CloneSync)
		require.NoError(t, err)
		moved[0].Config.DataDir = "/larger"
		s.Boot(moved)
		require.Contains(t, warnings(), "/data/keys")
		require.NoError(t, moved[0].Disk.RemoveAll("/data/keys"))
		require.NotContains(t, warnings(), "old key shards")
	})
}

func TestStatusNoticesAKeyVolumeThatFailsWhileTheClusterIsIdle(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		var dead atomic.Bool
		s.Mount = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				// A file system that has shut down still answers for names from its cache.
				if dead.Load() && strings.HasPrefix(op.Path, nodetest.ApartKeyDir) && op.Kind != errorfs.OpStat && op.Kind != errorfs.OpFileStat {
					return syscall.EIO
				}
				return nil
			}))
		}
		keepKeysApart(s, s.Site(0))
		s.Save("east", "records")
		time.Sleep(nodetest.SettleTime)
		dead.Store(true)
		time.Sleep(nodetest.SettleTime)
		status, err := s.Client("").Status(t.Context())
		dead.Store(false)
		require.NoError(t, err)
		require.False(t, status.Writable)
		require.Negative(t, status.Sites[0].FailuresTolerated)
		s.Healthy()
	})
}
