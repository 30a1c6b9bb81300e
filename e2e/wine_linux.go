package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// Windows is a machine under Wine, with a user's config at C:\client.json.
type Windows struct {
	user *User
	exe  string
	// Drive is the folder that it has as C:.
	Drive string
}

// Go needs ProcessPrng, which Wine 8 lacks. The library that this makes only forwards it to RtlGenRandom.
const installWine = `wineboot --init
cd "$WINEPREFIX/drive_c"
cp "$LOCKVAULT_CONFIG" client.json
[ -e windows/system32/bcryptprimitives.dll ] && exit
printf 'LIBRARY bcryptprimitives.dll\nEXPORTS\nProcessPrng = advapi32.SystemFunction036\n' >forward.def
ld -m i386pep --shared -e 0 -o windows/system32/bcryptprimitives.dll forward.def`

// OnWindows starts a new Windows machine for the user, which ends with the test.
func (u User) OnWindows(t *testing.T) *Windows {
	t.Helper()
	if runtime.GOARCH != "amd64" {
		t.Skip("Wine runs the Windows client only on amd64")
	}
	needtest.Programs(t, "wine", "wineboot", "wineserver", "ld")
	exe, err := buildForWindows()
	require.NoError(t, err)
	prefix := filepath.Join(t.TempDir(), "wine")
	require.NoError(t, os.Mkdir(prefix, 0o700))
	u.T = t
	u.Env = []string{"WINEPREFIX=" + prefix, "WINEDEBUG=-all", "WINEDLLOVERRIDES=mscoree=;mshtml=;winemenubuilder.exe=", "DISPLAY=", "LC_ALL=C.UTF-8"}
	t.Cleanup(func() {
		stop := exec.Command("sh", "-c", "wineserver -k; wineserver -w")
		stop.Env = append(os.Environ(), u.Env...)
		_ = stop.Run() // it may have ended by itself
	})
	u.Shell(installWine)
	w := &Windows{user: &u, exe: exe, Drive: filepath.Join(prefix, "drive_c")}
	w.Restart() // in its very first run, Wine can start no service
	return w
}

// Run runs a command of the Windows client to its end.
func (w *Windows) Run(args ...string) Result {
	return w.RunProgram(w.exe, append([]string{"--config", `C:\client.json`}, args...)...)
}

// Command prepares any Windows program.
func (w *Windows) Command(program string, args ...string) *exec.Cmd {
	command := w.user.Command()
	command.Path = needtest.Program(w.user.T, "wine")
	command.Args = append([]string{"wine", program}, args...)
	return command
}

// RunProgram runs any Windows program to its end.
func (w *Windows) RunProgram(program string, args ...string) Result {
	command := w.Command(program, args...)
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		stderr.WriteString(err.Error())
	}
	return Result{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// OK runs a command that must succeed, and returns its standard output.
func (w *Windows) OK(args ...string) string {
	w.user.T.Helper()
	r := w.Run(args...)
	require.Zero(w.user.T, r.Code, "lockvault.exe %q: %s", args, r.Stderr)
	return r.Stdout
}

// JSON runs a command that must succeed, and decodes what it prints.
func (w *Windows) JSON(into any, args ...string) {
	w.user.T.Helper()
	require.NoError(w.user.T, json.Unmarshal([]byte(w.OK(append(args, "--json")...)), into))
}

// Restart ends every program without a warning, and starts the machine again.
func (w *Windows) Restart() {
	// Before the first restart the server ends by itself, three seconds after its last program, and -k then fails.
	w.user.Shell("wineserver -k || true; wineserver -w; wineserver -p; wineboot")
}
