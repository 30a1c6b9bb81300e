package health

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// replyOf has one cell at each site, of eight nodes that all give one report.
func replyOf(report *api.NodeReport) *api.StatusReply {
	report.CaughtUp, report.Cell = true, &api.CellReport{LiveVoters: 7}
	cell := &api.CellStatus{TwinAnswers: true, Nodes: slices.Repeat([]*api.NodeStatus{{Report: report}}, 8)}
	site := &api.SiteStatus{Cells: []*api.CellStatus{cell}}
	return &api.StatusReply{Sites: []*api.SiteStatus{site, site}}
}

// fickle is a cluster that is always healthy in a quick answer, and in a full one only after so many.
type fickle struct{ unhealthy int }

func (f *fickle) Call(_ context.Context, _ wire.Spec, request, reply wire.Message) error {
	report := &api.NodeReport{FreeBytes: 1 << 40}
	if !request.(*api.StatusRequest).Quick && f.unhealthy > 0 {
		f.unhealthy--
		report.Problems = []string{"it is restarting"}
	}
	proto.Merge(reply.(*api.StatusReply), replyOf(report))
	return nil
}

func TestKE7_AWaitForHealthGoesByTheAnswerThatItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, err := AwaitHealthy(t.Context(), time.Second, &fickle{unhealthy: 3})
		require.NoError(t, err)
		require.True(t, cluster.Healthy)

		cluster, err = AwaitHealthy(t.Context(), time.Second, &fickle{unhealthy: 1 << 30})
		require.ErrorIs(t, err, vault.Unavailable)
		require.False(t, cluster.Healthy)
	})
}

func TestKE7_RedactionsAreSaidToWorkOnlyWhileTheyHaveRoom(t *testing.T) {
	works := func(report *api.NodeReport) string { return Judge(replyOf(report), time.Now()).Advice.Works }
	require.Contains(t, works(&api.NodeReport{}), "Locks, erasures and redactions work")
	require.Contains(t, works(&api.NodeReport{NoUrgentRoom: true}), "and redactions may be. Locks and erasures work")
}
