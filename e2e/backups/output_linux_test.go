package backups

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/e2e"
)

func TestABackupFinishesWhateverHappensToItsOutput(t *testing.T) {
	t.Parallel()
	c, folder := e2e.StartCluster(t), t.TempDir()
	e2e.WriteFile(t, folder+"/file", []byte("x"))
	for i := range 400 { // their notes fill a pipe
		require.NoError(t, unix.Mknod(fmt.Sprintf("%s/%0200d", folder, i), unix.S_IFSOCK|0o600, 0))
	}
	chatty := []string{"--stdin-name", "dump", "--", "/bin/sh", "-ec", "seq 50000 >&2; echo data"}
	for _, how := range []string{"closed", "unread", "full"} {
		for kind, args := range map[string][]string{"folder": {folder}, "command": chatty} {
			reader, output, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer output.Close()
			switch how {
			case "closed":
				require.NoError(t, reader.Close())
			case "full":
				output, err = os.OpenFile("/dev/full", os.O_WRONLY, 0)
				require.NoError(t, err)
			}
			command := c.Command(append([]string{"backup", "--source", how + kind}, args...)...)
			command.Stdout, command.Stderr = output, output
			require.NoError(t, command.Run(), "%s %s", how, kind)
			require.Contains(t, c.OK("list", "--source", how+kind), how+kind)
		}
	}

	hungUp := c.Run("backup", "--source", "hangup", "--stdin-name", "dump", "--", "/bin/sh", "-c", fmt.Sprintf("kill -%d $PPID; echo data", syscall.SIGHUP))
	require.Equal(t, 1, hungUp.Code, "a hang-up fails a stream, and does not kill the backup: %s", hungUp.Stderr)

	dated := c.OK("backup", folder+"/file", "--source", "dated", "--keep", "6mo", "--lock", "10min")
	require.True(t, strings.Contains(dated, "kept until") && strings.Contains(dated, "locked until"), dated)
}

func TestNodesFoldersAndKeyShardsAreNotSaved(t *testing.T) {
	t.Parallel()
	c, folder := e2e.StartCluster(t), t.TempDir()
	e2e.WriteFile(t, folder+"/file", []byte("x"))
	c.Backup(folder, "first")
	nodes := c.Nodes()
	for i, node := range nodes {
		slots, err := os.ReadFile(node.DataDir + "/keys/slots")
		require.NoError(t, err)
		if strings.Trim(string(slots), "\x00") != "" {
			e2e.WriteFile(t, fmt.Sprint(folder, "/copy", i), slots)
		}
	}
	r := c.Run("backup", folder, nodes[0].DataDir, "--source", "host", "--json")
	require.Zero(t, r.Code, r.Stderr)
	require.Contains(t, r.Stdout, `"files": 1,`)
	require.Contains(t, r.Stderr, "data folder")
	require.Contains(t, r.Stderr, "key shards")
}

func TestABackupThatGetsOnHasSystemdPutOffItsTimeLimit(t *testing.T) {
	t.Parallel()
	c, folder, socket := e2e.StartCluster(t), t.TempDir(), "@lockvault-test-"+rand.Text()
	e2e.WriteFile(t, folder+"/file", []byte("x"))
	manager, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: socket})
	require.NoError(t, err)
	defer manager.Close()
	command := c.Command("backup", folder, "--source", "s")
	command.Env = append(command.Environ(), "NOTIFY_SOCKET="+socket, "LOCKVAULT_NOTIFY=1")
	require.NoError(t, command.Run())
	require.NoError(t, manager.SetReadDeadline(time.Now().Add(time.Minute)))
	message := make([]byte, 100)
	n, err := manager.Read(message)
	require.NoError(t, err)
	require.Equal(t, "EXTEND_TIMEOUT_USEC=21600000000", string(message[:n]))
}
