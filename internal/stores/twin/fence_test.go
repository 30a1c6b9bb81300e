package twin

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// leftBehind is the log of a node whose cell may have gone on to another life.
type leftBehind struct {
	rsm.Log
	over *atomic.Bool
}

func (l leftBehind) Barrier(ctx context.Context) error {
	if l.over.Load() {
		return vault.Errorf(vault.Unavailable, "the cell has no leader")
	}
	return l.Log.Barrier(ctx)
}

func TestR16_ANodeOfALifeThatIsOverCannotPassTheTwinsFence(t *testing.T) {
	simulate(t, func(r *rig) {
		var over atomic.Bool
		stale := r.at(east)
		stale.config.Log = leftBehind{stale.config.Log, &over}
		_, err := r.at(west).propose(r.Context(), catalog.ToMoveFence(7))
		require.NoError(r, err)

		over.Store(true)
		_, err = stale.relay(r.Context(), stale.relays, catalog.ToCutOff(1))
		require.Error(r, err)
		over.Store(false)
		_, err = stale.relay(r.Context(), stale.relays, catalog.ToCutOff(1))
		require.NoError(r, err)
	})
}
