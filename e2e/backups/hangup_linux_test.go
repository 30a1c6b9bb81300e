package backups

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// Parts of a job's script, in which "$@" is the backup.
const (
	fill      = `head -c 3000000 /dev/zero; : >reading` // more than a pipe holds, so the backup is reading by then
	gated     = `sh -c '` + fill + `; read line <gate; echo'`
	hangingUp = `sh -c '` + fill + `; kill -HUP 0; echo'`
	heeding   = `env --default-signal=HUP `
	reporting = `sh -c '"$@"; echo $? >code; mv code exited' sh "$@" >/dev/null 2>&1`
	wholeDump = 3000001
)

// shellJob is a script with a session and a folder of its own.
type shellJob struct {
	*exec.Cmd
	t       *testing.T
	cluster *e2e.Cluster
	source  string
	gate    *os.File
}

// startJob returns once the backup is reading. The terminal may be nil.
func startJob(t *testing.T, c *e2e.Cluster, terminal *os.File, script string) *shellJob {
	t.Helper()
	j := &shellJob{t: t, cluster: c, source: strings.ToLower(rand.Text())}
	j.Cmd = c.Command("backup", "--source", j.source, "--stdin-name", "dump")
	j.Path, j.Args = must(exec.LookPath("bash")), append([]string{"bash", "-c", script, "bash", j.Path}, j.Args[1:]...)
	j.Dir, j.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Setsid: true, Setctty: terminal != nil}
	if terminal != nil {
		j.Stdin, j.Stderr = terminal, terminal
	}
	require.NoError(t, syscall.Mkfifo(j.Dir+"/gate", 0o600))
	j.gate = must(os.OpenFile(j.Dir+"/gate", os.O_RDWR, 0))
	t.Cleanup(func() { _ = j.gate.Close() })
	require.NoError(t, j.Start())
	j.await("reading")
	return j
}

func (j *shellJob) await(name string) string {
	var text []byte
	require.Eventually(j.t, func() bool {
		var err error
		text, err = os.ReadFile(j.Dir + "/" + name)
		return err == nil
	}, 2*time.Minute, 10*time.Millisecond, j.Args[2])
	return string(text)
}

func (j *shellJob) release() { must(j.gate.WriteString("\n")) }

func (j *shellJob) signal(s syscall.Signal) { require.NoError(j.t, syscall.Kill(-j.Process.Pid, s)) }

// saved returns the size of the job's backup, or 0 if there is none.
func (j *shellJob) saved() int {
	result := j.cluster.Run("cat", "latest", "dump", "--source", j.source)
	require.Equal(j.t, result.Stdout == "", result.Code == 4, result.Stderr)
	return len(result.Stdout)
}

// awaitLooks returns once the backup has looked at the job from start to end. Each look asks its witness for an echo.
func (j *shellJob) awaitLooks() {
	witness, echoes := regexp.MustCompile(fmt.Sprintf(`\(cat\) S \d+ %d `, j.Process.Pid)), map[string]bool{}
	require.Eventually(j.t, func() bool {
		for _, folder := range must(filepath.Glob("/proc/[0-9]*")) {
			stat, _ := os.ReadFile(folder + "/stat")
			if line, _ := os.ReadFile(folder + "/cmdline"); witness.Match(stat) && string(line) == "/bin/cat\x00" {
				counts, _ := os.ReadFile(folder + "/io")
				echoes[regexp.MustCompile(`wchar: \d+`).FindString(string(counts))] = true
			}
		}
		return len(echoes) > 3
	}, 2*time.Minute, 50*time.Millisecond, j.Args[2])
}

func TestR17_AHangUpNeverCutsADumpShort(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for _, script := range []string{
		hangingUp + ` | "$@"`,
		hangingUp + ` | nohup "$@"`,
		hangingUp + ` | "$@" -- cat`,
		hangingUp + ` | timeout 1h "$@" -- cat`,
		// A shell hides its child's death.
		`"$@" -- sh -c "trap 'exit 0' HUP; ` + hangingUp + `"`,
		`nohup "$@" -- sh -c "` + heeding + hangingUp + ` | cat"`,
		// A writer that heeds the signal starts late, and dies at once.
		`trap "" HUP; (` + fill + `; ` + heeding + `sh -c 'kill -HUP 0; echo'; :) | "$@"`,
		`trap "" HUP; (` + fill + `; ` + heeding + `sh -c 'kill -HUP 0; echo'; sleep 1) | "$@" -- cat`,
	} {
		j := startJob(t, c, nil, "trap : HUP; "+script)
		require.Error(t, j.Wait(), script)
		require.Zero(t, j.saved(), script)
	}
}

// The job has no terminal to lose, and no witness can join a group in another session.
func TestR17_AHangUpThatKillsAWriterInAnotherSessionFailsTheBackup(t *testing.T) {
	t.Parallel()
	var major, minor int
	must(fmt.Sscanf(string(must(os.ReadFile("/proc/sys/kernel/osrelease"))), "%d.%d", &major, &minor))
	if major*100+minor < 615 {
		t.Skip("this kernel does not keep the status of another's child")
	}
	c := e2e.StartCluster(t)
	for script, size := range map[string]int{hangingUp: 0, hangingUp + ` | (trap "" HUP; cat)`: 0, `sh -c '` + fill + `; echo'`: wholeDump} {
		j := startJob(t, c, nil, `trap : HUP; `+script+` | setsid -w `+reporting)
		j.await("exited")
		_ = j.Wait() // the backup's verdict is what it saved
		require.Equal(t, size, j.saved(), script)
	}
}

func TestAJobUnderNohupOutlivesHangUps(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for _, script := range []string{gated + ` | "$@"`, gated + ` | "$@" -- cat`, `"$@" -- ` + gated} {
		j := startJob(t, c, nil, `trap "" HUP; `+script)
		for range 2 { // the shell sends one, and then the system
			j.awaitLooks()
			j.signal(syscall.SIGHUP)
		}
		j.awaitLooks()
		j.release()
		require.NoError(t, j.Wait(), script)
		require.Equal(t, wholeDump, j.saved(), script)
	}
}

// That is how timeout(1) and Ctrl-C stop a job.
func TestASignalToABackupsGroupReachesItsCommandsPrograms(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for _, start := range []string{"exec", "exec nohup"} {
		j := startJob(t, c, nil, start+` "$@" -- sh -c '(exec 3>gate; `+fill+`; exec sleep 600) | cat'`)
		held := must(os.Open(j.Dir + "/gate"))
		require.NoError(t, j.gate.Close())
		j.signal(syscall.SIGKILL)
		require.Error(t, j.Wait())
		require.NoError(t, held.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err := io.ReadAll(held)
		require.NoError(t, err, "the dump is still running")
		require.NoError(t, held.Close())
	}
}

func TestAPipeThatTimeoutEndsIsSaved(t *testing.T) {
	t.Parallel()
	j := startJob(t, e2e.StartCluster(t), nil, `timeout 1h sh -c 'echo $PPID >timer; echo; `+fill+`; exec sleep 600' | "$@"`)
	require.NoError(t, syscall.Kill(must(strconv.Atoi(strings.TrimSpace(j.await("timer")))), syscall.SIGALRM))
	require.NoError(t, j.Wait())
	require.Equal(t, wholeDump, j.saved())
}

func TestKnownBug_C48AHangUpFailsADumpThatCouldHaveGoneOn(t *testing.T) {
	t.Parallel()
	c, kept := e2e.StartCluster(t), true
	for _, script := range []string{`trap : HUP; "$@" -- ` + hangingUp, `trap "" HUP; ` + hangingUp + ` | "$@"`} {
		j := startJob(t, c, nil, script)
		kept = j.Wait() == nil && j.saved() == wholeDump && kept
	}
	knowntest.Expect(t, kept, "a backup carries on if its terminal is lost")
}

// The writer is not found, since the pipe is not its standard output, and nothing tells the backup of its group's hang-up.
func TestKnownBug_C67AHiddenWriterInAnotherSessionDiesUnseen(t *testing.T) {
	t.Parallel()
	j := startJob(t, e2e.StartCluster(t), nil, `trap : HUP; mkfifo data; sh -c 'exec 3>data; head -c 3000000 /dev/zero | tee data >/dev/null; : >reading; kill -HUP 0' & setsid -w `+reporting+` <data`)
	j.await("exited")
	_ = j.Wait() // the backup's verdict is what it saved
	knowntest.Expect(t, j.saved() == 0, "a stream that a hang-up has cut short is not committed")
}
