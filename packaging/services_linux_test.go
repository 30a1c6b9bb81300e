package packaging

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/needtest"
)

const agent, timer, endpoint = "lockvault-agent.service", "lockvault-backup.timer", "lockvault-s3.service"

func unit(t *testing.T, name string) string {
	text, err := os.ReadFile("systemd/" + name)
	require.NoError(t, err)
	return string(text)
}

// To systemd, a death by SIGPIPE or SIGHUP is no failure.
func TestMA6_EveryLongRunningUnitRestartsAfterAnyDeath(t *testing.T) {
	for _, name := range []string{agent, endpoint, "lockvault-node@.service"} {
		require.Regexp(t, `(?s)\nRestart=always\n|\nRestart=on-failure\n.*\nRestartForceExitStatus=SIGPIPE SIGHUP\n`, unit(t, name))
		require.Contains(t, unit(t, name), "\nStartLimitIntervalSec=0\n")
	}
}

func TestMA6_NothingSkipsTheTimersBackup(t *testing.T) {
	for _, name := range []string{timer, "lockvault-backup.service"} {
		require.NotRegexp(t, `(?m)^(Exec)?Condition`, unit(t, name))
	}
	require.Regexp(t, `(?s)\nEnvironmentFile=/etc/default/lockvault-backup\n.*\nExecStart=[^\n]* \$PATHS\n`, unit(t, "lockvault-backup.service"))
}

func TestMA8_TheClientsUnitsHaveAHome(t *testing.T) {
	for _, name := range []string{agent, "lockvault-backup.service"} {
		require.Contains(t, unit(t, name), "\nUser=root\n")
	}
}

// systemctl is a stand-in that keeps a file for each unit that is enabled or active. Its last argument is the unit.
const systemctl = `#!/bin/sh
for unit; do :; done
cd "$DPKG_ROOT"
case " $* " in
*" is-enabled "*) test -e enabled/$unit ;;
*" start "*) touch active/$unit ;;
*" --now disable "*) rm -f enabled/$unit active/$unit ;;
*" show "*) cat agent.pid ;;
esac
`

// machine is a root folder on which the package's scripts run.
type machine struct {
	t    *testing.T
	root string
}

func newMachine(t *testing.T, enabled ...string) machine {
	needtest.Program(t, "dpkg")
	m := machine{t, t.TempDir()}
	for _, name := range []string{"active/none", "run/systemd/system/none"} {
		m.write(name, "")
	}
	for _, name := range enabled {
		m.write("enabled/"+name, "")
	}
	m.write("systemctl", systemctl)
	return m
}

func (m machine) write(name, text string) {
	path := filepath.Join(m.root, name)
	require.NoError(m.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(m.t, os.WriteFile(path, []byte(text), 0o700))
}

func (m machine) postinst(args ...string) (said string) {
	script := exec.CommandContext(m.t.Context(), "debian/postinst", args...)
	script.Env = []string{"DPKG_ROOT=" + m.root, "DPKG_MAINTSCRIPT_PACKAGE=lockvault-client", "PATH=" + m.root + ":/usr/bin:/bin"}
	output, err := script.CombinedOutput()
	require.NoError(m.t, err, "%s", output)
	return string(output)
}

func (m machine) has(name string) bool {
	_, err := os.Stat(filepath.Join(m.root, name))
	return err == nil
}

func TestMA6_AnInstallStartsWhatIsEnabled(t *testing.T) {
	for _, args := range [][]string{{"configure", ""}, {"configure", "1:0.8.0"}, {"configure", "1:0.9.0"}, {"abort-remove"}} {
		for _, enabled := range []string{agent, timer, endpoint} {
			m := newMachine(t, enabled)
			require.Empty(t, m.postinst(args...))
			for _, name := range []string{agent, timer, endpoint} {
				require.Equal(t, name == enabled, m.has("active/"+name), "%s after %v", name, args)
			}
		}
	}
}

func TestMA6_TheUpgradeDisablesOnlyATimerThatRightlyStandsDown(t *testing.T) {
	oldAgent := exec.CommandContext(t.Context(), "sh", "-c", "echo; read -r _", "--timer-paths=/etc /home")
	input, err := oldAgent.StdinPipe()
	require.NoError(t, err)
	output, err := oldAgent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, oldAgent.Start())
	t.Cleanup(func() { _, _ = input.Close(), oldAgent.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	shipped, err := os.ReadFile("debian/lockvault-backup")
	require.NoError(t, err)

	const disabled, runs = "is now disabled", "will run each night"
	for name, c := range map[string]struct {
		from, added, says string
		covered           bool
	}{
		"it stands down":            {from: "1:0.8.0+1", covered: true, says: disabled},
		"a path was added later":    {from: "1:0.8.0+1", covered: true, added: `PATHS="/etc /home /srv"`, says: runs},
		"it locks":                  {from: "1:0.8.0+1", covered: true, added: `OPTIONS="--lock 7y"`, says: runs},
		"it does not stand down":    {from: "1:0.8.0+1"},
		"it has been enabled again": {from: "1:0.9.0+1", covered: true},
	} {
		m := newMachine(t, agent, timer)
		m.write("agent.pid", fmt.Sprint(oldAgent.Process.Pid))
		m.write("etc/default/lockvault-backup", string(shipped)+c.added+"\n")
		if c.covered {
			m.write("run/lockvault-agent/covered", "")
		}
		said := m.postinst("configure", c.from)
		require.Contains(t, said, c.says, name)
		require.Equal(t, c.says == "", said == "", name)
		require.Equal(t, c.says != disabled, m.has("enabled/"+timer), name)
		require.Equal(t, c.says != disabled, m.has("active/"+timer), name)
	}
}
