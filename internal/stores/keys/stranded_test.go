package keys_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestKE6_AKeyThatIsFiledAfterItsHolderHasDiedIsCountedAndRepaired(t *testing.T) {
	withUpload(t, func(w *world) {
		wraps := w.write()
		dead := slices.Max(wraps[0].Nodes)
		w.net.Nodes[dead-1].Down.Store(true)
		time.Sleep(15 * time.Second) // the leader finds no key on that node
		w.commitWith(wraps)
		time.Sleep(2 * time.Second)
		report := &api.NodeReport{Cell: &api.CellReport{}}
		w.services[0].Report(report)
		require.EqualValues(w, 1, report.Cell.WorstMissingShards)

		time.Sleep(time.Minute)
		require.NotContains(w, w.wrap().Nodes, dead)
		w.requireReadable(0)
	})
}
