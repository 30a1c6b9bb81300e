//go:build linux

package restore_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

func TestJ3_AStalledNBDServerGetsNoByteAfterAnErasure(t *testing.T) {
	needtest.Program(t, "qemu-nbd")
	t.Chdir(t.TempDir()) // a socket's path must be short
	g, image := newGateways(t), bytes.Repeat([]byte("patient "), 2<<20)
	g.leaseFor.Store(int64(shortLease))
	id := g.save(g.file("disk", image))
	require.NoError(t, os.WriteFile("target", make([]byte, len(image)), 0o600))
	qemu := exec.CommandContext(t.Context(), "sh", "-c", "exec qemu-nbd --format raw --socket /proc/self/cwd/real target")
	require.NoError(t, qemu.Start())
	t.Cleanup(func() { _ = qemu.Wait() })
	var server net.Conn
	require.Eventually(t, func() bool {
		server, _ = net.Dial("unix", "real")
		return server != nil
	}, time.Minute, 10*time.Millisecond)
	defer server.Close()
	door, err := net.ListenUnix("unix", &net.UnixAddr{Name: "door"})
	require.NoError(t, err)
	defer door.Close()

	ended := make(chan error, 1)
	go func() {
		_, err := g.client("").RestoreImage(t.Context(), id, "nbd+unix:///?socket=door", client.RestoreOptions{Overwrite: true})
		ended <- err
	}()
	conn, err := door.AcceptUnix()
	require.NoError(t, err)
	defer conn.Close()
	go func() { _, _ = io.Copy(conn, server) }()
	_, err = io.CopyN(server, conn, 2<<20)
	require.NoError(t, err)

	g.erase(id)
	raw, err := conn.SyscallConn()
	require.NoError(t, err)
	var waiting int
	require.NoError(t, raw.Control(func(fd uintptr) { waiting, err = unix.IoctlGetInt(int(fd), unix.TIOCINQ) }))
	require.NoError(t, err)
	got, _ := io.Copy(server, conn) // it may end with a reset
	require.LessOrEqual(t, int(got), waiting)
	require.ErrorIs(t, <-ended, client.NotFound)
}
