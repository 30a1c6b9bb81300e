package shard

import (
	"bytes"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// fillingFS can say that it has no room.
type fillingFS struct {
	vfs.FS
	full atomic.Bool
}

func (f *fillingFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1 << 40}, nil
	}
	return f.FS.GetDiskUsage(path)
}

// The same number of slots die in each case, which is just under a sixteenth.
func TestAThoroughCompactionWipesNeighboursAndCopiesWhatIsScattered(t *testing.T) {
	const shards, pieceBytes, oneIn = 4, 700, 17
	neighbours := func(slot int) bool { return slot <= vault.MaxSlots/oneIn }
	scattered := func(slot int) bool { return slot%oneIn == 0 }
	for name, c := range map[string]struct {
		dies         func(slot int) bool
		full, copied bool
	}{
		"neighbours":             {dies: neighbours},
		"scattered":              {dies: scattered, copied: true},
		"scattered, and no room": {dies: scattered, full: true},
	} {
		t.Run(name, func(t *testing.T) {
			disk := &fillingFS{FS: vfs.NewMem()}
			s := open(t, disk, testDir)
			var kept refset.Slots
			chunks, random := make([]pack.Chunk, vault.MaxSlots), rand.NewChaCha8([32]byte{})
			for slot := range chunks {
				chunks[slot].Sealed = make([]byte, 4*pieceBytes)
				_, _ = random.Read(chunks[slot].Sealed)
				if !c.dies(slot) {
					kept = kept.With(uint16(slot))
				}
			}
			for number := range uint64(shards) {
				raw := pack.Narrow.Split(nil, vault.NewPackID(0, 1, number), everySlot, chunks)[0]
				require.NoError(t, s.Put(t.Context(), raw, 1, false))
			}
			cuts, before := Cuts{}, s.Space().Used
			for _, h := range s.List() {
				cuts[h.Key] = Cut{Of: h, Slots: kept}
			}
			disk.full.Store(c.full)
			clean, err := s.Compact(t.Context(), cuts, Thorough)
			require.NoError(t, err)
			require.True(t, clean)
			require.Equal(t, c.copied, s.Space().Used < before)
			require.Equal(t, c.copied, s.Compacted() > uint64(before/10))

			require.False(t, onDisk(t, s.FS, chunks[0].Sealed[:pieceBytes]))
			last := chunks[len(chunks)-1].Sealed[:pieceBytes]
			for key := range cuts {
				raw := read(t, s, key, everySlot)
				left, err := pack.Parse(raw)
				require.NoError(t, err)
				require.Equal(t, kept, left.Slots)
				require.True(t, bytes.HasSuffix(raw, last))
			}
		})
	}
}

func TestAWipeJoinsCloseWritesAndKeepsAllBetweenThem(t *testing.T) {
	writes := []*Overwrite{
		{Offset: 5000, Zeros: 100}, {Offset: 10, Data: []byte("table")}, {Offset: 5000 + requestBytes, Zeros: 1},
		{Offset: 100 << 10, Zeros: 2*runBytes + 1}, {Offset: 1<<20 - 2, Zeros: 2},
	}
	for readsFail, wantWrites := range map[bool]int{false: 5, true: 7} {
		want := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(want)
		disk, count := diskWith(t, bytes.Clone(want)), 0
		file, err := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt {
				count++
			} else if op.Kind == errorfs.OpFileReadAt && readsFail {
				return syscall.EIO
			}
			return nil
		})).OpenReadWrite(testDir+"/"+segmentName(0), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, new(Store).writeRuns(file, writes))
		for _, w := range writes {
			copy(want[w.Offset:], append(w.Data, make([]byte, w.Zeros)...))
		}
		require.True(t, bytes.Equal(want, contents(t, disk, testDir+"/"+segmentName(0))))
		require.Equal(t, wantWrites, count)
	}
}
