package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// steadyLog keeps its leader, and holds the one route that is registered with it.
type steadyLog struct {
	rsm.Log
	applied uint64
	route   wire.Route
}

func (l *steadyLog) Leader() (vault.NodeID, uint64) { return 1, 1 }
func (l *steadyLog) Applied() uint64                { return l.applied }
func (l *steadyLog) Register(route wire.Route)      { l.route = route }

func TestLI9_ARestoreIsToldToWaitOnlyForALogThatAdvances(t *testing.T) {
	const late = "wait for entry 7 of the cell's log: context deadline exceeded"
	for _, c := range []struct {
		failure string
		entries uint64
		waits   bool
	}{{late, 1, true}, {late, 0, false}, {"too few of its nodes answer", 1, false}} {
		log, g := new(steadyLog), new(Gateway)
		g.Log, g.Server, g.CutOff = log, log, func() bool { return false }
		serve := func(context.Context, *vault.Identity, wire.Message) (wire.Message, error) {
			log.applied += c.entries
			return nil, vault.Errorf(vault.Unavailable, "%s", c.failure)
		}
		restoreServer{g}.Register(wire.Route{Serve: serve})
		_, err := log.route.Serve(t.Context(), nil, nil)
		require.Equal(t, c.waits, api.IsAdvancing(err), "%+v", c)
	}
}
