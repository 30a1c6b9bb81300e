//go:build unix

package fleet

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/agent"
	"github.com/lockvault/lockvault/internal/protocol/api"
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

// BenchmarkIdleFleet measures what a whole hospital's idle agents cost the nodes, in each of three minutes. One process
// cannot hold so many agents' lock files, so it makes only their calls: each with its own credential, on a new
// connection, and after the pause that its node has set.
func BenchmarkIdleFleet(b *testing.B) {
	const machines = 52_000
	c, dir := e2e.StartCluster(b, "--wan-rtt", "20ms"), b.TempDir()
	b.Setenv("XDG_CACHE_HOME", dir)
	b.Setenv("XDG_STATE_HOME", dir)
	e2e.WriteFile(b, filepath.Join(dir, "job.yaml"), []byte("sources: laptop-*\npaths: /home\nwindow: 22:00-06:00\n"))
	c.OK("job", "set", "laptops", "--file", filepath.Join(dir, "job.yaml"))
	var calls, failures atomic.Int64
	measure := func(name string, length time.Duration) {
		began, cpu, before := time.Now(), nodeCPU(c), calls.Load()
		time.Sleep(length)
		b.ReportMetric(float64(nodeCPU(c)-cpu)/float64(time.Since(began)), name+"-cores")
		b.ReportMetric(float64(calls.Load()-before)/time.Since(began).Seconds(), name+"-calls/s")
	}
	measure("no-agents", 20*time.Second)

	ctx, stop := context.WithCancel(b.Context())
	var running errgroup.Group
	defer func() { stop(); require.NoError(b, running.Wait()) }()
	secrets := c.Handle().Secrets
	for i := range machines {
		machine := &api.Machine{Source: fmt.Sprint("laptop-", i), Release: vault.Release, Jobs: []*api.JobState{{Job: "laptops"}}}
		own, err := secrets.Client(vault.Identity{Name: machine.Source, Roles: vault.RoleSource, Source: machine.Source})
		require.NoError(b, err)
		running.Go(func() error {
			for pause := time.Duration(0); pace.Sleep(ctx, pause); pause -= rand.N(pause / 4) {
				connected, err := client.New(own, client.Options{})
				if err != nil {
					return err
				}
				orders, err := connected.CheckIn(ctx, machine)
				connected.Close()
				calls.Add(1)
				if err != nil && ctx.Err() == nil {
					failures.Add(1)
					b.Log(time.Now().Format(time.TimeOnly), err)
				}
				pause = cmp.Or(time.Duration(orders.GetPause()), time.Minute)
			}
			return nil
		})
		time.Sleep(3 * time.Millisecond)
	}
	time.Sleep(time.Minute)
	for minute := range 3 {
		measure(fmt.Sprint("minute-", minute+1), time.Minute)
	}
	b.ReportMetric(float64(failures.Load()), "failed-calls")
	var heard []client.Machine
	c.JSON(&heard, "job", "status")
	b.ReportMetric(float64(len(heard)), "machines-heard")
}

func nodeCPU(c *e2e.Cluster) (all time.Duration) {
	for _, site := range c.Status().Sites {
		all += site.CPU.Duration()
	}
	return all
}
