package backup

import (
	"bytes"
	"os"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source"
)

// frozen is a tree whose files' times do not move while they are open, as in the middle of one long write.
type frozen struct{ source.Tree }

type frozenFile struct{ source.File }

func (f frozen) Open(n *source.Node) (source.File, error) {
	file, err := f.Tree.Open(n)
	return frozenFile{file}, err
}

func (f frozen) Reopen(n *source.Node) (source.File, error) {
	file, err := f.Tree.Reopen(n)
	return frozenFile{file}, err
}

func (frozenFile) Stat(*source.Node) error { return nil }

func TestR17_AFileThatHasAWriterIsReadTwiceAndTornIfTheReadingsDiffer(t *testing.T) {
	for writes, torn := range map[int]bool{0: false, 1: false, maxReadings: true} {
		g, dir := newGateway(t, 1024), stampedFolder(t, map[string]string{"db": "0"})
		writer, err := os.OpenFile(dir+"/db", os.O_WRONLY, 0)
		require.NoError(t, err)
		defer writer.Close()
		content := []byte("0")
		notes := g.paths(source.Filter{}, func(job *Job, disk *source.Disk) {
			job.Tree = &meddler{Tree: frozen{disk}, afterRead: func(string) {
				if writes > 0 {
					writes--
					content[0]++
					_, err := writer.WriteAt(content, 0)
					require.NoError(t, err)
				}
			}}
		}, dir)
		if torn {
			require.Equal(t, []string{"torn " + dir + "/db"}, notes)
		} else {
			require.Empty(t, notes)
			g.requireFiles(map[string]string{"db": string(content)})
		}
	}
}

// stall has the first touch of some fresh memory wait until release. reached returns once something waits.
func stall(t *testing.T, memory []byte) (reached, release func()) {
	const uffdioAPI, uffdioRegister, version, missing = 0xC018AA3F, 0xC020AA00, 0xAA, 1
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno != 0 {
		t.Skip("this needs root and userfaultfd:", errno)
	}
	release = sync.OnceFunc(func() { _ = unix.Close(int(fd)) })
	t.Cleanup(release)
	ioctl := func(request uintptr, argument [4]uint64) {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&argument)))
		require.Zero(t, errno)
	}
	ioctl(uffdioAPI, [4]uint64{version})
	ioctl(uffdioRegister, [4]uint64{uint64(uintptr(unsafe.Pointer(&memory[0]))), uint64(len(memory)), missing})
	return func() { _, _ = unix.Read(int(fd), make([]byte, 32)) }, release
}

// The kernel pauses a long write whenever too much is waiting for the disk. Here it waits for the writer's memory.
func TestR17_AFileIsNotSavedInThePauseOfOneLongWrite(t *testing.T) {
	const half = 256 << 10 // a longer file is searched for holes, which waits too
	g, dir := newGateway(t, 64<<10), stampedFolder(t, map[string]string{"db": strings.Repeat("o", 2*half)})
	memory, err := unix.Mmap(-1, 0, 2*half, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { _ = unix.Munmap(memory) }()
	reached, release := stall(t, memory[half:])
	copy(memory, bytes.Repeat([]byte("n"), half))
	writer, err := os.OpenFile(dir+"/db", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer writer.Close()
	written := make(chan error)
	go func() {
		_, err := writer.WriteAt(memory, 0)
		written <- err
	}()
	reached()
	time.AfterFunc(time.Second, release)
	notes := g.paths(source.Filter{}, nil, dir)
	require.NoError(t, <-written)
	require.Empty(t, notes)
	g.requireFiles(map[string]string{"db": string(memory)})
}
