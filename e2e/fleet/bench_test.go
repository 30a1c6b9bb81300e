//go:build unix

package fleet

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/agent"
)

var agents = flag.Int("agents", 5000, "how many agents BenchmarkAgents runs")

// BenchmarkAgents runs a fleet's agents in one process. It measures the nodes' cores while they idle, and then moves
// their jobs' window to the next four minutes. One machine in a hundred has each of three faults.
func BenchmarkAgents(b *testing.B) {
	c := e2e.StartCluster(b, "--wan-rtt", "20ms")
	dir, tree := b.TempDir(), e2e.MakeTree(b, 1, 12, 10_000)
	b.Setenv("XDG_CACHE_HOME", dir)
	b.Setenv("XDG_STATE_HOME", dir)
	config, err := client.LoadConfig(c.Config)
	require.NoError(b, err)
	admin, err := client.New(config, client.Options{})
	require.NoError(b, err)
	defer admin.Close()
	setJobs := func(hours string) {
		for _, job := range []*client.Job{
			{Name: "files", Sources: []string{"good-*", "quota-full-*"}, Paths: []string{tree}},
			{Name: "typo", Sources: []string{"missing-path-*"}, Paths: []string{filepath.Join(tree, "absent")}},
			{Name: "dump", Sources: []string{"command-failed-*"}, Command: "false", File: "dump"},
		} {
			job.Window = hours
			require.NoError(b, admin.SetJob(b.Context(), job))
		}
	}
	setJobs(window(6*time.Hour, 7*time.Hour))
	c.OK("quota", "set", "quota-full-*", "1KiB")

	ctx, stop := context.WithCancel(b.Context())
	var running errgroup.Group
	defer func() { stop(); require.NoError(b, running.Wait()) }()
	planted := map[string]string{}
	for i := range *agents {
		cause := map[int]string{0: "quota-full", 1: "missing-path", 2: "command-failed"}[i%100]
		source := fmt.Sprint(cmp.Or(cause, "good"), "-", i)
		planted[source] = cause
		own, err := c.Handle().Secrets.Client(vault.Identity{Name: source, Roles: vault.RoleSource, Source: source})
		require.NoError(b, err)
		running.Go(func() error {
			return agent.Run(ctx, agent.Config{
				Source: source, StateDir: dir, CommandDir: "/bin", Logger: slog.New(slog.DiscardHandler),
				Connect: func() (*client.Client, error) { return client.New(own, client.Options{}) },
			})
		})
		time.Sleep(3 * time.Millisecond)
	}

	const idle = 30 * time.Second
	time.Sleep(idle)
	before := nodeCPU(c)
	time.Sleep(idle)
	b.ReportMetric(float64(nodeCPU(c)-before)/float64(idle), "idle-cores")

	closes := time.Now().Add(5 * time.Minute).Truncate(time.Minute)
	setJobs(window(time.Minute, 5*time.Minute))
	time.Sleep(time.Until(closes))
	machines, err := admin.Machines(ctx)
	require.NoError(b, err)
	require.Len(b, machines, *agents)
	spare := time.Hour
	for _, m := range machines {
		require.NotZero(b, m.Jobs[0].Ended, m.Source)
		require.Equal(b, planted[m.Source], m.Jobs[0].Cause, m.Jobs[0].Error)
		spare = min(spare, closes.Sub(m.Jobs[0].Ended))
	}
	for _, saved := range c.List("--brief") {
		require.Contains(b, planted, saved.Source, "it was saved twice")
		delete(planted, saved.Source)
	}
	for source, cause := range planted {
		require.NotEmpty(b, cause, "%s has no backup", source)
	}
	b.ReportMetric(spare.Seconds(), "spare-s")
}

func nodeCPU(c *e2e.Cluster) (all time.Duration) {
	for _, site := range c.Status().Sites {
		all += site.CPU.Duration()
	}
	return all
}
