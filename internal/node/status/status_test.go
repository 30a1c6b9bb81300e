package status

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestStatusNamesWhatIsWrong(t *testing.T) {
	// Nodes 1-8 and 17-24 are east, and the first of each eight leads.
	net, dir := testnet.New(t.Context(), 2, 8, nil), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "file"), []byte("ten bytes."), 0o600))
	net.Nodes[0].Map().Settings.Tiebreaker = new(site.Tiebreaker)
	var lost uint64
	full := map[int]bool{}
	clocks, missing := make([]clock.Wall, len(net.Nodes)), uint32(0)
	for i, node := range net.Nodes {
		s, err := New(Config{Peers: node, Server: node, Clock: &clocks[i], FS: vfs.Default, Dir: dir, Stranded: func() bool { return false }, Report: func(r *api.NodeReport) {
			r.CaughtUp, r.IndexLookups = true, 3
			if r.FreeBytes = 1 << 30; full[i] {
				r.FreeBytes = 100
			}
			if i%8 == 0 {
				r.Cell = &api.CellReport{Chunks: 100, LiveVoters: vault.Voters, WorstMissingShards: missing, DegradedPacks: uint64(missing), LostPacks: lost}
			}
		}})
		require.NoError(t, err)
		s.Introduce(t.Context())
	}
	east, west := net.Nodes[1].Node(2), net.Nodes[9].Node(10)
	ask := func(through ...wire.Caller) *health.Cluster {
		cluster, err := health.Ask(t.Context(), new(api.StatusRequest), through...)
		require.NoError(t, err)
		return cluster
	}

	clocks[4].SetOffset(-10 * 365 * 24 * time.Hour)
	cluster := ask(east)
	require.True(t, cluster.Healthy && cluster.Writable, "%v", cluster.Problems)
	require.Len(t, cluster.Warnings, 1)
	require.Regexp(t, "^east has 1 wrong clock: node-5 is 3,6(49|50) days slow$", cluster.Warnings[0])
	for _, s := range cluster.Sites {
		require.Equal(t, []uint64{200, 160, 48, 2}, []uint64{s.Chunks, s.DiskBytes, s.IndexLookups, uint64(s.FailuresTolerated)})
		require.True(t, s.CPU > 0 && s.MemoryBytes > 0)
	}

	require.Equal(t, health.Healthy, cluster.Verdict)
	require.Nil(t, cluster.Advice)

	full[16], full[17] = true, true
	require.True(t, ask(east).Healthy, "six nodes have room")
	full[18] = true
	cluster = ask(east)
	require.Equal(t, health.Degraded, cluster.Verdict, "the other cell takes the packs")
	require.True(t, cluster.Writable && !cluster.Healthy)
	require.Len(t, cluster.Problems, 1)
	require.Contains(t, cluster.Problems[0], "east has 1 full cell")
	full[0], full[1], full[2] = true, true, true
	cluster = ask(east)
	require.False(t, cluster.Healthy || cluster.Writable)
	require.Equal(t, []string{"east has 2 full cells, where backups are refused: 0, 1"}, cluster.Problems)
	require.False(t, cluster.Advice.AtRisk)
	require.Contains(t, cluster.Advice.Steps[0], "gc --wait")
	clear(full)

	lost = 1
	cluster = ask(east)
	require.Equal(t, health.DataLost, cluster.Verdict)
	require.True(t, cluster.Advice.AtRisk)
	lost = 0

	net.Cut.Store(true)
	require.Contains(t, ask(east).Advice.Risk, "only at east")
	require.Contains(t, ask(east).Advice.Works, "Every backup can be restored")
	require.Equal(t, []string{"site west is down or cut off: no backup can commit until it is back"}, ask(east).Problems)
	cluster = ask(east, west)
	require.True(t, cluster.Sites[0].Reachable && cluster.Sites[1].Reachable && !cluster.Writable)
	require.Contains(t, cluster.Problems[0], "the link between the sites is down")
	net.Cut.Store(false)

	net.Nodes[20].Down.Store(true)
	missing = 1
	cluster = ask(west)
	require.True(t, cluster.Writable && !cluster.Healthy)
	require.Equal(t, []string{"node-21"}, cluster.Sites[0].NodesDown)
	require.Equal(t, []health.DownNode{{Node: "node-21", Address: net.Nodes[20].Self().Address, Disk: dir}}, cluster.Sites[0].Down)
	require.False(t, cluster.Advice.AtRisk)
	require.Equal(t, 1, cluster.Sites[0].FailuresTolerated)

	net.Nodes[16].Down.Store(true)
	require.Equal(t, -1, ask(west).Sites[0].FailuresTolerated)
	net.Nodes[8].Down.Store(true)
	require.Contains(t, ask(west).Advice.Works, "Every backup can be restored", "each cell has a site that can be read")
	net.Nodes[24].Down.Store(true)
	require.Contains(t, ask(west).Advice.Works, "Some backups cannot be restored")
	err := health.Wait(t.Context(), 0, func(c *health.Cluster) bool { return c.Healthy }, west)
	require.ErrorIs(t, err, vault.Unavailable)
	require.ErrorContains(t, err, "east has 1 cell without a leader: 1")
}
