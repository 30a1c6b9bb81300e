package remote

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestR16_ARunningSiteThatSeemsBehindOnlyForAMomentIsAskedAgain(t *testing.T) {
	for behindFor, want := range map[time.Duration]error{time.Second: nil, time.Hour: vault.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			until := time.Now().Add(behindFor)
			cluster := threeNodes(t, new(testnet.Memory), func(n *site.Node, server *wire.Server) {
				behind := func() bool { return n.Site == 0 && time.Now().Before(until) }
				api.List.Handle(server, func(context.Context, *vault.Identity, *api.ListRequest) (*api.ListReply, error) {
					return &api.ListReply{Alone: behind()}, nil
				})
				api.AskNode.Handle(server, func(context.Context, *vault.Identity, *api.BackupIDs) (*api.Hearsay, error) {
					own := &api.Hearsay{Compared: true, Serving: true, Decided: 2, MapVersion: 1}
					if behind() {
						own.Decided--
					}
					return own, nil
				})
			})
			_, err := api.List.Call(t.Context(), cluster.Anywhere(0).At(0).With(Query), new(api.ListRequest))
			require.ErrorIs(t, err, want)
		})
	}
}
