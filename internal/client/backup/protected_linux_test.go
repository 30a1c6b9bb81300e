package backup

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/client/source"
)

func TestABackupNamesWhatIsImmutableOrAppendOnly(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"empty": "", "log": "1", "plain": "2", "sealed/f": "3"})
	const protect = `cd "$0"; chattr "$1"a log; chattr "$1"i empty sealed`
	t.Cleanup(func() { _ = exec.Command("sh", "-c", protect, dir, "-").Run() })
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", protect, dir, "+").CombinedOutput(); err != nil {
		t.Skipf("this needs root, and a volume with such flags: %s", output)
	}
	want := []string{"warning " + dir + "/empty", "warning " + dir + "/log", "warning " + dir + "/sealed"}
	require.Equal(t, want, g.paths(source.Filter{}, nil, dir))
	require.Equal(t, "1", g.files()["log"])
}
