package fusefs

import (
	"encoding/binary"
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// slowNode is the one whose reads wait, as those of an unreachable backup do.
const slowNode, quickNode = 2, 3

// offsets answers each read with its offset.
type offsets struct {
	fuse.RawFileSystem
	release chan struct{}
}

func (o offsets) Read(_ <-chan struct{}, in *fuse.ReadIn, into []byte) (fuse.ReadResult, fuse.Status) {
	if in.NodeId == slowNode {
		<-o.release
	}
	return fuse.ReadResultData(binary.NativeEndian.AppendUint64(into[:0], in.Offset)), fuse.OK
}

// kernel stands in for the other end of /dev/fuse.
type kernel struct {
	*testing.T
	socket  *os.File
	release chan struct{}
	sent    uint64
}

func newKernel(t *testing.T) *kernel {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	require.NoError(t, unix.SetNonblock(ends[0], true))
	k := &kernel{T: t, socket: os.NewFile(uintptr(ends[0]), "kernel"), release: make(chan struct{})}
	require.NoError(t, k.socket.SetDeadline(time.Now().Add(2*time.Minute)))
	protocol := fuse.NewProtocolServer(offsets{fuse.NewDefaultRawFileSystem(), k.release}, &fuse.MountOptions{})
	startReaders(ends[1], protocol) // only an unmount would end them, so their end stays open
	return k
}

func (k *kernel) ask(caller uint32, node uint64) (id uint64) {
	const opRead = 15
	k.sent++
	in := fuse.ReadIn{InHeader: fuse.InHeader{Opcode: opRead, Unique: k.sent, NodeId: node}, Offset: k.sent, Size: 8}
	in.Pid, in.Length = caller, uint32(binary.Size(in))
	require.NoError(k, binary.Write(k.socket, binary.NativeEndian, in))
	return k.sent
}

func (k *kernel) answer() (id uint64) {
	var reply struct {
		fuse.OutHeader
		Offset uint64
	}
	require.NoError(k, binary.Read(k.socket, binary.NativeEndian, &reply))
	require.Equal(k, reply.Unique, reply.Offset)
	return reply.Unique
}

func TestARequestThatWaitsHoldsUpNoOther(t *testing.T) {
	k := newKernel(t)
	var waiting, answered []uint64
	for streak := range 3 * loneAfter {
		for _, other := range []uint32{7, 8, 0} { // the same thread, another, and the kernel
			for range streak {
				require.Equal(t, k.ask(7, quickNode), k.answer())
			}
			waiting = append(waiting, k.ask(7, slowNode))
			require.Equal(t, k.ask(other, quickNode), k.answer())
		}
	}
	close(k.release)
	for range waiting {
		answered = append(answered, k.answer())
	}
	require.ElementsMatch(t, waiting, answered)
}
