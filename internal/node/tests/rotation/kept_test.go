package rotation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func TestR32_ARotationIsIncompleteWhileAnOldSecretIsKept(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		for i := range uint64(10) {
			h.backUp(h.Client(""), fmt.Sprint("pc-", i), i)
		}
		for i := 3; i < 8; i++ {
			one := h.Site(0)[i : i+1]
			h.Halt(one)
			h.SwapData(one, nil)
			h.Boot(one)
			h.Healthy()
		}
		old, wraps := h.Secrets.MasterSecret, h.wraps()
		impatient, cancel := context.WithTimeout(h.Ctx, 2*time.Minute)
		defer cancel()
		require.Error(t, h.rotate(impatient, client.RotateOptions{}))
		status, err := h.admin.Status(h.Ctx)
		require.NoError(t, err)
		require.True(t, status.MasterSecret.InForce)
		require.False(t, status.MasterSecret.Complete)
		require.Positive(t, h.opened(old, wraps))

		require.NoError(t, h.admin.AcceptDisks(h.Ctx, status.NodesInDoubt()...))
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
		require.Zero(t, h.opened(old, wraps))
	})
}
