package shard

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/buf"
)

func TestDirectWritesLeaveTheBytesThatUsualOnesWould(t *testing.T) {
	noise := rand.NewChaCha8([32]byte{1})
	random := rand.New(noise)
	for dir, fs := range map[string]vfs.FS{t.TempDir(): vfs.Default, "/": vfs.NewMem()} {
		path := fs.PathJoin(dir, "segment")
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		var written []byte
		for _, size := range []int{directBytes, 0, 1, buf.BlockBytes - 1, leastDirectBytes + 7, 2*directBytes + 100, directBytes - 107, 300 << 10} {
			to, data := newDirectWriter(file, int64(len(written))), make([]byte, size)
			_, _ = noise.Read(data)
			for written = append(written, data...); len(data) > 0; {
				n, err := to.Write(data[:1+random.IntN(len(data))])
				require.NoError(t, err)
				data = data[n:]
			}
			require.NoError(t, to.flush())
			to.release()

			reading, err := fs.Open(path)
			require.NoError(t, err)
			read, err := io.ReadAll(reading)
			require.NoError(t, err)
			require.True(t, string(read) == string(written), "after %d more bytes", size)
			require.NoError(t, reading.Close())
		}
		_, err = file.WriteAt([]byte("a footer"), int64(len(written)))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}
