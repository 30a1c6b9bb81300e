//go:build linux

package backups

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/e2e"
)

func TestOneSignalEndsACommandWhoseOutputIsNotRead(t *testing.T) {
	t.Parallel()
	c, tree := e2e.StartCluster(t), t.TempDir()
	for i := range 1000 {
		e2e.WriteFile(t, fmt.Sprintf("%s/%0200d", tree, i), nil)
	}
	c.Backup(tree, "many")
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer func() { _, _ = reader.Close(), writer.Close() }()
	command := c.Command("ls", "latest", "--source", "many")
	command.Stdout = writer
	require.NoError(t, command.Start())
	ended := make(chan error, 1)
	go func() { ended <- command.Wait() }()
	require.Eventually(t, func() bool {
		n, err := unix.Poll([]unix.PollFd{{Fd: int32(writer.Fd()), Events: unix.POLLOUT}}, 0)
		return n == 0 && err == nil
	}, time.Minute, 10*time.Millisecond)
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	select {
	case err := <-ended:
		require.Error(t, err)
	case <-time.After(time.Minute):
		t.Error("it still runs")
	}
}
