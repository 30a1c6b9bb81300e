package claim_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/claim"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestR10_ClaimsThroughARouterGiveTheCellsOwnAnswers(t *testing.T) {
	const far, routers = 5, 2
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, net: testnet.New(t.Context(), 9, 2, map[rsm.Machine]rsm.Apply{rsm.Packdir: packdir.Apply})}
		var gateways []*claim.Service // a front, and a node that has to pass through it
		for _, node := range w.net.Nodes {
			service, err := claim.New(claim.Config{Peers: node, Server: node, Log: node.Log})
			require.NoError(t, err)
			if self := node.Self(); self.Cell == 0 {
				w.logs[0][self.Site] = &laggingLog{Log: node.Log}
			} else if self.Cell == far && self.Site == 0 {
				gateways = append(gateways, service)
			}
		}
		setDown := func(at vault.Site, down bool, cells ...vault.CellID) {
			for _, node := range w.net.Nodes {
				for _, cell := range cells {
					if node.Self().SiteID() == at && node.Self().CellID() == cell {
						node.Down.Store(down)
					}
				}
			}
		}
		var number uint64
		check := func() {
			for i, gateway := range gateways {
				at := vault.Site(i)
				number += 2
				gone := w.write(0, number)
				w.sweep(at)
				condemned := w.write(0, number+1)
				w.sweep(at)
				w.service = gateway
				unknown := vault.Ref{Pack: vault.NewPackID(7, 1, 1)}
				require.Equal(t, refset.Of(gone, unknown), w.claim(vault.Cycles{}, gone, condemned, unknown))
				reclaimed := w.totals(at).ReclaimedChunks
				w.sweep(at)
				require.Empty(t, w.claim(vault.Cycles{}, condemned), "it was not rescued")
				require.Equal(t, reclaimed, w.totals(at).ReclaimedChunks)
			}
		}
		check()
		setDown(1, true, routers, routers+1, routers+2)
		check()
		setDown(1, false, routers, routers+1, routers+2)

		live := w.write(0, 1)
		setDown(1, true, 0)
		for _, gateway := range gateways {
			_, err := gateway.Claim(t.Context(), refset.Of(live), vault.Cycles{})
			require.True(t, vault.Transient(err), "a cell that does not answer gave %v", err)
		}
	})
}
