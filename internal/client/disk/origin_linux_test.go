package disk

import (
	"net"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnExportIsKnownByTheFilesThatStoreItsBitmaps(t *testing.T) {
	const address, process, base, disk, scratch, other, raw = 1, 2, 3, 4, 5, 6, 7
	earlier := Origin{address, process, []uint64{base, disk, scratch}, nil, []uint64{disk, raw}}.Digests()
	for name, c := range map[string]struct {
		Origin
		matches bool
	}{
		"the same files":                    {Origin{other, other, []uint64{base, disk}, []uint64{disk}, nil}, true},
		"the same process, a new scratch":   {Origin{other, process, []uint64{base, disk, other}, nil, nil}, true},
		"a raw disk, and a new scratch":     {Origin{address: address, process: process, disks: []uint64{other, raw}}, true},
		"a raw clone in its place":          {Origin{address: address, process: process, disks: []uint64{other}}, false},
		"the same remote address":           {Origin{address: address}, true},
		"another remote address":            {Origin{address: other}, false},
		"a clone in the same process":       {Origin{address, process, []uint64{base, other}, []uint64{other}, nil}, false},
		"another overlay on the same base":  {Origin{address, other, []uint64{base, other}, []uint64{base}, nil}, false},
		"a new process, and nothing stored": {Origin{address, other, []uint64{base, disk}, nil, nil}, false},
	} {
		require.Equal(t, c.matches, c.Matches(earlier), name)
	}
	require.False(t, Origin{address: other}.Matches(Origin{address: address}.Digests()))
}

func TestTheImagesOfAServerOnALocalPortAreFound(t *testing.T) {
	image, err := os.Create(t.TempDir() + "/disk.qcow2")
	require.NoError(t, err)
	defer image.Close()
	header := [96]byte{'Q', 'F', 'I', 0xfb, 7: 3, 30: 2, 95: 1}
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
	images = slices.DeleteFunc(images, func(i serverImage) bool { return !i.isQcow2 }) // such as the test's log
	require.Len(t, images, 1)
	require.Contains(t, images[0].identity, "/disk.qcow2")
	require.EqualValues(t, 512, images[0].size)
	require.True(t, images[0].storesBitmaps)
}
