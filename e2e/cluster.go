//go:build unix

package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/dev"
)

// seats bounds one package's clusters; go test runs as many packages at once as there are cores.
// A test sits down once, so it starts one cluster at a time.
var seats = semaphore.NewWeighted(busySeats * int64(min(max(runtime.GOMAXPROCS(0)/12, 1), 3)))

// busySeats is what a test takes that keeps its cluster under load. The others mostly wait, and take one.
const busySeats = 2

// Cluster is a development cluster, and a user of it who has every role.
type Cluster struct {
	*User
	Dir string
}

// TakeSeat waits for room to run a cluster, and holds it until the test ends.
func TakeSeat(t testing.TB) { takeSeats(t, 1) }

func takeSeats(t testing.TB, count int64) {
	require.NoError(t, seats.Acquire(t.Context(), count))
	t.Cleanup(func() { seats.Release(count) })
}

// StartBusyCluster is StartCluster for a test that keeps the processors busy.
func StartBusyCluster(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	return StartBusyClusterOf(t, Binary(t), flags...)
}

// StartBusyClusterOf is StartBusyCluster with nodes that another program makes and runs.
func StartBusyClusterOf(t testing.TB, program string, flags ...string) *Cluster {
	t.Helper()
	takeSeats(t, busySeats)
	return startSeated(t, program, flags...)
}

// StartCluster runs "dev up" with the flags. The test fails if any node crashes.
func StartCluster(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	TakeSeat(t)
	return startSeated(t, Binary(t), flags...)
}

// startSeated is StartCluster for a test that already has a seat.
func startSeated(t testing.TB, program string, flags ...string) *Cluster {
	t.Helper()
	dir, err := os.MkdirTemp(clusters, "cluster-")
	require.NoError(t, err)
	c := &Cluster{NewUser(t, filepath.Join(dir, "client.json")), dir}
	t.Cleanup(c.destroy)
	// With two catalog cells, a test with several cells has several catalogs.
	up := c.Command(append([]string{"dev", "up", "--dir", dir, "--catalog-cells", "2"}, flags...)...)
	up.Path = program
	output, err := up.CombinedOutput()
	require.NoError(t, err, "dev up: %s", output)
	return c
}

var crashReport = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

func (c *Cluster) destroy() {
	const shownLines, shownCrashBytes = 8, 6000
	handle, err := dev.Open(c.Dir)
	if err != nil {
		return
	}
	logs, _ := filepath.Glob(filepath.Join(handle.NodeDir("*"), "log")) // of retired nodes too
	for _, path := range logs {
		name := filepath.Base(filepath.Dir(path))
		log, _ := os.ReadFile(path)
		if at := crashReport.FindIndex(log); at != nil {
			c.T.Errorf("%s crashed:\n%s", name, log[at[0]:min(at[0]+shownCrashBytes, len(log))])
		} else if c.T.Failed() && len(logs) == dev.DefaultNodes {
			lines := slices.Collect(strings.Lines(string(log)))
			c.T.Logf("the end of %s's log:\n%s", name, strings.Join(lines[max(len(lines)-shownLines, 0):], ""))
		}
	}
	require.NoError(c.T, handle.Destroy(context.Background()))
}

// In returns the same cluster for use in a subtest.
func (c *Cluster) In(t testing.TB) *Cluster {
	return &Cluster{&User{t, c.Config, c.Cache, c.Env, c.patience}, c.Dir}
}

// Dev runs a dev command that must succeed, as in c.Dev("kill", "east").
func (c *Cluster) Dev(name string, args ...string) string {
	c.T.Helper()
	return c.OK(append([]string{"dev", name, "--dir", c.Dir}, args...)...)
}

// Handle returns the cluster's Go API.
func (c *Cluster) Handle() *dev.Cluster {
	c.T.Helper()
	handle, err := dev.Open(c.Dir)
	require.NoError(c.T, err)
	handle.Binary = Binary(c.T)
	return handle
}

// Nodes returns what "dev nodes" says.
func (c *Cluster) Nodes() (nodes []dev.Node) {
	c.T.Helper()
	c.JSON(&nodes, "dev", "nodes", "--dir", c.Dir)
	return nodes
}

// As returns a user with another credential and an empty cache.
func (c *Cluster) As(id vault.Identity) *User {
	c.T.Helper()
	config, err := c.Handle().Secrets.Client(id)
	require.NoError(c.T, err)
	path := filepath.Join(c.T.TempDir(), "client.json")
	require.NoError(c.T, config.Save(path))
	return NewUser(c.T, path)
}

// JSON runs a command with --json. It must succeed, and print one value.
func (u *User) JSON(into any, args ...string) {
	u.T.Helper()
	output := u.OK(append([]string{"--json"}, args...)...)
	require.NoError(u.T, json.Unmarshal([]byte(output), into), "lockvault %q printed %s", args, output)
}

// Saved is what "backup --json" prints.
type Saved struct {
	ID           string `json:"id"`
	LogicalBytes int64  `json:"logical_bytes"`
	NewBytes     int64  `json:"new_bytes"`
	ReadBytes    int64  `json:"read_bytes"`
}

// Backup backs up a folder, and must succeed.
func (u *User) Backup(folder, source string, flags ...string) (s Saved) {
	u.T.Helper()
	u.JSON(&s, append([]string{"backup", folder, "--source", source}, flags...)...)
	return s
}

// Restores checks that a backup, read with an empty cache, comes back the same as a folder.
func (u *User) Restores(id, folder string, flags ...string) {
	u.T.Helper()
	destination := filepath.Join(u.T.TempDir(), "restored")
	NewUser(u.T, u.Config).OK(append([]string{"restore", id, destination}, flags...)...)
	require.Equal(u.T, DescribeTree(u.T, folder), DescribeTree(u.T, destination))
}

// Listed is one entry of "list --json".
type Listed struct {
	ID           string     `json:"id"`
	Source       string     `json:"source"`
	State        string     `json:"state"`
	LogicalBytes int64      `json:"logical_bytes"`
	LockedUntil  *time.Time `json:"locked_until"`
}

// List returns what "list" says.
func (u *User) List(flags ...string) (backups []Listed) {
	u.T.Helper()
	u.JSON(&backups, append([]string{"list"}, flags...)...)
	return backups
}

// Status returns what "status" says.
func (u *User) Status(flags ...string) (status client.Status) {
	u.T.Helper()
	u.JSON(&status, append([]string{"status"}, flags...)...)
	return status
}

// WaitHealthy returns a status in which the cluster is whole, so that its figures leave out no node.
// The command asks once more after its wait, and by then a node may be late.
func (u *User) WaitHealthy() (status client.Status) {
	u.T.Helper()
	for deadline := time.Now().Add(Patience - 30*time.Second); !status.Healthy; {
		require.Positive(u.T, time.Until(deadline), "the cluster does not stay healthy: %q", status.Problems)
		status = u.Status("--wait-healthy", fmt.Sprintf("%.0fs", time.Until(deadline).Seconds()+1))
	}
	return status
}

// BothSites names the sites of a development cluster.
var BothSites = []string{"east", "west"}

// LeaderOf returns the name of the node that leads a site's only cell.
func (c *Cluster) LeaderOf(site string) (name string) {
	c.T.Helper()
	Eventually(c.T, "a leader at "+site, func() bool {
		for _, s := range c.Status().Sites {
			if s.Name == site && len(s.Leaders) == 1 {
				name = s.Leaders[0]
			}
		}
		return name != ""
	})
	return name
}

// SkewSites sets the clocks of whole sites wrong.
func (c *Cluster) SkewSites(offset string, sites ...string) {
	c.T.Helper()
	for _, site := range sites {
		c.Dev("skew", site, "--", offset)
	}
}

// NodesOf returns the nodes of a site, or the one with a name.
func (c *Cluster) NodesOf(targets ...string) []dev.Node {
	return slices.DeleteFunc(c.Nodes(), func(n dev.Node) bool { return !slices.Contains(targets, n.Site) && !slices.Contains(targets, n.Name) })
}

// WaitAtBothSites waits for a condition to hold at each site.
func (u *User) WaitAtBothSites(what string, holds func(client.SiteStatus) bool) {
	u.T.Helper()
	Eventually(u.T, what, func() bool {
		sites := u.Status().Sites
		return holds(sites[0]) && holds(sites[1])
	})
}
