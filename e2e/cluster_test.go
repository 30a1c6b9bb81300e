//go:build unix

package e2e

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/dev"
	"github.com/lockvault/lockvault/internal/vault"
)

// seats bounds the clusters that run at once. A test takes one seat, so it starts one cluster at a time.
var seats = make(chan struct{}, min(max(runtime.GOMAXPROCS(0)/4, 2), 6))

// cluster is a development cluster, and a user of it who has every role.
type cluster struct {
	*user
	dir string
}

// takeSeat waits for room to run a cluster, and holds it until the test ends.
func takeSeat(t testing.TB) {
	seats <- struct{}{}
	t.Cleanup(func() { <-seats })
}

// startCluster runs "dev up" with the flags. The test fails if any node crashes.
func startCluster(t testing.TB, flags ...string) *cluster {
	t.Helper()
	takeSeat(t)
	return startSeated(t, flags...)
}

// startSeated is startCluster for a test that already has a seat.
func startSeated(t testing.TB, flags ...string) *cluster {
	t.Helper()
	dir, err := os.MkdirTemp(scratch, "cluster-")
	require.NoError(t, err)
	c := &cluster{newUser(t, filepath.Join(dir, "client.json")), dir}
	t.Cleanup(c.destroy)
	c.dev("up", flags...)
	return c
}

var crashReport = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

func (c *cluster) destroy() {
	const shownLines, shownCrashBytes = 8, 6000
	handle, err := dev.Open(c.dir)
	if err != nil {
		return
	}
	nodes, _ := handle.Nodes(dev.All)
	for _, n := range nodes {
		log, _ := os.ReadFile(n.Log)
		if at := crashReport.FindIndex(log); at != nil {
			c.t.Errorf("%s crashed:\n%s", n.Name, log[at[0]:min(at[0]+shownCrashBytes, len(log))])
		} else if c.t.Failed() && len(nodes) == dev.DefaultNodes {
			lines := slices.Collect(strings.Lines(string(log)))
			c.t.Logf("the end of %s's log:\n%s", n.Name, strings.Join(lines[max(len(lines)-shownLines, 0):], ""))
		}
	}
	require.NoError(c.t, handle.Destroy(context.Background()))
}

// in returns the same cluster for use in a subtest.
func (c *cluster) in(t testing.TB) *cluster { return &cluster{&user{t, c.config, c.cache}, c.dir} }

// dev runs a dev command that must succeed, as in c.dev("kill", "east").
func (c *cluster) dev(name string, args ...string) string {
	c.t.Helper()
	return c.ok(append([]string{"dev", name, "--dir", c.dir}, args...)...)
}

// handle returns the cluster's Go API.
func (c *cluster) handle() *dev.Cluster {
	c.t.Helper()
	handle, err := dev.Open(c.dir)
	require.NoError(c.t, err)
	handle.Binary = binary(c.t)
	return handle
}

// nodes returns what "dev nodes" says.
func (c *cluster) nodes() (nodes []dev.Node) {
	c.t.Helper()
	c.json(&nodes, "dev", "nodes", "--dir", c.dir)
	return nodes
}

// as returns a user with another credential and an empty cache.
func (c *cluster) as(id vault.Identity) *user {
	c.t.Helper()
	config, err := c.handle().Secrets.Client(id)
	require.NoError(c.t, err)
	path := filepath.Join(c.t.TempDir(), "client.json")
	require.NoError(c.t, config.Save(path))
	return newUser(c.t, path)
}

// json runs a command with --json. It must succeed, and print one value.
func (u *user) json(into any, args ...string) {
	u.t.Helper()
	output := u.ok(append([]string{"--json"}, args...)...)
	require.NoError(u.t, json.Unmarshal([]byte(output), into), "lockvault %q printed %s", args, output)
}

// saved is what "backup --json" prints.
type saved struct {
	ID           string `json:"id"`
	LogicalBytes int64  `json:"logical_bytes"`
	NewBytes     int64  `json:"new_bytes"`
}

// backup backs up a folder, and must succeed.
func (u *user) backup(folder, source string, flags ...string) (s saved) {
	u.t.Helper()
	u.json(&s, append([]string{"backup", folder, "--source", source}, flags...)...)
	return s
}

// restores checks that a backup, read with an empty cache, comes back the same as a folder.
func (u *user) restores(id, folder string, flags ...string) {
	u.t.Helper()
	destination := filepath.Join(u.t.TempDir(), "restored")
	newUser(u.t, u.config).ok(append([]string{"restore", id, destination}, flags...)...)
	require.Equal(u.t, describeTree(u.t, folder), describeTree(u.t, destination))
}

// listed is one entry of "list --json".
type listed struct {
	ID           string     `json:"id"`
	Source       string     `json:"source"`
	State        string     `json:"state"`
	LogicalBytes int64      `json:"logical_bytes"`
	LockedUntil  *time.Time `json:"locked_until"`
}

func (u *user) list(flags ...string) (backups []listed) {
	u.t.Helper()
	u.json(&backups, append([]string{"list"}, flags...)...)
	return backups
}

func (u *user) status(flags ...string) (status client.Status) {
	u.t.Helper()
	u.json(&status, append([]string{"status"}, flags...)...)
	return status
}

// waitHealthy returns the status once the cluster is whole again.
func (u *user) waitHealthy() client.Status {
	u.t.Helper()
	return u.status("--wait-healthy", (patience - 30*time.Second).String())
}
