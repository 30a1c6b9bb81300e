package backups

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/e2e"
)

// timeout(1) takes the backup out of the process group that is hung up, and setsid(1) out of its session.
func TestR17_ALostTerminalFailsAPipedBackupThatGetsNoSignal(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for _, apart := range []string{"timeout 1h", "setsid", "timeout 1h cat | timeout 1h"} {
		master, terminal := openTerminal(t)
		j := startJob(t, c, terminal, `(`+fill+`; exec sleep 600) | `+apart+` `+reporting)
		require.NoError(t, master.Close())
		require.Error(t, j.Wait())
		require.Equal(t, "1\n", j.await("exited"), apart)
		require.Zero(t, j.saved(), apart)
	}
}

func TestALogoutThatSignalsNobodyFailsNoBackup(t *testing.T) {
	t.Parallel()
	master, terminal := openTerminal(t)
	j := startJob(t, e2e.StartCluster(t), terminal, `set -m; (set +m; `+gated+` | timeout 1h `+reporting+`) & read line`)
	must(master.WriteString("\n"))
	require.NoError(t, j.Wait())
	require.NoError(t, master.Close())
	j.release()
	require.Equal(t, "0\n", j.await("exited"))
	require.Equal(t, wholeDump, j.saved())
}

func openTerminal(t *testing.T) (master, terminal *os.File) {
	t.Helper()
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	if err != nil {
		t.Skip("there are no terminals here:", err)
	}
	require.NoError(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	terminal = must(os.OpenFile(fmt.Sprint("/dev/pts/", must(unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN))), os.O_RDWR|syscall.O_NOCTTY, 0))
	t.Cleanup(func() { _ = terminal.Close() })
	return master, terminal
}
