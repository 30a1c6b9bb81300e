package remote

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestF63_OnlyNodesThatKnowTheQuestionAreAskedForRunningBackups(t *testing.T) {
	for _, level := range []uint32{uint32(vault.GuardLevel - 1), uint32(vault.GuardLevel)} {
		synctest.Test(t, func(t *testing.T) {
			m := mapOfThree()
			m.Cells, m.Nodes[1].Cell, m.Settings.FormatLevel = append(m.Cells, &site.Cell{Opened: 1}), 1, level
			var asked atomic.Bool
			cluster := serveMap(t, m, new(testnet.Memory), func(_ *site.Node, server *wire.Server) {
				api.List.Handle(server, func(_ context.Context, _ *vault.Identity, request *api.ListRequest) (*api.ListReply, error) {
					asked.CompareAndSwap(false, request.Begun)
					return new(api.ListReply), nil
				})
			})
			source := 0
			for m.CellFor(strconv.Itoa(source)) != 1 {
				source++
			}
			cell, err := cluster.CellOf(t.Context(), m, strconv.Itoa(source))
			require.NoError(t, err)
			require.EqualValues(t, 1, cell)
			require.Equal(t, m.Level() == vault.GuardLevel, asked.Load())
		})
	}
}
