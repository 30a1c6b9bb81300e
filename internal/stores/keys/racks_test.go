package keys_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestKE9_AKeyThatHadToCrowdARackIsNamedAndSpreadAgain(t *testing.T) {
	const racks = "aaabbbcc"
	withUpload(t, func(w *world) {
		for i, node := range w.net.Nodes[:perCell] {
			node.Self().Rack = racks[i : i+1]
		}
		inRackC := func() (shards int) {
			for _, id := range w.wrap().Nodes {
				shards += strings.Count(racks[id-1:id], "c")
			}
			return shards
		}
		warnings := func() string {
			report := &api.NodeReport{Cell: &api.CellReport{}}
			w.services[0].Report(report)
			return strings.Join(report.Warnings, "\n")
		}
		setDown := func(down bool) {
			w.net.Nodes[6].Down.Store(down)
			w.net.Nodes[7].Down.Store(down)
			time.Sleep(time.Minute)
		}
		w.commit()
		setDown(true)
		require.Zero(w, inRackC())
		require.Contains(w, warnings(), "over two shards in one rack")
		setDown(false)
		require.Equal(w, 2, inRackC())
		require.Empty(w, warnings())
		w.requireReadable(0)
	})
}
