package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

type blob []byte

func (b blob) SizeVT() int                                    { return len(b) }
func (b blob) MarshalToSizedBufferVT(dst []byte) (int, error) { return copy(dst, b), nil }

func numbered(n uint64, size int) blob {
	return append(binary.BigEndian.AppendUint64(nil, n), bytes.Repeat([]byte{byte(n)}, size)...)
}

// reopen returns the numbers of the records since the last gap.
func reopen(t testing.TB, fs vfs.FS) (log *Log, numbers []uint64) {
	log, err := Open(fs, "/", func(record []byte, afterGap bool) (uint64, error) {
		n := binary.BigEndian.Uint64(record)
		require.True(t, bytes.Equal(numbered(n, len(record)-8), record))
		if afterGap {
			numbers = nil
		}
		numbers = append(numbers, n)
		return n, nil
	})
	require.NoError(t, err)
	for i := 1; i < len(numbers); i++ {
		require.Equal(t, numbers[i-1]+1, numbers[i])
	}
	return log, numbers
}

func TestAppendedRecordsSurvivePowerLossAndTrimming(t *testing.T) {
	fs, random := disktest.New(), rand.New(rand.NewPCG(1, 2))
	log, _ := reopen(t, fs)
	for n := uint64(1); n <= 150; n++ {
		require.NoError(t, log.Append(n, numbered(n, random.IntN(1<<20))))
		trimmed := max(n, 10) - 10
		require.NoError(t, log.Trim(trimmed))
		if n%50 < 3 && n > 10 {
			var numbers []uint64
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			log, numbers = reopen(t, fs)
			require.LessOrEqual(t, numbers[0], trimmed+1)
			require.Equal(t, n, numbers[len(numbers)-1])
		}
	}
	names, err := fs.List("/")
	require.NoError(t, err)
	require.LessOrEqual(t, len(names), maxSpares+2)
}

func firstSegment(t testing.TB, fs *vfs.MemFS) []byte {
	raw, err := fs.UnsafeGetFileDataBuffer("/0000000000000001.log")
	require.NoError(t, err)
	return raw
}

func TestR16_ReplayReportsRottenRecordsAsAGap(t *testing.T) {
	for at := range headerBytes + 2*(frameBytes+8) {
		fs := vfs.NewMem()
		log, _ := reopen(t, fs)
		require.NoError(t, log.Append(2, numbered(1, 0), numbered(2, 0)))
		log, _ = reopen(t, fs)
		require.NoError(t, log.Append(3, numbered(3, 0)))
		firstSegment(t, fs)[at] ^= 4
		_, numbers := reopen(t, fs)
		require.Equal(t, []uint64{3}, numbers)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	log, _ := reopen(t, fs)
	require.NoError(t, log.Append(1, numbered(1, 0)))
	raw := firstSegment(t, fs)
	raw[4]++
	binary.LittleEndian.PutUint32(raw[24:], crc32.Checksum(raw[:24], castagnoli))
	_, err := Open(fs, "/", nil)
	require.ErrorIs(t, err, vault.Invalid)
}

func FuzzReplay(f *testing.F) {
	fs := vfs.NewMem()
	log, _ := reopen(f, fs)
	require.NoError(f, log.Append(2, numbered(1, 5), numbered(2, 0)))
	f.Add(firstSegment(f, fs)[:100])
	f.Add([]byte(magic))
	f.Fuzz(func(t *testing.T, raw []byte) {
		read := 0
		_ = new(Log).replay(1, raw, func(record []byte, _ bool) (uint64, error) {
			require.NotEmpty(t, record)
			read += frameBytes + len(record)
			require.LessOrEqual(t, headerBytes+read, len(raw))
			return 0, nil
		})
	})
}

func BenchmarkAppend(b *testing.B) {
	log, err := Open(vfs.Default, b.TempDir(), nil)
	require.NoError(b, err)
	record := numbered(1, 24<<10)
	b.SetBytes(int64(len(record)))
	for b.Loop() {
		require.NoError(b, log.Append(1, record))
		require.NoError(b, log.Trim(1))
	}
}

func TestWhatIsReplayedAfterAFailedSyncSurvivesPowerLoss(t *testing.T) {
	disk := disktest.NewCached()
	log, _ := reopen(t, disk)
	require.NoError(t, log.Append(1, numbered(1, 100)))
	disk.Failing.Store(true)
	require.Error(t, log.Append(2, numbered(2, 100)))
	_, err := Open(disk, "/", func([]byte, bool) (uint64, error) { return 0, nil })
	require.Error(t, err, "it opened on a disk that stores nothing")
	disk.Failing.Store(false)

	log, replayed := reopen(t, disk)
	require.Equal(t, []uint64{1, 2}, replayed)
	require.NoError(t, log.Append(3, numbered(3, 100)))
	_, kept := reopen(t, disk.Medium)
	require.Equal(t, []uint64{1, 2, 3}, kept)
}
