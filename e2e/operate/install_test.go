//go:build unix

package operate

import (
	"fmt"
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
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/install"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// TestInstallToDisaster follows docs/install.md, from a plan to the loss of a site.
func TestInstallToDisaster(t *testing.T) {
	t.Parallel()
	e2e.TakeSeat(t)
	safe, disks, work := t.TempDir(), t.TempDir(), t.TempDir()
	plan := e2e.LoopbackPlan(e2e.FreePorts(t, 16), disks)
	planPath, secretsPath, made := filepath.Join(safe, "cluster.yaml"), filepath.Join(safe, "secrets.json"), filepath.Join(work, "made")
	e2e.WriteFile(t, planPath, []byte(plan))
	var nodes []install.Node
	admin := e2e.NewUser(t, filepath.Join(made, "admin.json"))
	admin.JSON(&nodes, "init", planPath, "--out", made)
	require.DirExists(t, filepath.Join(admin.Cache, "lockvault", "tiebreaker"), "it is not among the files that get copied")
	require.NoError(t, os.Rename(filepath.Join(made, "secrets.json"), secretsPath))
	killNorth, killSouth := e2e.RunNodes(t, made, nodes, "north"), e2e.RunNodes(t, made, nodes, "south")
	admin.WaitHealthy()

	laptop := enrolMachines(t, admin, work)
	folder := e2e.MakeTree(t, 5, 6, 200_000)
	backup := laptop.Backup(folder, "laptop-0")
	laptop.Restores(backup.ID, folder)
	laptop.OK("backup", folder)
	require.Len(t, laptop.List("--source", "laptop-0"), 2, "the source defaults to the credential's own")
	admin.Fails(2, "backup", folder)
	laptop.Fails(8, "backup", folder, "--source", "laptop-1")
	laptop.Fails(8, "erase", backup.ID, "--yes")
	laptop.Fails(8, "credential", "invite", "accomplice", "--role", "admin")
	admin.Fails(8, "restore", backup.ID, filepath.Join(work, "peek"))

	operator := e2e.NewUser(t, filepath.Join(work, "operator.json"))
	admin.OK("credential", "issue", "olga", "--role", "restore", "--out", operator.Config)
	operator.Restores(backup.ID, folder)
	checkRenewal(t, secretsPath)

	admin.OK("credential", "revoke", "laptop-0")
	for _, site := range []string{"north", "south"} {
		require.Contains(t, laptop.Fails(8, "list", "--site", site), "revoked")
	}

	// North is lost, and so is everything but south's disks and what the manual says to keep.
	killNorth()
	killSouth()
	require.NoError(t, os.RemoveAll(filepath.Join(disks, "north")))
	require.NoError(t, os.RemoveAll(made))
	rescuer := e2e.NewUser(t, filepath.Join(work, "rescue.json"))
	rescuer.OK("init", planPath, "--secrets", secretsPath, "--out", made)
	rescuer.OK("credential", "issue", "rescue", "--role", "restore", "--secrets", secretsPath, "--out", rescuer.Config)
	e2e.RunNodes(t, made, nodes, "south")
	e2e.Eventually(t, "south to serve", func() bool { return rescuer.Run("list").Code == 0 })
	rescuer.Restores(backup.ID, folder)
	require.Contains(t, laptop.Fails(8, "list"), "revoked")
}

// enrolMachines enrols a few machines at once, as a script would, and returns the first.
func enrolMachines(t *testing.T, admin *e2e.User, work string) *e2e.User {
	names := filepath.Join(work, "machines.txt")
	e2e.WriteFile(t, names, []byte("\ufefflaptop-0\r\nlaptop-1\r\n\r\nlaptop-2\r\n"))
	tokens := map[string][]byte{}
	var enrolling sync.WaitGroup
	for line := range strings.Lines(admin.OK("credential", "invite", "--names", names)) {
		name, token, _ := strings.Cut(line, "\t")
		tokens[name] = []byte(token)
		enrolling.Go(func() {
			r := e2e.NewUser(t, filepath.Join(work, name+".json")).Pipe([]byte(token), "enrol")
			assert.Zero(t, r.Code, r.Stderr)
		})
	}
	enrolling.Wait()
	var credentials []client.Credential
	admin.JSON(&credentials, "credential", "list")
	require.Len(t, credentials, 4)
	require.Equal(t, []string{"admin", "enrolled"}, []string{credentials[0].Name, credentials[0].State})
	for i, c := range credentials[1:] {
		require.Equal(t, []string{fmt.Sprint("laptop-", i), "enrolled"}, []string{c.Source, c.State})
	}

	laptop, second := e2e.NewUser(t, filepath.Join(work, "laptop-0.json")), e2e.NewUser(t, filepath.Join(work, "second.json"))
	require.Zero(t, laptop.Pipe(tokens["laptop-0"], "enrol").Code, "a script may run twice")
	require.Equal(t, 2, laptop.Pipe(tokens["laptop-1"], "enrol").Code, "another token must not replace the config")
	r := second.Pipe(tokens["laptop-0"], "enrol")
	require.Equal(t, 8, r.Code)
	require.Contains(t, r.Stderr, "already been used")
	require.NoFileExists(t, second.Config)
	return laptop
}

func checkRenewal(t *testing.T, secretsPath string) {
	secrets, err := config.LoadCluster(secretsPath)
	require.NoError(t, err)
	aging := vault.Identity{Name: "aging", Serial: "aging", Roles: vault.RoleAuditor, Expires: time.Now().Add(24 * time.Hour).Unix()}
	u := e2e.NewUser(t, filepath.Join(t.TempDir(), "aging.json"))
	use := func(code int, args ...string) *vault.Identity {
		made, err := secrets.Client(aging)
		require.NoError(t, err)
		require.NoError(t, made.Save(u.Config))
		require.NoError(t, os.Chmod(u.Config, 0o640))
		require.Equal(t, code, u.Run(args...).Code)
		info, err := os.Stat(u.Config)
		require.NoError(t, err)
		require.EqualValues(t, 0o640, info.Mode(), "its group must still be able to use it")
		made, err = config.LoadClient(u.Config)
		require.NoError(t, err)
		id, err := made.Identity()
		require.NoError(t, err)
		return id
	}
	renewed := use(0, "list")
	require.Greater(t, renewed.Expires, time.Now().AddDate(1, 0, 0).Unix())
	require.Equal(t, []any{aging.Serial, aging.Roles}, []any{renewed.Serial, renewed.Roles})
	u.OK("list")

	aging.Expires = time.Now().Add(-24 * time.Hour).Unix()
	unchanged := use(8, "list")
	aging.Key, aging.Proofs = unchanged.Key, unchanged.Proofs // both are drawn when it is made
	require.Equal(t, aging, *unchanged)
}

func TestDebianPackage(t *testing.T) {
	t.Parallel()
	needtest.Program(t, "dpkg-deb")
	run := func(name string, args ...string) string {
		command := exec.CommandContext(t.Context(), name, args...)
		var stderr strings.Builder
		command.Env, command.Stderr = append(os.Environ(), "VERSION=0.0test", "AS_GO_TEST_BUILDS=1", "GOFLAGS=-buildvcs=false"), &stderr
		output, err := command.Output()
		require.NoError(t, err, stderr.String())
		return strings.TrimSpace(string(output))
	}
	root := t.TempDir()
	run("dpkg-deb", "--extract", run("../../packaging/build-deb", t.TempDir()), root)
	require.Contains(t, run(filepath.Join(root, "usr/bin/lockvault"), "init", "../../packaging/cluster.yaml"), "The plan can work")
	require.Contains(t, run(filepath.Join(root, "usr/bin/lockvault"), "--version"), "0.0test")
	unit, err := os.ReadFile(filepath.Join(root, "lib/systemd/system/lockvault-node@.service"))
	require.NoError(t, err)
	require.Contains(t, string(unit), "\nUser=lockvault\n")
	unit, err = os.ReadFile(filepath.Join(root, "lib/systemd/system/lockvault-backup.service"))
	require.NoError(t, err)
	require.Regexp(t, `\nExecStart=.* --exclude /etc/lockvault `, string(unit))
	for _, line := range []string{"StartLimitIntervalSec=0", "TimeoutStartSec=6h", "NotifyAccess=all", "Environment=LOCKVAULT_NOTIFY=1"} {
		require.Contains(t, string(unit), "\n"+line+"\n", "neither failures nor a hang may cost the next night's backup")
	}
	require.Regexp(t, `\nRestartPreventExitStatus=.* 9\n`, string(unit), "a parked backup is not made again and again")
	require.FileExists(t, filepath.Join(root, "lib/systemd/system/lockvault-backup.timer"))
	require.FileExists(t, filepath.Join(root, "lib/systemd/system/lockvault-s3.service"))
	require.Contains(t, run(filepath.Join(root, "usr/bin/lockvault-s3"), "--help"), "--tls-cert")

	enabled := filepath.Join(root, "etc/systemd/system/timers.target.wants/lockvault-backup.timer")
	require.NoError(t, os.MkdirAll(filepath.Dir(enabled), 0o755))
	require.NoError(t, os.WriteFile(enabled, nil, 0o644))
	run("env", "DPKG_ROOT="+root, "../../packaging/debian/postrm", "remove")
	require.FileExists(t, enabled)
	run("env", "DPKG_ROOT="+root, "../../packaging/debian/postrm", "purge")
	require.FileExists(t, enabled, "the program is that of the other package")
	require.NoError(t, os.Remove(filepath.Join(root, "usr/bin/lockvault")))
	run("env", "DPKG_ROOT="+root, "../../packaging/debian/postrm", "purge")
	require.NoFileExists(t, enabled)
}
