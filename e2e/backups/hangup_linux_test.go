package backups

import (
	"crypto/rand"
	"io"
	"os"
	"os/exec"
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

func newJob(t *testing.T, c *e2e.Cluster, script string) *shellJob {
	t.Helper()
	j := &shellJob{t: t, cluster: c, source: strings.ToLower(rand.Text())}
	j.Cmd = c.Command("backup", "--source", j.source, "--stdin-name", "dump")
	j.Path, j.Args = must(exec.LookPath("bash")), append([]string{"bash", "-c", script, "bash", j.Path}, j.Args[1:]...)
	j.Dir, j.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Setsid: true}
	return j
}

// startJob returns once the backup is reading.
func startJob(t *testing.T, c *e2e.Cluster, script string) *shellJob {
	t.Helper()
	j := newJob(t, c, script)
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

func TestR17_AHangUpNeverCutsADumpShort(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for _, script := range []string{
		hangingUp + ` | "$@"`,
		hangingUp + ` | nohup "$@"`,
		hangingUp + ` | "$@" -- cat`,
		`unset LOCKVAULT_TRUST_PIPE; ` + hangingUp + ` | timeout 1h "$@" -- cat`,
		// A shell hides its child's death.
		`"$@" -- sh -c "trap 'exit 0' HUP; ` + hangingUp + `"`,
		`nohup "$@" -- sh -c "` + heeding + hangingUp + ` | cat"`,
		// A writer that heeds the signal starts late, and dies at once.
		`trap "" HUP; (` + fill + `; ` + heeding + `sh -c 'kill -HUP 0; echo'; :) | "$@"`,
		`trap "" HUP; (` + fill + `; ` + heeding + `sh -c 'kill -HUP 0; echo'; sleep 1) | "$@" -- cat`,
	} {
		j := startJob(t, c, "trap : HUP; "+script)
		require.Error(t, j.Wait(), script)
		require.Zero(t, j.saved(), script)
	}
}

// No hang-up reaches the backup in most of these, and nothing else tells it of the writer's death.
func TestR17_APipeIsRefusedUnlessTheCallerVouchesForIt(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	run := func(script string) (code int, message string) {
		j := newJob(t, c, "unset LOCKVAULT_TRUST_PIPE; trap : HUP; "+script)
		output, _ := j.CombinedOutput() // the exit code says more
		code = j.ProcessState.ExitCode()
		require.Equal(t, code == 0, j.saved() > 0, "%s: %s", script, output)
		return code, strings.ReplaceAll(string(output), j.source, "SOURCE")
	}
	for script, want := range map[string]int{
		`sh -c 'echo part; kill -9 $$' | "$@"`:                       2,
		`sh -c 'echo part; kill -HUP $$' | timeout 1h "$@"`:          2,
		`sh -c 'echo part; kill -HUP $$' | setsid -w "$@"`:           2,
		`mkfifo data; echo part >data & "$@" <data`:                  2,
		`"$@" < <(echo part)`:                                        2,
		`echo part | LOCKVAULT_TRUST_PIPE=0 "$@"`:                    2,
		`echo part | LOCKVAULT_TRUST_PIPE=1 "$@" --trust-pipe=false`: 2,
		`echo all | "$@" --trust-pipe`:                               0,
		`echo all | LOCKVAULT_TRUST_PIPE=1 "$@"`:                     0,
		`echo all >file; "$@" <file`:                                 0,
		`: | "$@" -- echo all`:                                       0,

		// A command is under the same rule if it reads the pipe, however it ends.
		`sh -c 'echo part; kill -9 $$' | "$@" -- gzip`:            2,
		`false | "$@" -- gzip`:                                    2,
		`echo part | "$@" -- gunzip`:                              2,
		`echo part | "$@" -- sh -c 'cat /dev/stdin | gzip; true'`: 2,
		`echo all | "$@" --trust-pipe -- grep all`:                0,
		`echo all >file; "$@" -- grep all <file`:                  0,
		// A pipe that it does not read may stay open, or hold bytes for someone else.
		`mkfifo idle; "$@" -- echo all <>idle`:           0,
		`echo next | { "$@" -- echo all && grep next; }`: 0,
	} {
		code, message := run(script)
		require.Equal(t, want, code, "%s: %s", script, message)
	}
	_, message := run(`echo part | "$@" --label 'ward=east wing'`)
	require.Contains(t, message, `lockvault backup --source SOURCE --stdin-name dump --label 'ward=east wing' -- COMMAND ARG...`)

	sockets := must(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0))
	require.NoError(t, syscall.Close(sockets[1]))
	socket := os.NewFile(uintptr(sockets[0]), "socket")
	defer socket.Close()
	j := newJob(t, c, `unset LOCKVAULT_TRUST_PIPE; "$@"`)
	j.Stdin = socket
	require.Error(t, j.Run())
	require.Equal(t, 2, j.ProcessState.ExitCode())
}

func TestR17_AFileOnStandardInputThatIsCutShortIsNotCommitted(t *testing.T) {
	t.Parallel()
	j := newJob(t, e2e.StartCluster(t), `exec "$@"`)
	dump := must(os.Create(j.Dir + "/dump"))
	defer dump.Close()
	require.NoError(t, dump.Truncate(1<<40))
	j.Stdin = dump // whose offset shows how far the backup has read
	require.NoError(t, j.Start())
	require.Eventually(t, func() bool { return must(dump.Seek(0, io.SeekCurrent)) > 0 }, time.Minute, time.Millisecond)
	require.NoError(t, dump.Truncate(0))
	require.Error(t, j.Wait())
	require.Equal(t, 1, j.ProcessState.ExitCode())
	require.Zero(t, j.saved())
}

func TestAJobInASessionOfItsOwnOutlivesHangUps(t *testing.T) {
	t.Parallel()
	j := startJob(t, e2e.StartCluster(t), `trap "" HUP; setsid -w "$@" -- `+gated+` & wait $!`)
	j.signal(syscall.SIGHUP)
	j.release()
	require.NoError(t, j.Wait())
	require.Equal(t, wholeDump, j.saved())
}

// The dump is no child of the backup, and its reader takes its death for the end of the data.
func TestI13_AHangUpUnderNohupCommitsNoCutDump(t *testing.T) {
	t.Parallel()
	j := startJob(t, e2e.StartCluster(t), `exec nohup "$@" -- nohup cat <(`+heeding+gated+`)`)
	j.signal(syscall.SIGHUP)
	require.Error(t, j.Wait())
	require.Equal(t, 1, j.ProcessState.ExitCode())
	require.Zero(t, j.saved())
}

// That is how timeout(1) and Ctrl-C stop a job.
func TestASignalToABackupsGroupReachesItsCommandsPrograms(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for _, start := range []string{"exec", "exec nohup"} {
		j := startJob(t, c, start+` "$@" -- sh -c '(exec 3>gate; `+fill+`; exec sleep 600) | cat'`)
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
	j := startJob(t, e2e.StartCluster(t), `timeout 1h sh -c 'echo $PPID >timer; echo; `+fill+`; exec sleep 600' | "$@"`)
	require.NoError(t, syscall.Kill(must(strconv.Atoi(strings.TrimSpace(j.await("timer")))), syscall.SIGALRM))
	require.NoError(t, j.Wait())
	require.Equal(t, wholeDump, j.saved())
}

func TestKnownBug_C48AHangUpFailsADumpThatCouldHaveGoneOn(t *testing.T) {
	t.Parallel()
	c, kept := e2e.StartCluster(t), true
	for _, script := range []string{
		`trap : HUP; "$@" -- ` + hangingUp, `trap : HUP; nohup "$@" -- ` + hangingUp, `trap "" HUP; ` + hangingUp + ` | "$@"`,
	} {
		j := startJob(t, c, script)
		kept = j.Wait() == nil && j.saved() == wholeDump && kept
	}
	knowntest.Expect(t, kept, "a backup carries on if its terminal is lost")
}
