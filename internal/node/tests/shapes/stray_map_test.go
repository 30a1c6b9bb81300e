//go:build unix

package shapes_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The first site's cell 0 logs a map that reaches only its own site, and is then destroyed and replaced.
func TestR8_ACellGivesUpAMapThatItsLostCell0NeverPassedOn(t *testing.T) {
	for name, change := range map[string]func(context.Context, nodetest.TwoCells) error{
		"a hold": func(ctx context.Context, c nodetest.TwoCells) error {
			_, err := c.Client("east").HoldSources(ctx, "*", "stray", "never acknowledged")
			return err
		},
		"a new cell": func(ctx context.Context, c nodetest.TwoCells) error {
			_, err := c.Client("east").Reshape(ctx, c.WithNodes(c.WithNodes(new(client.Reshaping), 0, 2, config.MinCellNodes), 1, 2, config.MinCellNodes))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
				ctx, lost, stays := t.Context(), c.First[:config.MinCellNodes], c.Second[:config.MinCellNodes]
				west := slices.Concat(c.First[config.MinCellNodes:], c.Second[config.MinCellNodes:])
				c.Save("east", c.Source)
				c.Steer(func(h *nodetest.HeldCall) error {
					err := h.Send()
					if h.Method == "escrow.take" {
						nodetest.Split(slices.Concat(lost, stays), west)
					}
					return err
				})
				require.ErrorIs(t, change(ctx, c), client.Unknown)
				c.Steer(nil)
				c.Halt(lost)
				time.Sleep(nodetest.SettleTime)
				fresh := c.Reshape(c.WithNodes(&client.Reshaping{Lost: true}, 0, 0, config.MinCellNodes))
				nodetest.Join(stays, west)
				c.Boot(fresh)
				c.Healthy()

				_, err := c.Client("").HoldSources(ctx, c.Source, "order", "Order of 4 May")
				require.NoError(t, err)
				time.Sleep(time.Second)
				c.View(stays[0], func(r rsm.Reader) {
					holds := catalog.GetSourceHolds(r).GetHolds()
					require.Len(t, holds, 1)
					require.Equal(t, "order", holds[0].Name)
				})
			})
		})
	}
}

// Here it comes back on empty disks while that other cell is cut off, and so gives later changes the same numbers.
func TestR20_ACellsStrayHoldDoesNotPassForOneThatIsAcknowledged(t *testing.T) {
	t.Run("the numbers collide", func(t *testing.T) { strayHoldMeetsAnother(t, true, false) })
	t.Run("cell 0 skips them", func(t *testing.T) { strayHoldMeetsAnother(t, false, false) })
	t.Run("the repeat comes before any poll", func(t *testing.T) { strayHoldMeetsAnother(t, true, true) })
}

func strayHoldMeetsAnother(t *testing.T, collide, latePolls bool) {
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		ctx, lost, stays, id := t.Context(), c.First[:config.MinCellNodes], c.Second[:config.MinCellNodes], c.Save("east", c.Source)
		west := slices.Concat(c.First[config.MinCellNodes:], c.Second[config.MinCellNodes:])
		hold := func(at, name string) error { _, err := c.Client(at).HoldSources(ctx, "*", name, "why"); return err }
		c.Steer(func(h *nodetest.HeldCall) error {
			err := h.Send()
			if h.Method == "escrow.take" {
				nodetest.Split(slices.Concat(lost, stays), west)
			}
			return err
		})
		require.ErrorIs(t, hold("east", "stray"), client.Unknown)
		c.Steer(func(h *nodetest.HeldCall) error { // or cell 0 would learn of the stray one from its deposit, and skip those numbers
			if collide && h.Method == "rebuild.lodged" {
				return nil // an empty reply
			}
			return h.Send()
		})
		c.Halt(lost)
		for _, m := range lost {
			m.Disk = disktest.New()
		}
		c.Boot(lost)
		nodetest.Split(lost, stays)
		nodetest.Join(lost, west)
		time.Sleep(nodetest.SettleTime)
		rules := &client.PolicyRules{Sources: []string{"other"}, Zone: "UTC", Within: int64(time.Hour), Tiers: []*client.PolicyTier{{}, {}, {}, {}}}
		_, err := c.Client("").SetPolicy(ctx, new(client.Policies), "p", rules) // it takes the stray one's version
		require.NoError(t, err)
		require.ErrorIs(t, hold("", "order"), client.Unknown)
		var pollsLost atomic.Bool
		if latePolls {
			pollsLost.Store(true)
			c.Steer(func(h *nodetest.HeldCall) error {
				if pollsLost.Load() && (h.Method == "settings.fetch" || h.Method == "leaderless.map") {
					return vault.Errorf(vault.Unavailable, "the poll was lost")
				}
				return h.Send()
			})
		}
		nodetest.Join(stays, slices.Concat(lost, west))
		c.Healthy()
		pollsLost.Store(false)

		require.ErrorContains(t, hold("", "order"), "already has a hold")
		for _, at := range nodetest.SiteNames {
			listing, err := c.Client(at).Describe(ctx, id)
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(listing.Holds, func(h client.Hold) bool { return h.Name == "order" }), at)
			require.True(t, collide || len(listing.Holds) == 1, "%s has a hold that is void", at)
		}
		if collide { // nothing has shown the stray one to be unacknowledged
			_, err := c.Client("").ReleaseSources(ctx, "*", "stray", "why")
			require.NoError(t, err)
		}
		_, err = c.Client("east").Erase(ctx, id)
		require.ErrorContains(t, err, `"order"`)
	})
}
