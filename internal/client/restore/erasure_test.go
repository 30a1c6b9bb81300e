//go:build linux

package restore_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const shortLease = 150 * time.Millisecond

// erase returns when an erasure would be acknowledged: once every lease has ended.
func (g *gateways) erase(id vault.BackupID) {
	g.backups.Delete(id)
	time.Sleep(shortLease)
}

func TestR15_AnOverwriteThatMeetsAnErasurePutsAllBack(t *testing.T) {
	t.Run("on one volume", func(t *testing.T) { overwriteMeetsErasure(t, t.TempDir) })
	t.Run("with a mount", func(t *testing.T) {
		overwriteMeetsErasure(t, func() string { dest := t.TempDir(); mountSmall(t, dest+"/d"); return dest })
	})
	t.Run("without hard links", func(t *testing.T) {
		overwriteMeetsErasure(t, func() string { dest, _ := mountExFAT(t); return dest })
	})
}

func overwriteMeetsErasure(t *testing.T, newDest func() string) {
	g := newGateways(t)
	g.leaseFor.Store(int64(shortLease))
	defer func(was func()) { *restore.AfterRename = was }(*restore.AfterRename)
	entries := []tree.Entry{
		g.file("added", []byte("erased")), folder("d", 0o700), folder("d/e", 0o700), g.file("d/e/file", []byte("erased")), g.file("file", []byte("erased")),
		folder("wasFile", 0o755), g.file("wasFile/x", []byte("erased")), g.file("wasFolder", []byte("erased")),
	}
	for frozenAt := 1; frozenAt <= 5; frozenAt++ {
		id, dest, renames := g.save(entries...), newDest(), 0
		write(t, dest, map[string]string{"d/e/file": "mine", "file": "mine", "wasFile": "mine", "wasFolder/x": "mine"})
		require.NoError(t, os.Chtimes(dest+"/d/e", time.Time{}, time.Unix(1e9, 0)))
		before, folderBefore := contents(t, dest), statOf(t, dest+"/d/e")
		*restore.AfterRename = func() {
			if renames++; renames == frozenAt {
				g.erase(id)
			}
		}
		_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
		require.ErrorIs(t, err, client.NotFound, frozenAt)
		require.Equal(t, before, contents(t, dest), frozenAt)
		folderAfter := statOf(t, dest+"/d/e")
		require.Equal(t, []any{folderBefore.Mode, folderBefore.Mtim}, []any{folderAfter.Mode, folderAfter.Mtim})
	}
}

func TestR15_ABlockedOutputGetsNoByteAfterAnErasure(t *testing.T) {
	g := newGateways(t)
	g.leaseFor.Store(int64(shortLease))
	entries := []tree.Entry{g.file("big", bytes.Repeat([]byte("patient "), 100_000))}
	for i := range 400 {
		entries = append(entries, g.file(fmt.Sprint("a", i), bytes.Repeat([]byte("patient "), 10)))
	}
	for _, c := range []struct{ asTar, named bool }{{}, {asTar: true}, {named: true}} {
		id := g.save(entries...)
		reader, writer := pipe(t, c.named)
		ended := make(chan error, 1)
		go func() {
			defer func() { _ = writer.Close() }()
			if c.asTar {
				ended <- g.client("").WriteTar(t.Context(), writer, id, client.ReadOptions{}, nil)
			} else {
				ended <- g.client("").WriteFile(t.Context(), writer, id, "big", client.ReadOptions{})
			}
		}()
		require.Eventually(t, func() bool {
			n, err := unix.Poll([]unix.PollFd{{Fd: int32(writer.Fd()), Events: unix.POLLOUT}}, 0)
			return n == 0 && err == nil
		}, time.Minute, time.Millisecond)
		g.erase(id)
		waiting, err := unix.IoctlGetInt(int(reader.Fd()), unix.TIOCINQ)
		require.NoError(t, err)
		got, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.ErrorIs(t, <-ended, client.NotFound)
		require.False(t, bytes.Contains(got[waiting:], []byte("patient")), c)
		for archive := tar.NewReader(bytes.NewReader(got)); c.asTar && err == nil; {
			_, err = archive.Next()
			require.NotErrorIs(t, err, io.EOF, "the archive reads as whole")
		}
	}
}

func TestR15_ATerminalThatIsNotReadGetsNoByteAfterAnErasure(t *testing.T) {
	g := newGateways(t)
	g.leaseFor.Store(int64(shortLease))
	id := g.save(g.file("big", bytes.Repeat([]byte("patient "), 100_000)))
	screen, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skip("no terminals here:", err)
	}
	defer func() { _ = screen.Close() }()
	require.NoError(t, unix.IoctlSetPointerInt(int(screen.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(screen.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	fd, err := unix.Open(fmt.Sprint("/dev/pts/", number), unix.O_WRONLY|unix.O_NOCTTY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	terminal, ended := os.NewFile(uintptr(fd), "terminal"), make(chan error, 1)
	defer func() { _ = terminal.Close() }()
	_, err = terminal.WriteString("a prompt, after which no write ends where the room does")
	require.NoError(t, err)
	go func() { ended <- g.client("").WriteFile(t.Context(), terminal, id, "big", client.ReadOptions{}) }()
	require.Eventually(t, func() bool {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
		return n == 0 && err == nil
	}, time.Minute, time.Millisecond)
	g.erase(id)
	select { // a write that waits would end only once the terminal is read
	case err := <-ended:
		require.ErrorIs(t, err, client.NotFound)
	case <-time.After(time.Minute):
		t.Fatal("a write is still waiting")
	}
}

func pipe(t *testing.T, named bool) (reader, writer *os.File) {
	var ends [2]int
	if named {
		path := t.TempDir() + "/pipe"
		require.NoError(t, unix.Mkfifo(path, 0o600))
		both, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0) // so that the others need not wait
		require.NoError(t, err)
		for i, mode := range []int{unix.O_RDONLY, unix.O_WRONLY} {
			ends[i], err = unix.Open(path, mode|unix.O_CLOEXEC, 0)
			require.NoError(t, err)
		}
		require.NoError(t, unix.Close(both))
	} else {
		require.NoError(t, unix.Pipe2(ends[:], unix.O_CLOEXEC))
	}
	reader, writer = os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer")
	t.Cleanup(func() { _ = reader.Close() })
	return reader, writer
}
