//go:build unix

package upgrade

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/bench/fleet"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

const (
	nextRelease = "99.0.0"
	// nodesPerHost is two of each cell, the most that a host may have.
	nodesPerHost  = 4
	backupsAtOnce = 8
	// mostRestored bounds the check of a run in which a fast machine has saved very many backups.
	mostRestored = 2_000
)

// buildNextRelease links this source as a release that knows one format level more.
func buildNextRelease(t *testing.T) string {
	const variables = "github.com/lockvault/lockvault/internal/base/vault."
	path := filepath.Join(t.TempDir(), "lockvault")
	flags := fmt.Sprintf("-ldflags=-w -X %sRelease=%s -X %[1]slinkedLevel=%[3]d", variables, nextRelease, vault.KnownLevel+1)
	output, err := exec.Command("go", "build", "-buildvcs=false", flags, "-o", path, "../../cmd/lockvault").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// hosts deals each site's nodes over hosts, cell by cell.
func hosts(c *e2e.Cluster) (all [][]string) {
	for _, site := range []string{"east", "west"} {
		nodes := c.NodesOf(site)
		own := make([][]string, len(nodes)/nodesPerHost)
		dealt := map[int]int{}
		for _, n := range nodes {
			host := dealt[n.Cell] % len(own)
			own[host] = append(own[host], n.Name)
			dealt[n.Cell]++
		}
		all = append(all, own...)
	}
	return all
}

// nights backs up a small fleet, night after night, until ending is set. Any backup that fails ends it.
func nights(ctx context.Context, s *stage.Stage, ending *atomic.Bool) (saved []stage.Saved, err error) {
	for ; !ending.Load() && err == nil; s.Fleet.Advance() {
		turns := s.Fleet.Schedule()
		night := make([]stage.Saved, len(turns))
		err = stage.Each(ctx, turns, backupsAtOnce, func(ctx context.Context, i int, turn fleet.Turn) error {
			result, err := s.BackUp(ctx, turn)
			if err == nil {
				night[i] = stage.Saved{ID: result.ID, Machine: turn.Machine, Digest: turn.Machine.Digest()}
			}
			return err
		})
		saved = append(saved, night...)
	}
	return saved, err
}

// healthyStatus returns a status that is itself healthy. After a restart, health may come and go as the index is refilled.
func healthyStatus(c *e2e.Cluster) (status client.Status) {
	e2e.Eventually(c.T, "a healthy cluster", func() bool {
		status = c.Status()
		return status.Healthy
	})
	return status
}

func TestAClusterIsUpgradedHostByHostUnderLoad(t *testing.T) {
	old, next := e2e.Binary(t), buildNextRelease(t)
	c, ctx := e2e.StartBusyCluster(t, "--nodes", "32", "--chunk-size", "4KiB"), t.Context()
	cluster, err := stage.Local(c.Handle())
	require.NoError(t, err)
	s, err := stage.New(ctx, cluster, fleet.New(1, 0.004, fleet.Laptops, fleet.Servers, fleet.Databases))
	require.NoError(t, err)
	defer s.Close()
	var (
		load   errgroup.Group
		ending atomic.Bool
		saved  []stage.Saved
	)
	load.Go(func() (err error) {
		saved, err = nights(ctx, s, &ending)
		return err
	})

	install := func(program string, host []string) client.Status {
		handle := c.Handle()
		handle.Binary = program
		require.NoError(t, handle.KillTogether(ctx, host))
		for _, name := range host {
			require.NoError(t, handle.Start(ctx, name))
		}
		return healthyStatus(c)
	}
	all := hosts(c)
	for _, program := range []string{next, old, next} {
		for _, host := range all[:len(all)-1] {
			require.Contains(t, install(program, host).Upgrade, "The next host may stop.")
		}
		require.Contains(t, c.Fails(1, "upgrade", "finish"), "upgrade ")
		status := install(program, all[len(all)-1])
		require.EqualValues(t, vault.KnownLevel, status.FormatLevel)
		require.Equal(t, program == next, strings.Contains(status.Upgrade, "lockvault upgrade finish"), status.Upgrade)
	}
	require.Contains(t, c.OK("status"), nextRelease+" on 32 nodes")
	c.OK("upgrade", "finish")
	status := healthyStatus(c)
	require.EqualValues(t, vault.KnownLevel+1, status.FormatLevel)
	require.Len(t, status.Nodes, 32)
	for _, node := range status.Nodes {
		require.Equal(t, nextRelease, node.Release)
	}
	require.Contains(t, c.OK("audit", "list"), "format level")

	ending.Store(true)
	require.NoError(t, load.Wait())
	c.OK("gc", "--wait")
	for _, site := range s.Sites {
		require.NoError(t, stage.Each(ctx, slices.Collect(slices.Chunk(saved, len(saved)/mostRestored+1)), backupsAtOnce,
			func(ctx context.Context, _ int, some []stage.Saved) error {
				_, err := stage.Verify(ctx, site, &some[0], client.ReadOptions{})
				return err
			}))
	}
	t.Logf("%d backups were saved, and none failed", len(saved))
}
