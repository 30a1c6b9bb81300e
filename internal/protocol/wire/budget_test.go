package wire_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

var swell = wire.NewMethod[blob, blob]("swell", vault.RoleSource, wire.Restore)

func TestRepliesThatNobodyTakesStayWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, replyBytes, room = 100, 100 << 10, 4
		network := &testnet.Memory{}
		c := newCluster(t, network)
		c.clientBytes = room * replyBytes
		s := c.serve("node", 1)
		swell.Handle(s, func(context.Context, *vault.Identity, *blob) (*blob, error) {
			<-s.release
			return &blob{make([]byte, replyBytes)}, nil
		})
		node := c.pool(source).At(s.address, 1)
		var all sync.WaitGroup
		var answered atomic.Int64
		for range calls {
			all.Go(func() {
				if _, err := swell.Call(t.Context(), node, &blob{}); err == nil {
					answered.Add(1)
				} else {
					assert.ErrorIs(t, err, vault.Busy)
				}
			})
		}
		synctest.Wait() // all have been let in
		resume := network.Pause(s.address)
		for range calls {
			s.release <- struct{}{}
			synctest.Wait()
		}
		resume()
		all.Wait()
		assert.InDelta(t, room, answered.Load(), 1)
	})
}
