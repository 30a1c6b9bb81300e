package laptop

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

func TestTheClientLinksNoServerCode(t *testing.T) {
	server := regexp.MustCompile(`(?m)^.*(lockvault/internal/(node|stores|log|tools|operator/(s3|dashboard|install))\b|pebble|/raft|prometheus).*$`)
	for _, system := range []string{"linux", "windows", "darwin"} {
		linked := func(tags string) []string {
			packages := e2e.NewUser(t, "").Shell("GOOS=" + system + " go list -buildvcs=false -deps -tags '" + tags + "' ../../cmd/lockvault")
			return server.FindAllString(packages, -1)
		}
		require.Empty(t, linked("client"), system)
		require.NotEmpty(t, linked(""), system)
	}
}

func TestTheClientPackageBacksUpAndSaysWhatItLacks(t *testing.T) {
	needtest.Program(t, "dpkg-deb")
	dir, full := t.TempDir(), e2e.NewUser(t, "")
	full.WithNoLimit().Shell(`VERSION=0.0test AS_GO_TEST_BUILDS=1 GOFLAGS=-buildvcs=false ../../packaging/build-client ` + dir + `
		cd ` + dir + `; dpkg-deb --extract lockvault-client_0.0test_*.deb root; test $(du -sb root | cut -f1) -lt 30000000`)
	require.FileExists(t, dir+"/lockvault.exe")
	files, err := filepath.Glob(dir + "/root/[lu]*/[bs][iy]*/*")
	require.NoError(t, err)
	program := dir + "/root/usr/bin/lockvault"
	require.Equal(t, []string{dir + "/root/lib/systemd/system", program}, files)
	require.Equal(t, "lockvault-agent.service lockvault-backup.service lockvault-backup.timer", strings.Join(strings.Fields(full.Shell("ls "+files[0])), " "))

	// Each command of the full program either works or names the package that has it.
	var lacking []string
	for _, line := range regexp.MustCompile(`(?m)^  ([a-z][a-z0-9-]+)  `).FindAllStringSubmatch(full.OK("--help"), -1) {
		command := exec.CommandContext(t.Context(), program, line[1], "--help")
		if said, err := command.CombinedOutput(); err != nil {
			require.Contains(t, string(said), "is in the package lockvault,")
			require.Equal(t, 2, command.ProcessState.ExitCode())
			lacking = append(lacking, line[1])
		}
	}
	require.ElementsMatch(t, strings.Fields("bench cell credential dashboard demo dev init node secret site tiebreaker"), lacking)

	c, folder := e2e.StartCluster(t), e2e.MakeTree(t, 1, 5, 100_000)
	c.Shell(program + " backup " + folder + " --source laptop; " + program + " restore latest --source laptop " + dir + "/restored")
	require.Equal(t, e2e.DescribeTree(t, folder), e2e.DescribeTree(t, dir+"/restored"))
}
