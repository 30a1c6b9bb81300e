package rotation

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// blindWhile has the registries answer that they know no credential, as long as a condition holds.
func (h *hospital) blindWhile(isBlind func() bool) {
	h.Steer(func(call *nodetest.HeldCall) error {
		if call.Method == "enrol.find" && isBlind() {
			return nil
		}
		return call.Send()
	})
}

func TestAR5_ARotationDoesNotBeginIfItsCensusLacksItsCaller(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		ward := h.enrolled(h.admin, machine("ward"))
		h.blindWhile(func() bool { return true })
		require.ErrorContains(t, errOf(h.admin.PlanRotation(h.Ctx, nil)), `lacks even "admin"`)
		require.ErrorIs(t, h.rotate(h.Ctx, client.RotateOptions{}), client.Failed)
		h.backUp(ward, "ward", 1)
	})
}

func TestAR5_NoCredentialEndsForACensusThatGoesBlindMidway(t *testing.T) {
	inHospital(t, 1, func(t *testing.T, h *hospital) {
		ward := h.enrolled(h.admin, machine("ward"))
		var begun, mended atomic.Bool
		h.blindWhile(func() bool { return begun.Load() && !mended.Load() })
		ctx, cancel := context.WithTimeout(h.Ctx, 30*time.Second)
		defer cancel()
		h.BeforeProposals(func(p *nodetest.Proposal) {
			if p.Machine == rsm.Settings {
				begun.Store(true)
			}
		})
		require.ErrorIs(t, h.rotate(ctx, client.RotateOptions{}), client.Unknown)
		h.backUp(ward, "ward", 1)

		mended.Store(true)
		require.NoError(t, h.rotate(h.Ctx, client.RotateOptions{}))
		h.backUp(ward, "ward", 2)
	})
}
