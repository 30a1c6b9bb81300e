package commit

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

type lonePeer struct{ site.Peers }

func (lonePeer) Self() *site.Node { return &site.Node{Name: "east-1"} }

func TestADemotedNodeFinishesItsGroupsAndTurnsItsQueueAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Committer{Config: Config{Peers: lonePeer{}}}
		var inGroup, queued seat
		require.True(t, inGroup.take())
		done, outcomes := make(chan struct{}), make(chan error, 2)
		for _, s := range []*seat{&inGroup, &queued} {
			go func() {
				_, err := c.awaitGroup(context.Background(), s, done)
				outcomes <- err
			}()
		}
		synctest.Wait()
		c.TurnQueueAway()
		require.ErrorIs(t, <-outcomes, vault.Unavailable)
		require.False(t, queued.take(), "no group may commit a backup that was told it had no effect")
		synctest.Wait()
		require.Empty(t, outcomes)
		close(done)
		require.NoError(t, <-outcomes)
	})
}
