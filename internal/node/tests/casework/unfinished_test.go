//go:build unix

package casework_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF23_ACaseClosesOnlyOnceItsBackupsKeysAreDestroyed(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		o := nodetest.Office{T: t, Client: s.Client(""), Cluster: s.Cluster, Ctx: t.Context()}
		id := o.Save(nodetest.Rota(), client.BackupOptions{Source: "ward"})
		open := o.Opened("DSR", "notes")
		var back atomic.Bool
		s.Steer(func(call *nodetest.HeldCall) error {
			if call.Method == "keys.destroy" && !back.Load() {
				return vault.Errorf(vault.Unavailable, "the node is down")
			}
			return call.Send()
		})
		_, _, err := o.RedactCase(o.Ctx, id, open)
		require.ErrorIs(t, err, client.Unknown)
		require.ErrorIs(t, o.CloseCase(o.Ctx, open), client.Unavailable)
		still, err := o.Case(o.Ctx, "DSR")
		require.NoError(t, err)
		require.Zero(t, still.Closed)

		back.Store(true)
		require.NoError(t, o.CloseCase(o.Ctx, open))
		_, err = o.Receipt(o.Ctx, id)
		require.NoError(t, err)
	})
}
