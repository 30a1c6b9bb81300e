package stalls_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestDataIsNotCalledLostBecauseTheTwinDoesNotAnswerInTime(t *testing.T) {
	for _, how := range []string{"silent", "without a leader", "stopped"} {
		t.Run(how, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, random := nodetest.NewSettledCluster(t), rand.New(rand.NewPCG(1, 1))
				defer c.Close()
				id, east, west := c.SaveVictim("first").ID, c.Site(0), c.Site(1)
				c.CutPower(east[:5], 100, random)
				for _, m := range east[:5] {
					require.NoError(t, m.Disk.RemoveAll(nodetest.ShardDir))
				}
				c.Prepare(east[:5])
				undo := func() { nodetest.Join(east, west) }
				switch how {
				case "silent":
					nodetest.Split(east, west)
				case "stopped":
					c.CutPower(west, 100, random)
					undo = func() { c.Start(west) }
				default:
					c.CutPower(west[:4], 100, random)
					undo = func() { c.Start(west[:4]) }
				}
				c.Run(east[:5])
				time.Sleep(nodetest.SettleTime)

				_, err := c.Client("east").Restore(t.Context(), id, t.TempDir(), client.RestoreOptions{})
				require.ErrorIs(t, err, client.Unavailable)
				require.NotErrorIs(t, err, client.Damaged)
				checks, err := c.Client("east").Check(t.Context(), false)
				require.NoError(t, err)
				require.Zero(t, checks[0].Damaged)
				require.ErrorIs(t, checks[0].Err, client.Unavailable)

				undo()
				require.NoError(t, c.Client("").WaitHealthy(t.Context(), nodetest.Patience))
				c.RestoresVictim("east", id)
			})
		})
	}
}
