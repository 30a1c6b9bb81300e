//go:build unix

package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/config"
	"github.com/lockvault/lockvault/internal/install"
	"github.com/lockvault/lockvault/internal/vault"
)

// freePorts returns the first of a run of free ports, below those of development clusters.
func freePorts(count int) int {
	for {
		first, free := 10000+rand.N(1900), true
		for port := first; port < first+count && free; port++ {
			listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
			free = err == nil && listener.Close() == nil
		}
		if free {
			return first
		}
	}
}

// runNodes runs a site's nodes as a service manager would, until kill is called or the tests end.
func runNodes(t *testing.T, dir string, nodes []install.Node, site string) (kill func()) {
	var stops []func()
	for _, n := range nodes {
		if !strings.HasPrefix(n.Name, site) {
			continue
		}
		keeper := exec.Command("sh", "-c", `"$@" & read -r _; kill -9 $! 2>/dev/null; wait`, "sh", binary(t), "node", "--config", filepath.Join(dir, n.Config))
		keeper.Env = append(os.Environ(), "GOMAXPROCS=2")
		var log strings.Builder
		keeper.Stderr = &log
		lifeline, err := keeper.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, keeper.Start())
		stops = append(stops, func() {
			_, _ = lifeline.Close(), keeper.Wait()
			assert.NotRegexp(t, crashReport, log.String())
			checkLog(t, log.String())
		})
	}
	kill = sync.OnceFunc(func() {
		for _, stop := range stops {
			stop()
		}
	})
	t.Cleanup(kill)
	return kill
}

// loopbackPlan describes the sites north and south, each of eight folders under disks.
func loopbackPlan(port int, disks string) string {
	plan := fmt.Sprintf("port: %d\nsites:\n", port)
	for _, site := range []string{"north", "south"} {
		plan += "  " + site + ":\n    - host: 127.0.0.1\n      disks:\n"
		for disk := range 8 {
			plan += fmt.Sprintf("        - %s/%s/%d\n", disks, site, disk)
		}
	}
	return plan
}

// TestInstallToDisaster follows docs/install.md, from a plan to the loss of a site.
func TestInstallToDisaster(t *testing.T) {
	t.Parallel()
	takeSeat(t)
	safe, disks, work := t.TempDir(), t.TempDir(), t.TempDir()
	plan := loopbackPlan(freePorts(16), disks)
	planPath, secretsPath, made := filepath.Join(safe, "cluster.yaml"), filepath.Join(safe, "secrets.json"), filepath.Join(work, "made")
	writeFile(t, planPath, []byte(plan))
	var nodes []install.Node
	admin := newUser(t, filepath.Join(made, "admin.json"))
	admin.json(&nodes, "init", planPath, "--out", made)
	require.NoError(t, os.Rename(filepath.Join(made, "secrets.json"), secretsPath))
	killNorth, killSouth := runNodes(t, made, nodes, "north"), runNodes(t, made, nodes, "south")
	admin.waitHealthy()

	laptop := enrolMachines(t, admin, work)
	folder := makeTree(t, 5, 6, 200_000)
	backup := laptop.backup(folder, "laptop-0")
	laptop.restores(backup.ID, folder)
	laptop.ok("backup", folder)
	require.Len(t, laptop.list("--source", "laptop-0"), 2, "the source defaults to the credential's own")
	admin.fails(2, "backup", folder)
	laptop.fails(8, "backup", folder, "--source", "laptop-1")
	laptop.fails(8, "erase", backup.ID, "--yes")
	laptop.fails(8, "credential", "invite", "accomplice", "--role", "admin")
	admin.fails(8, "restore", backup.ID, filepath.Join(work, "peek"))

	operator := newUser(t, filepath.Join(work, "operator.json"))
	admin.ok("credential", "issue", "olga", "--role", "restore", "--out", operator.config)
	operator.restores(backup.ID, folder)
	checkRenewal(t, secretsPath)

	admin.ok("credential", "revoke", "laptop-0")
	for _, site := range []string{"north", "south"} {
		require.Contains(t, laptop.fails(8, "list", "--site", site), "revoked")
	}

	// North is lost, and so is everything but south's disks and what the manual says to keep.
	killNorth()
	killSouth()
	require.NoError(t, os.RemoveAll(filepath.Join(disks, "north")))
	require.NoError(t, os.RemoveAll(made))
	rescuer := newUser(t, filepath.Join(work, "rescue.json"))
	rescuer.ok("init", planPath, "--secrets", secretsPath, "--out", made)
	rescuer.ok("credential", "issue", "rescue", "--role", "restore", "--secrets", secretsPath, "--out", rescuer.config)
	runNodes(t, made, nodes, "south")
	eventually(t, "south to serve", func() bool { return rescuer.run("list").code == 0 })
	rescuer.restores(backup.ID, folder)
	require.Contains(t, laptop.fails(8, "list"), "revoked")
}

// enrolMachines enrols a few machines at once, as a script would, and returns the first.
func enrolMachines(t *testing.T, admin *user, work string) *user {
	names := filepath.Join(work, "machines.txt")
	writeFile(t, names, []byte("\ufefflaptop-0\r\nlaptop-1\r\n\r\nlaptop-2\r\n"))
	tokens := map[string][]byte{}
	var enrolling sync.WaitGroup
	for line := range strings.Lines(admin.ok("credential", "invite", "--names", names)) {
		name, token, _ := strings.Cut(line, "\t")
		tokens[name] = []byte(token)
		enrolling.Go(func() {
			r := newUser(t, filepath.Join(work, name+".json")).pipe([]byte(token), "enrol")
			assert.Zero(t, r.code, r.stderr)
		})
	}
	enrolling.Wait()
	var credentials []client.Credential
	admin.json(&credentials, "credential", "list")
	require.Len(t, credentials, 3)
	for i, c := range credentials {
		require.Equal(t, []string{fmt.Sprint("laptop-", i), "enrolled"}, []string{c.Source, c.State})
	}

	laptop, second := newUser(t, filepath.Join(work, "laptop-0.json")), newUser(t, filepath.Join(work, "second.json"))
	require.Zero(t, laptop.pipe(tokens["laptop-0"], "enrol").code, "a script may run twice")
	require.Equal(t, 2, laptop.pipe(tokens["laptop-1"], "enrol").code, "another token must not replace the config")
	r := second.pipe(tokens["laptop-0"], "enrol")
	require.Equal(t, 8, r.code)
	require.Contains(t, r.stderr, "already been used")
	require.NoFileExists(t, second.config)
	return laptop
}

func checkRenewal(t *testing.T, secretsPath string) {
	secrets, err := config.LoadCluster(secretsPath)
	require.NoError(t, err)
	aging := vault.Identity{Name: "aging", Serial: "aging", Roles: vault.RoleAuditor, Expires: time.Now().Add(24 * time.Hour).Unix()}
	u := newUser(t, filepath.Join(t.TempDir(), "aging.json"))
	use := func(code int, args ...string) *vault.Identity {
		made, err := secrets.Client(aging)
		require.NoError(t, err)
		require.NoError(t, made.Save(u.config))
		require.NoError(t, os.Chmod(u.config, 0o640))
		require.Equal(t, code, u.run(args...).code)
		info, err := os.Stat(u.config)
		require.NoError(t, err)
		require.EqualValues(t, 0o640, info.Mode(), "its group must still be able to use it")
		made, err = config.LoadClient(u.config)
		require.NoError(t, err)
		id, err := made.Identity()
		require.NoError(t, err)
		return id
	}
	renewed := use(0, "list")
	require.Greater(t, renewed.Expires, time.Now().AddDate(1, 0, 0).Unix())
	require.Equal(t, []any{aging.Serial, aging.Roles}, []any{renewed.Serial, renewed.Roles})
	u.ok("list")

	aging.Expires = time.Now().Add(-24 * time.Hour).Unix()
	require.Equal(t, aging, *use(8, "list"))
}

func TestDebianPackage(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		t.Skip("dpkg-deb is not installed")
	}
	run := func(name string, args ...string) string {
		command := exec.CommandContext(t.Context(), name, args...)
		var stderr strings.Builder
		command.Env, command.Stderr = append(os.Environ(), "VERSION=0.0test", "GOFLAGS=-buildvcs=false"), &stderr
		output, err := command.Output()
		require.NoError(t, err, stderr.String())
		return strings.TrimSpace(string(output))
	}
	root := t.TempDir()
	run("dpkg-deb", "--extract", run("../packaging/build-deb", t.TempDir()), root)
	require.Contains(t, run(filepath.Join(root, "usr/bin/lockvault"), "init", "../packaging/cluster.yaml"), "The plan can work")
	unit, err := os.ReadFile(filepath.Join(root, "lib/systemd/system/lockvault-node@.service"))
	require.NoError(t, err)
	require.Contains(t, string(unit), "\nUser=lockvault\n")
	require.FileExists(t, filepath.Join(root, "lib/systemd/system/lockvault-backup.timer"))
}
