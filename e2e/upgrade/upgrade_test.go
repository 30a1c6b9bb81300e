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
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/tools/bench/fleet"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
)

const (
	oldRelease, oldLevel = "0.5.99", vault.WideLevel - 1
	backupsAtOnce        = 8
	// mostRestored bounds the check of a run in which a fast machine has saved very many backups.
	mostRestored = 2_000
)

// buildOldRelease links this source as a release that does not know the level of wide packs.
func buildOldRelease(t testing.TB) string {
	const variables = "github.com/lockvault/lockvault/internal/base/vault."
	path := filepath.Join(t.TempDir(), "lockvault")
	flags := fmt.Sprintf("-ldflags=-w -X %sRelease=%s -X %[1]slinkedLevel=%[3]d", variables, oldRelease, oldLevel)
	output, err := exec.Command("go", "build", "-buildvcs=false", flags, "-o", path, "../../cmd/lockvault").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// hosts deals each site's nodes over hosts, cell by cell. A host gets two of each cell, the most that it may have.
func hosts(c *e2e.Cluster, cellNodes int) (all [][]string) {
	for _, site := range []string{"east", "west"} {
		nodes := c.NodesOf(site)
		own := make([][]string, cellNodes/vault.CellFailures)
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

// traffic is the load under which a cluster is upgraded.
type traffic struct {
	scale  float64
	atOnce int

	slowest time.Duration
}

func light() *traffic { return &traffic{scale: 0.004, atOnce: backupsAtOnce} }

// nights backs up a fleet, night after night, until ending is set. Any backup that fails ends it.
func (l *traffic) nights(ctx context.Context, s *stage.Stage, ending *atomic.Bool) (saved []stage.Saved, err error) {
	for ; !ending.Load() && err == nil; s.Fleet.Advance() {
		turns := s.Fleet.Schedule()
		night, took := make([]stage.Saved, len(turns)), make([]time.Duration, len(turns))
		err = stage.Each(ctx, turns, l.atOnce, func(ctx context.Context, i int, turn fleet.Turn) error {
			began := time.Now()
			result, err := s.BackUp(ctx, turn)
			took[i] = time.Since(began)
			if err == nil {
				night[i] = stage.Saved{ID: result.ID, Machine: turn.Machine, Digest: turn.Machine.Digest()}
			}
			return err
		})
		saved, l.slowest = append(saved, night...), max(l.slowest, slices.Max(took))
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

func TestAClusterIsUpgradedHostByHostUnderLoad(t *testing.T) { upgradeHostByHost(t, 32, 8, light()) }

func TestWidePacksAreWrittenOnlyOnceTheUpgradeIsFinished(t *testing.T) {
	upgradeHostByHost(t, 24, 12, light())
}

// BenchmarkUpgrade reports the longest that a backup takes while hosts are killed and upgraded. Run it with -benchtime 1x.
func BenchmarkUpgrade(b *testing.B) {
	night := &traffic{scale: 0.1, atOnce: 256}
	upgradeHostByHost(b, 32, 8, night)
	b.ReportMetric(night.slowest.Seconds(), "slowest-s")
}

func upgradeHostByHost(t testing.TB, nodes, cellNodes int, under *traffic) {
	old, next := buildOldRelease(t), e2e.Binary(t)
	c, ctx := e2e.StartBusyClusterOf(t, old, "--nodes", fmt.Sprint(nodes), "--chunk-size", "4KiB"), t.Context()
	cluster, err := stage.Local(c.Handle())
	require.NoError(t, err)
	s, err := stage.New(ctx, cluster, fleet.New(1, under.scale, fleet.Laptops, fleet.Servers, fleet.Databases))
	require.NoError(t, err)
	defer s.Close()
	var (
		load   errgroup.Group
		ending atomic.Bool
		saved  []stage.Saved
	)
	load.Go(func() (err error) {
		saved, err = under.nights(ctx, s, &ending)
		return err
	})

	// saveLarge makes a backup whose pack is large enough to be wide, in cells that are.
	wideCells, large := cellNodes >= pack.Wide.CellNodes(), map[string]string{}
	saveLarge := func() {
		if wideCells {
			folder := t.TempDir()
			e2e.WriteFile(t, filepath.Join(folder, "image"), e2e.RandomBytes(uint64(len(large)), 5<<20))
			large[c.Backup(folder, fmt.Sprint("large-", len(large))).ID] = folder
		}
	}
	install := func(program string, host []string) client.Status {
		handle := c.Handle()
		handle.Binary = program
		require.NoError(t, handle.KillTogether(ctx, host))
		for _, name := range host {
			require.NoError(t, handle.Start(ctx, name))
		}
		return healthyStatus(c)
	}
	all := hosts(c, cellNodes)
	for _, program := range []string{next, old, next} {
		for _, host := range all[:len(all)-1] {
			require.Contains(t, install(program, host).Upgrade, "The next host may stop.")
		}
		require.Contains(t, c.Fails(1, "upgrade", "finish"), "upgrade ")
		saveLarge()
		install(program, all[len(all)-1])
		saveLarge()
		status := healthyStatus(c)
		require.Zero(t, status.Sites[0].WidePacks+status.Sites[1].WidePacks)
		require.EqualValues(t, oldLevel, status.FormatLevel)
		require.Equal(t, program == next, strings.Contains(status.Upgrade, "lockvault upgrade finish"), status.Upgrade)
	}
	require.Contains(t, c.OK("status"), fmt.Sprintf("%s on %d nodes", vault.Release, nodes))
	c.OK("upgrade", "finish")
	saveLarge()
	status := healthyStatus(c)
	require.EqualValues(t, vault.KnownLevel, status.FormatLevel)
	for _, site := range status.Sites {
		require.Equal(t, wideCells, site.WidePacks > 0)
	}
	require.Len(t, status.Nodes, nodes)
	for _, node := range status.Nodes {
		require.Equal(t, vault.Release, node.Release)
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
	for id, folder := range large {
		c.Restores(id, folder, "--site", "east")
		c.Restores(id, folder, "--site", "west")
	}
	t.Logf("%d backups were saved, and none failed", len(saved))
}
