package shard

import (
	"bytes"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// failingDisk holds one open segment of three shards, and fails its reads while told to.
func failingDisk(t *testing.T) (_ vfs.FS, failing *atomic.Bool, raws map[Key][]byte) {
	s, raws, failing := open(t, vfs.NewMem(), testDir), map[Key][]byte{}, new(atomic.Bool)
	for number := range 3 {
		key, raw := mustPut(t, s, number, 1000)
		raws[key] = raw
	}
	return errorfs.Wrap(diskWith(t, contents(t, s.FS, s.path(0))), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && op.Path == s.path(0) {
			return syscall.EIO
		}
		return nil
	})), failing, raws
}

func TestAPassingDiskErrorDeniesAndDestroysNothing(t *testing.T) {
	for _, when := range []string{"loading", "running"} {
		t.Run(when, func(t *testing.T) {
			disk, failing, raws := failingDisk(t)
			failing.Store(when == "loading")
			s := open(t, disk, testDir)
			failing.Store(true)
			if held := s.List(); len(held) > 0 {
				s.Remove(held[:1])
				delete(raws, held[0].Key)
			}
			for key, raw := range raws {
				_, err := s.NewReader().Read(key, everySlot, false)
				require.ErrorIs(t, err, vault.Unavailable)
				if when == "running" {
					require.ErrorIs(t, s.Put(t.Context(), narrowed(raw), 2, true), vault.Unavailable)
				}
			}
			_, err := s.Compact(t.Context(), nil, Squeeze)
			require.ErrorIs(t, err, vault.Unavailable)

			failing.Store(false)
			_, err = s.Compact(t.Context(), nil, Squeeze)
			require.NoError(t, err)
			for key, raw := range raws {
				require.Equal(t, raw, read(t, s, key, everySlot))
			}
		})
	}
}

func TestALastingDiskErrorIsRot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, failing, raws := failingDisk(t)
		failing.Store(true)
		s, began := open(t, disk, testDir), time.Now()
		for _, err := s.Compact(t.Context(), nil, Deadline); err != nil; _, err = s.Compact(t.Context(), nil, Deadline) {
			require.Less(t, time.Since(began), 2*time.Hour)
			time.Sleep(10 * time.Minute)
		}
		require.Zero(t, s.Space().Used)
		for key := range raws {
			require.Nil(t, read(t, s, key, everySlot))
		}
	})
}

func TestAPutTakesNoSlotAway(t *testing.T) {
	s := open(t, vfs.NewMem(), testDir)
	key, raw := mustPut(t, s, 0, 100)
	require.NoError(t, s.Put(t.Context(), narrowed(raw), 2, true))
	require.True(t, bytes.Equal(raw, read(t, s, key, everySlot)))
	require.Equal(t, 2, s.List()[0].Slots)
}

func TestATableWithABadSectorIsMadeAgain(t *testing.T) {
	disk := vfs.NewMem()
	s := openAsLarge(t, disk, 1, nil)
	require.NoError(t, s.AwaitLoaded(t.Context()))
	key, raw := mustPut(t, s, 0, 100)
	require.NoError(t, s.Close())
	var removed atomic.Bool
	s = open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemoveAll {
			removed.Store(true)
		} else if !removed.Load() && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && strings.Contains(op.Path, "MANIFEST") {
			return syscall.EIO
		}
		return nil
	})), testDir)
	require.True(t, removed.Load())
	require.Equal(t, raw, read(t, s, key, everySlot))
}
