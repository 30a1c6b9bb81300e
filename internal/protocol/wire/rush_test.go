package wire_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func takeManyCalls(pool *wire.Pool) {
	for range 500 {
		pool.Lateness().NoteCall()
	}
}

func TestOnlyACalmProcessInARushGivesAPausedNodeUpEarly(t *testing.T) {
	for name, test := range map[string]struct {
		before func(*wire.Pool)
		early  bool
	}{
		"a node in a rush":          {takeManyCalls, true},
		"a client that expects one": {(*wire.Pool).ExpectRush, true},
		"a node after a rush":       {func(p *wire.Pool) { takeManyCalls(p); time.Sleep(3 * time.Second) }, false},
		"a client much later":       {func(p *wire.Pool) { p.ExpectRush(); time.Sleep(time.Second) }, false},
		"a node that is short of CPU": {func(p *wire.Pool) {
			takeManyCalls(p)
			p.Lateness().Woke(time.Now().Add(-150 * time.Millisecond))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, _ *server) {
				pool := c.pool(source)
				test.before(pool)
				done := start(t, block, pool.At("a", 1))
				defer network.Pause("a")()
				began := time.Now()
				requireKind(t, vault.Unknown, <-done)
				if test.early {
					require.LessOrEqual(t, time.Since(began), 600*time.Millisecond)
				} else {
					require.GreaterOrEqual(t, time.Since(began), wire.DefaultPatience)
				}
			})
		})
	}
}

func TestANodeThatARushGaveUpWronglyGetsItsPatienceBack(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, a *server) {
		pool := c.pool(source)
		stall := func() <-chan error {
			takeManyCalls(pool)
			done := start(t, block, pool.At("a", 1))
			resume := network.Pause("a")
			time.Sleep(700 * time.Millisecond)
			resume()
			time.Sleep(time.Second)
			return done
		}
		requireKind(t, vault.Unknown, <-stall())
		done := stall()
		close(a.release)
		require.NoError(t, <-done)
	})
}

func TestAClientMakesNoHasteTowardsANodeWhoseHandshakeWasSlow(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, a *server) {
		pool := c.pool(source)
		time.AfterFunc(190*time.Millisecond, network.Pause("a"))
		done := start(t, block, pool.At("a", 1))
		time.Sleep(200 * time.Millisecond)
		pool.ExpectRush()
		resume := network.Pause("a")
		time.Sleep(700 * time.Millisecond)
		resume()
		close(a.release)
		require.NoError(t, <-done)
	})
}

func TestAHastyClientKnowsHowShortItsWaitWas(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, _ *server) {
		pool := c.pool(source)
		pool.ExpectRush()
		done := start(t, block, pool.At("a", 1))
		defer network.Pause("a")()
		requireKind(t, vault.Unknown, <-done)
		require.Equal(t, wire.SuspectAfter, pool.At("a", 1).WaitedFor())
	})
}
