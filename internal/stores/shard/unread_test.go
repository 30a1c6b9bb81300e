package shard

import (
	"bytes"
	"log/slog"
	"slices"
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
	"github.com/lockvault/lockvault/internal/formats/refset"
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

func TestErrorsThatPassDoNotAddUpToRot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, failing, raws := failingDisk(t)
		s := open(t, disk, testDir)
		dead := s.List()[0]
		s.Remove([]Held{dead})
		delete(raws, dead.Key)
		for range 4 {
			failing.Store(true)
			_, _ = s.Compact(t.Context(), nil, Squeeze)
			failing.Store(false)
			for key, raw := range raws {
				require.Equal(t, raw, read(t, s, key, everySlot))
			}
			time.Sleep(failurePatience * 2 / 3)
		}
	})
}

// badSector is a disk on which every read fails that touches one byte of the first segment.
type badSector struct {
	vfs.FS
	at atomic.Int64
}

type badSectorFile struct {
	vfs.File
	at int64
}

func (d *badSector) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return d.spoil(name, file, err)
}

func (d *badSector) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return d.spoil(name, file, err)
}

func (d *badSector) spoil(name string, file vfs.File, err error) (vfs.File, error) {
	if err == nil && strings.HasSuffix(name, segmentName(0)) {
		file = badSectorFile{file, d.at.Load()}
	}
	return file, err
}

func (f badSectorFile) ReadAt(into []byte, offset int64) (int, error) {
	if offset <= f.at && f.at < offset+int64(len(into)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(into, offset)
}

func TestGoodReadsBesideABadSectorDoNotPutOffItsRot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &badSector{FS: vfs.NewMem()}
		disk.at.Store(-1)
		s := open(t, disk, testDir)
		bad, _ := mustPut(t, s, 0, 5*sectorBytes)
		good, raw := mustPut(t, s, 1, 1000)
		disk.at.Store(2 * sectorBytes)
		for began := time.Now(); ; time.Sleep(failurePatience / 6) {
			_, err := s.NewReader().Read(bad, everySlot, false)
			if time.Since(began) >= failurePatience {
				require.NoError(t, err)
				return
			}
			require.ErrorIs(t, err, errUnread)
			require.Equal(t, raw, read(t, s, good, everySlot))
			_, err = s.NewReader().Read(bad, everySlot, true)
			require.NoError(t, err)
		}
	})
}

func TestAFileThatFailedAtTheStartIsReadSoonAfterItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, failing, raws := failingDisk(t)
		failing.Store(true)
		s := open(t, disk, testDir)
		time.Sleep(5 * time.Second)
		failing.Store(false)
		time.Sleep(5 * time.Second)
		for key, raw := range raws {
			require.Equal(t, raw, read(t, s, key, everySlot))
			require.True(t, s.Has(key))
		}
	})
}

func TestAFailedStatDamagesNoShardThatCanBeRead(t *testing.T) {
	disk := withBadFile(syscall.EIO, errorfs.OpStat)
	s := open(t, disk, testDir)
	key, _ := mustPut(t, s, 0, 1000)
	disk.failing.Store(true)
	s.Inspect()
	require.True(t, s.Has(key))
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

// badFile is a disk on which some kinds of request fail for the first segment, or for all, once told to.
type badFile struct {
	vfs.FS
	failing, everyFile atomic.Bool
}

func withBadFile(cause error, kinds ...errorfs.OpKind) *badFile {
	disk := &badFile{}
	disk.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		hit := strings.HasSuffix(op.Path, segmentName(0)) || disk.everyFile.Load() && strings.HasSuffix(op.Path, segmentSuffix)
		if disk.failing.Load() && hit && slices.Contains(kinds, op.Kind) {
			return cause
		}
		return nil
	}))
	return disk
}

func vouchesFor(s *Store, key Key) bool {
	reader := s.NewReader()
	defer reader.Close()
	held, _ := holder{store: s}.held(reader, map[uint64]int64{}, key, &Holding{PackSlots: 2}, firstSlot)
	return !held.Empty()
}

func TestAFileThatFailsIsNotVouchedForAndIsRepaired(t *testing.T) {
	vouch := func(s *Store, key Key) { vouchesFor(s, key) }
	fetch := func(s *Store, key Key) { _, _ = s.NewReader().Read(key, everySlot, false) }
	for name, c := range map[string]struct {
		disk *badFile
		meet func(*Store, Key)
	}{
		"open, at a commit": {withBadFile(syscall.EIO, errorfs.OpOpen), vouch},
		"open, at a read":   {withBadFile(syscall.EIO, errorfs.OpOpen), fetch},
		"permission":        {withBadFile(syscall.EACCES, errorfs.OpOpen), fetch},
		"every read":        {withBadFile(syscall.EIO, errorfs.OpFileReadAt), fetch},
		"stat":              {withBadFile(syscall.EIO, errorfs.OpOpen, errorfs.OpStat), func(s *Store, _ Key) { s.Inspect() }},
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, c.disk, testDir)
			met, _ := mustPut(t, s, 0, 1000)
			other, raw := mustPut(t, s, 1, 1000)
			require.True(t, vouchesFor(s, other))
			c.disk.failing.Store(true)
			c.meet(s, met)
			require.False(t, s.Has(met))
			require.False(t, s.Has(other), "it is in the same file")
			require.False(t, vouchesFor(s, other))

			if s.Repair(t.Context(), raw, refset.Slots{3}, 2) != nil { // it may have gone to the bad file
				require.NoError(t, s.Repair(t.Context(), raw, refset.Slots{3}, 2))
			}
			require.Equal(t, raw, read(t, s, other, everySlot))
		})
	}
}

func TestARepairThatCannotBeReadBackIsNotDone(t *testing.T) {
	disk := withBadFile(syscall.EIO, errorfs.OpFileReadAt)
	s := open(t, disk, testDir)
	key, raw := mustPut(t, s, 0, 1000)
	disk.everyFile.Store(true)
	disk.failing.Store(true)
	require.NoError(t, s.Scrub(t.Context(), func(vault.PackID) refset.Slots { return nil }))
	for range 3 {
		require.ErrorIs(t, s.Repair(t.Context(), raw, refset.Slots{3}, 2), vault.Unavailable)
	}
	require.False(t, s.Has(key))
}

func TestRunningOutOfFilesIsSilenceAndNoDamage(t *testing.T) {
	disk := withBadFile(syscall.EMFILE, errorfs.OpOpen)
	s := open(t, disk, testDir)
	key, _ := mustPut(t, s, 0, 1000)
	disk.failing.Store(true)
	require.False(t, vouchesFor(s, key))
	require.True(t, s.Has(key))
}

func TestABadFileHoldsUpNoOtherAndIsKept(t *testing.T) {
	for name, disk := range map[string]*badFile{
		"open":       withBadFile(syscall.EIO, errorfs.OpOpen),
		"permission": withBadFile(syscall.EACCES, errorfs.OpOpen),
		"remove":     withBadFile(syscall.EIO, errorfs.OpRemove),
	} {
		synctest.Test(t, func(t *testing.T) {
			s := open(t, disk, testDir)
			key, raw := mustPut(t, s, 0, 1000)
			mustPut(t, s, 1, 1000)
			s.retire(nil)
			mustPut(t, s, 2, 9000)
			mustPut(t, s, 3, 1000)
			held := s.List()
			s.Remove([]Held{held[1], held[3]})
			disk.failing.Store(true)
			for range map[string]int{"permission": 12}[name] + 1 { // that never becomes rot
				clean, err := s.Compact(t.Context(), nil, Squeeze)
				require.ErrorIs(t, err, vault.Unavailable, name)
				require.False(t, clean, name)
				time.Sleep(failurePatience / 4)
			}
			require.True(t, s.isGone(1), name)
			disk.failing.Store(false)
			require.Equal(t, raw, read(t, s, key, everySlot), name)
		})
	}
}

func TestAStoreDoesNotOpenWithoutAFileWhoseErrorMayPass(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpStat} {
		disk := withBadFile(syscall.EIO, kind)
		config := StoreConfig{FS: disk, Dir: testDir, Logger: slog.New(slog.DiscardHandler), OnDamage: func() {}}
		s := open(t, disk, testDir)
		key, raw := mustPut(t, s, 0, 1000)
		require.NoError(t, s.Close())
		disk.failing.Store(true)
		_, err := OpenStore(config)
		require.ErrorIs(t, err, syscall.EIO)
		disk.failing.Store(false)
		require.Equal(t, raw, read(t, open(t, disk, testDir), key, everySlot))
	}
}

func TestARepairTakesNoSlotFromACopyThatCouldNotBeListed(t *testing.T) {
	disk := withBadFile(syscall.EIO, errorfs.OpFileReadAt)
	s := open(t, disk, testDir)
	key, raw := mustPut(t, s, 0, 1000)
	require.NoError(t, s.Close())
	disk.failing.Store(true)
	s = open(t, disk, testDir)
	require.ErrorIs(t, s.Repair(t.Context(), narrowed(raw), refset.Slots{3}, 2), errUnread)
	disk.failing.Store(false)
	_, err := s.Compact(t.Context(), nil, Squeeze)
	require.NoError(t, err)
	require.Equal(t, raw, read(t, s, key, everySlot))
}

func TestPassingErrorsOnShardsThatAreNotReadAgainDoNotAddUpToRot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &badSector{FS: vfs.NewMem()}
		disk.at.Store(-1)
		s := open(t, disk, testDir)
		for number := range 4 {
			mustPut(t, s, number, 5*sectorBytes)
		}
		for _, held := range s.List() {
			disk.at.Store(int64(held.at.offset) + 2*sectorBytes)
			_, err := s.NewReader().Read(held.Key, everySlot, false)
			require.ErrorIs(t, err, errUnread)
			disk.at.Store(-1)
			time.Sleep(failurePatience * 2 / 3)
		}
	})
}

func TestAWorseErrorDuringARetryHidesNoShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, failing := open(t, vfs.NewMem(), testDir), new(atomic.Bool)
		mustPut(t, s, 0, 5*sectorBytes)
		key, raw := mustPut(t, s, 1, 1000)
		disk := &badSector{FS: errorfs.Wrap(diskWith(t, contents(t, s.FS, s.path(0))), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, segmentName(0)) {
				return syscall.EIO
			}
			return nil
		}))}
		disk.at.Store(2 * sectorBytes)
		s = open(t, disk, testDir)
		require.NotEmpty(t, s.unlisted())
		require.Equal(t, raw, read(t, s, key, everySlot))
		failing.Store(true)
		time.Sleep(time.Minute)
		failing.Store(false)
		require.Equal(t, raw, read(t, s, key, everySlot))
	})
}

func TestAFlakySectorDoesNotPutOffTheRotOfABadOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bad := &badSector{FS: vfs.NewMem()}
		flaky := &badSector{FS: bad}
		bad.at.Store(-1)
		flaky.at.Store(-1)
		s := open(t, flaky, testDir)
		key, _ := mustPut(t, s, 0, 9*sectorBytes)
		bad.at.Store(2 * sectorBytes)
		for try := range 6 {
			flaky.at.Store([]int64{-1, 6 * sectorBytes}[try%2])
			_, err := s.NewReader().Read(key, everySlot, false)
			require.ErrorIs(t, err, errUnread)
			flaky.at.Store(-1)
			time.Sleep(failurePatience / 6)
		}
		_, err := s.NewReader().Read(key, everySlot, false)
		require.NoError(t, err)
	})
}

func TestPassingErrorsThatTakeTurnsDoNotAddUpToRot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &badSector{FS: vfs.NewMem()}
		disk.at.Store(-1)
		s := open(t, disk, testDir)
		key, _ := mustPut(t, s, 0, 9*sectorBytes)
		for range 4 {
			for _, at := range []int64{2 * sectorBytes, 6 * sectorBytes} {
				disk.at.Store(at)
				_, err := s.NewReader().Read(key, everySlot, false)
				require.ErrorIs(t, err, errUnread)
			}
			disk.at.Store(-1)
			time.Sleep(failurePatience * 2 / 3)
		}
	})
}
