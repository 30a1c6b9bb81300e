package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

func TestACredentialsHeavyCallsTakeTurns(t *testing.T) {
	for _, method := range []wire.Spec{api.Find.Spec, api.CasesIn.Spec, api.GetDetails.Spec, api.FindStream.Spec, api.Search.Spec} {
		synctest.Test(t, func(t *testing.T) {
			var running atomic.Int64
			route := inTurn(wire.Route{Spec: method, Serve: func(ctx context.Context, _ *vault.Identity, _ wire.Message) (wire.Message, error) {
				running.Add(1)
				<-ctx.Done()
				return nil, ctx.Err()
			}})
			call := func(serial string) { _, _ = route.Serve(t.Context(), &vault.Identity{Serial: serial}, nil) }
			for range 100 {
				go call("faulty")
			}
			go call("another")
			synctest.Wait()
			require.EqualValues(t, heavyEach+1, running.Load(), method.Name)
		})
	}
}
