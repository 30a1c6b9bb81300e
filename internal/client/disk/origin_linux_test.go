package disk

import (
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExportIsKnownByTheFilesThatStoreItsBitmaps(t *testing.T) {
	const address, process, base, disk, scratch, other = 1, 2, 3, 4, 5, 6
	earlier := Origin{server: []uint64{address, process}, images: []uint64{base, disk, scratch}}.Digests()
	require.True(t, Origin{server: []uint64{other}, keepers: []uint64{base, disk}}.Matches(earlier))
	require.False(t, Origin{server: []uint64{address, process}, keepers: []uint64{base, other}}.Matches(earlier))
	require.True(t, Origin{server: []uint64{other, process}}.Matches(earlier))
	require.True(t, Origin{server: []uint64{address}}.Matches(earlier))
	require.False(t, Origin{server: []uint64{other}}.Matches(earlier))
	require.False(t, Origin{server: []uint64{address}}.Matches(nil))
}

func TestTheImagesOfAServerOnALocalPortAreFound(t *testing.T) {
	image, err := os.Create(t.TempDir() + "/disk.qcow2")
	require.NoError(t, err)
	defer image.Close()
	header := [96]byte{'Q', 'F', 'I', 0xfb, 7: 3, 95: 1}
	_, err = image.Write(header[:])
	require.NoError(t, err)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	ours, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer ours.Close()
	theirs, err := listener.Accept()
	require.NoError(t, err)
	defer theirs.Close()

	process, images := describeServer(ours)
	require.NotEmpty(t, process)
	require.Len(t, images, 1)
	require.Contains(t, images[0].identity, "/disk.qcow2")
	require.True(t, images[0].storesBitmaps)
}
