package approvals

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF65_AnErasureThatQueuesAtTheGuardGoesByAHoldPlacedMeanwhile(t *testing.T) {
	for held, want := range map[string]error{"mail": nil, "ward": client.Locked} {
		t.Run(held, func(t *testing.T) {
			t.Parallel()
			steered(t, func(o office, s *nodetest.Steered) {
				id, alice := s.Save("east", "ward"), person(o, "alice", client.RoleCompliance)
				s.Save("east", "mail")
				var queued atomic.Bool
				s.Steer(func(call *nodetest.HeldCall) error {
					if call.Method == "approval.judge" && !queued.Swap(true) {
						time.Sleep(12 * time.Second)
						assert.NoError(o, errOf(o.HoldSources(o.Ctx, held, "court", "a claim")))
					}
					return call.Send()
				})
				require.ErrorIs(o, errOf(alice.Erase(o.Ctx, id)), want)
				require.True(o, queued.Load())
			})
		})
	}
}
