package lastgood_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR18_AChangeOfPolicyThatMeetsItsOwnFirstTryBlamesNoRival(t *testing.T) {
	for name, mishap := range map[string]func(*nodetest.HeldCall) error{
		"answer lost": func(*nodetest.HeldCall) error { return vault.Errorf(vault.Unknown, "lost by the test") },
		"sent twice":  func(call *nodetest.HeldCall) error { return call.Send() },
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				admin := c.Client("")
				for step := range int32(4) { // each site logs the change, and then confirms it
					var proposals atomic.Int32
					c.Steer(func(call *nodetest.HeldCall) error {
						if err := call.Send(); call.Method != "settings.propose" || proposals.Add(1) != step+1 {
							return err
						}
						return mishap(call)
					})
					seen, err := admin.Policies(c.Ctx)
					require.NoError(t, err)
					rules := &client.PolicyRules{Sources: []string{"*"}, Zone: "UTC", Within: int64(step + 1), Tiers: []*client.PolicyTier{{}, {}, {}, {}}}
					_, err = admin.SetPolicy(c.Ctx, seen, "p", rules)
					require.NoError(t, err)
					require.Greater(t, proposals.Load(), step)
				}
			})
		})
	}
}

func TestR18_AChangeOfPolicyWhoseCellForgetsItsFirstTryBlamesNoRival(t *testing.T) {
	for step := range int32(4) {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				c.SetPolicy(time.Hour, 0)
				rollBack, admin := c.Snapshot(c.At(nodetest.East)), c.Client("")
				seen, err := admin.Policies(c.Ctx)
				require.NoError(t, err)
				var proposals atomic.Int32
				reached, outcome := make(chan struct{}), make(chan error)
				c.Steer(func(call *nodetest.HeldCall) error {
					if call.Method != "settings.propose" || proposals.Add(1) != step+1 {
						return call.Send()
					}
					close(reached)
					return call.Until(nil)
				})
				go func() {
					_, err := admin.SetPolicy(c.Ctx, seen, "p", nil)
					outcome <- err
				}()
				<-reached
				rollBack()
				c.Boot(c.At(nodetest.East))
				err = <-outcome
				t.Log(err)
				assert.NotContains(t, fmt.Sprint(err), "changed meanwhile")
			})
		})
	}
}

func TestR18_AChangeOfPolicyClashesWithAnEarlierOneWhoseOutcomeWasUnknown(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.SetPolicy(time.Hour, 0)
		admin := c.Client("")
		seen, err := admin.Policies(c.Ctx)
		require.NoError(t, err)
		c.CutAtTheNextMap()
		_, err = admin.SetPolicy(c.Ctx, seen, "p", nil)
		require.ErrorIs(t, err, client.Unknown)
		c.Steer(nil)
		c.StopSite(nodetest.East)
		seen, err = c.Client("west").Policies(c.Ctx)
		require.NoError(t, err)
		require.Nil(t, seen.Named("p").Pending)
		c.Boot(c.At(nodetest.East))
		c.Heal()
		_, err = admin.SetPolicy(c.Ctx, seen, "q", seen.Named("p").Rules)
		require.ErrorContains(t, err, "changed meanwhile")
		require.ErrorContains(t, err, "whose outcome was unknown")
	})
}
