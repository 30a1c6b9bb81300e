//go:build unix

package operate

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	c := e2e.StartCluster(t)
	for name, spoil := range map[string]func(reader, writer *os.File){
		"east-6": func(reader, _ *os.File) { require.NoError(t, reader.Close()) },
		"east-7": fill,
	} {
		c.Dev("kill", name)
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		spoil(reader, writer)
		node := exec.Command(e2e.Binary(t), "node", "--config", filepath.Join(c.Dir, "nodes", name, "node.json"))
		node.Stderr = writer
		require.NoError(t, node.Start())
		defer func() { _, _ = node.Process.Kill(), node.Wait() }()
		require.NoError(t, writer.Close())
		c.WaitHealthy()
		require.NoError(t, node.Process.Signal(syscall.SIGHUP))
	}
	c.WaitHealthy()
}

// fill writes to a pipe until it takes no more.
func fill(_, writer *os.File) {
	fd := int(writer.Fd())
	_ = syscall.SetNonblock(fd, true)
	for err := error(nil); err == nil; {
		_, err = syscall.Write(fd, []byte{0})
	}
	_ = syscall.SetNonblock(fd, false)
}
