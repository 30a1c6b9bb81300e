package fssnap

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// pretendVariable names a folder. Each file in its folder "made" stands for a shadow copy.
const pretendVariable = "LOCKVAULT_TEST_SHADOWS"

// Variables are set before any init runs, so a keeper that this program starts pretends too.
var _ = func() bool {
	if folder := os.Getenv(pretendVariable); folder != "" {
		shadows = pretended(folder)
	}
	return true
}()

type pretended string

func (p pretended) records() (string, error) { return filepath.Join(string(p), "records"), nil }
func (p pretended) device(id string) (string, error) {
	return filepath.Join(string(p), "made", id), nil
}
func (p pretended) remove(id string) error { return os.Remove(filepath.Join(string(p), "made", id)) }

func (p pretended) create(string) (string, error) {
	id := rand.Text()
	return id, os.Mkdir(filepath.Join(string(p), "made", id), 0o700)
}

// pretend returns a count of the shadow copies that exist.
func pretend(t *testing.T) (folder string, count func() int) {
	folder = needtest.TempDir(t)
	t.Setenv(pretendVariable, folder)
	require.NoError(t, os.Mkdir(filepath.Join(folder, "made"), 0o700))
	shadows = pretended(folder)
	t.Cleanup(func() { shadows = shadowService{} })
	return folder, func() int {
		made, _ := os.ReadDir(filepath.Join(folder, "made"))
		return len(made)
	}
}

// start runs this program again, and waits for its first line.
func start(t *testing.T, variable string, args ...string) *exec.Cmd {
	command := exec.Command(os.Args[0], args...)
	command.Env = append(os.Environ(), variable)
	_, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return command
}

func kill(t *testing.T, command *exec.Cmd) {
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
}

func TestOnWindowsAShadowCopyLastsUntilItsBackupEnds(t *testing.T) {
	folder, count := pretend(t)
	snapshot, err := Take(folder, false, func(err error) { t.Error(err) })
	require.NoError(t, err)
	require.NoError(t, Sweep())
	require.Equal(t, 1, count())
	require.NoError(t, snapshot.Remove())
	require.Zero(t, count())
}

func TestOnWindowsAShadowCopyGoesWhenItsBackupIsKilled(t *testing.T) {
	const asBackup = "LOCKVAULT_TEST_BACKUP"
	if os.Getenv(asBackup) != "" {
		snapshot, err := Take(os.Getenv(pretendVariable), false, func(error) {})
		require.NoError(t, err)
		fmt.Println("taken")
		_, _ = io.Copy(io.Discard, os.Stdin)
		require.NoError(t, snapshot.Remove())
		return
	}
	folder, count := pretend(t)
	backup := start(t, asBackup+"=1", "-test.run", t.Name())
	require.Equal(t, 1, count())
	kill(t, backup)
	require.Eventually(t, func() bool {
		records, _ := os.ReadDir(filepath.Join(folder, "records"))
		return count() == 0 && len(records) == 0
	}, 5*time.Minute, 20*time.Millisecond)
}

func TestOnWindowsASweepRemovesTheShadowCopyOfAKilledKeeperAndNoOther(t *testing.T) {
	folder, count := pretend(t)
	others := filepath.Join(folder, "made", "a restore point")
	require.NoError(t, os.Mkdir(others, 0o700))
	kill(t, start(t, keeperVariable+`=C:\`))
	require.Equal(t, 2, count())
	require.NoError(t, Sweep())
	require.Equal(t, 1, count())
	require.DirExists(t, others)
}
