package status

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestALeaderCountsTheCellsThatItCannotReach(t *testing.T) {
	net := testnet.New(t.Context(), 3, 1, nil)
	var pages []http.Handler
	for _, node := range net.Nodes {
		s, err := New(Config{
			Peers: node, Server: node, Clock: new(clock.Wall), FS: vfs.Default, Dir: t.TempDir(),
			Stranded: func() bool { return false }, Report: func(r *api.NodeReport) { r.Cell = new(api.CellReport) },
		})
		require.NoError(t, err)
		pages = append(pages, Metrics(s, func() map[string]time.Duration { return nil }, node, slog.New(slog.DiscardHandler)))
	}
	requireUnreached := func(count string) {
		page := httptest.NewRecorder()
		pages[0].ServeHTTP(page, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
		require.Regexp(t, `lockvault_cell_neighbours_unreachable\{.*\} `+count+"\n", page.Body.String())
	}
	requireUnreached("0")
	net.Nodes[net.Map.Members(0, 2)[0].Id-1].Down.Store(true)
	requireUnreached("1")
	net.Map.Cells[2].Joining = true
	requireUnreached("0")
}

func TestMA9_ASecondClusterHasAMetric(t *testing.T) {
	node := testnet.New(t.Context(), 1, 1, nil).Nodes[0]
	s, err := New(Config{
		Peers: node, Server: node, Clock: new(clock.Wall), FS: vfs.Default, Dir: t.TempDir(),
		Stranded: func() bool { return false }, Report: func(r *api.NodeReport) { r.Rival = true },
	})
	require.NoError(t, err)
	metrics, page := Metrics(s, func() map[string]time.Duration { return nil }, node, slog.New(slog.DiscardHandler)), httptest.NewRecorder()
	metrics.ServeHTTP(page, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
	require.Regexp(t, `lockvault_node_rival\{.*\} 1\n`, page.Body.String())
}
