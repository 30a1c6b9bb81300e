package node_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func TestDataIsNotCalledLostBecauseTheTwinDoesNotAnswerInTime(t *testing.T) {
	for _, how := range []string{"silent", "without a leader", "stopped"} {
		t.Run(how, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, random := newSettledCluster(t), rand.New(rand.NewPCG(1, 1))
				defer c.close()
				id, east, west := c.saveVictim("first").ID, c.site(0), c.site(1)
				c.cutPower(east[:5], 100, random)
				for _, m := range east[:5] {
					require.NoError(t, m.disk.RemoveAll(shardDir))
				}
				c.prepare(east[:5])
				undo := func() { join(east, west) }
				switch how {
				case "silent":
					split(east, west)
				case "stopped":
					c.cutPower(west, 100, random)
					undo = func() { c.start(west) }
				default:
					c.cutPower(west[:4], 100, random)
					undo = func() { c.start(west[:4]) }
				}
				c.run(east[:5])
				time.Sleep(settleTime)

				_, err := c.client("east").Restore(t.Context(), id, t.TempDir(), client.RestoreOptions{})
				require.ErrorIs(t, err, client.Unavailable)
				require.NotErrorIs(t, err, client.Damaged)
				checks, err := c.client("east").Check(t.Context(), false)
				require.NoError(t, err)
				require.Zero(t, checks[0].Damaged)
				require.ErrorIs(t, checks[0].Err, client.Unavailable)

				undo()
				require.NoError(t, c.client("").WaitHealthy(t.Context(), patience))
				c.restoresVictim("east", id)
			})
		})
	}
}
