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

// timeout(1) takes the backup out of the process group that is hung up.
func TestR17_ALostTerminalFailsAPipedBackupThatGetsNoSignal(t *testing.T) {
	t.Parallel()
	c, dir := e2e.StartCluster(t), t.TempDir()
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	if err != nil {
		t.Skip("there are no terminals here:", err)
	}
	require.NoError(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	terminal := must(os.OpenFile(fmt.Sprint("/dev/pts/", must(unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN))), os.O_RDWR|syscall.O_NOCTTY, 0))
	defer func() { _ = terminal.Close() }()
	// The dump fills a pipe, so the backup is reading by the time that it says so.
	const script = `(head -c 3000000 /dev/zero; : >reading; exec sleep 600) | timeout 1h sh -c '"$@"; echo $? >code; mv code exited' sh "$@" 2>/dev/null`
	command := c.Command("backup", "--source", "db", "--stdin-name", "dump")
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", script, "sh", command.Path}, command.Args[1:]...)
	command.Dir, command.Stdin, command.SysProcAttr = dir, terminal, &syscall.SysProcAttr{Setsid: true, Setctty: true}
	require.NoError(t, command.Start())
	await := func(name string) {
		require.Eventually(t, func() bool { _, err := os.Stat(dir + "/" + name); return err == nil }, 2*time.Minute, 10*time.Millisecond)
	}
	await("reading")
	require.NoError(t, master.Close())
	require.Error(t, command.Wait())
	await("exited")
	require.Equal(t, "1\n", string(must(os.ReadFile(dir+"/exited"))))
	require.Equal(t, 4, c.Run("cat", "latest", "dump", "--source", "db").Code)
}
