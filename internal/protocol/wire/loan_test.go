package wire_test

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

func TestAReplyOnLoanKeepsItsBytesUntilItIsReturned(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *wire.Memory, a *server) {
		var callers sync.WaitGroup
		for _, to := range []wire.Caller{c.pool(source).At("a", 1), a.Local(&source)} {
			callers.Go(func() {
				kept := map[byte][]byte{}
				for fill := range byte(30) {
					reply, loan, err := echo.CallOnLoan(t.Context(), to, &blob{bytes.Repeat([]byte{fill}, 100<<10)})
					if !assert.NoError(t, err) {
						return
					}
					if fill%3 == 0 {
						kept[fill] = reply.bytes
					} else {
						loan.Return()
					}
				}
				for fill, one := range kept {
					assert.Equal(t, 100<<10, bytes.Count(one, []byte{fill}))
				}
			})
		}
		callers.Wait()
	})
}

func TestAHandlerKnowsWhetherItMayKeepItsRequest(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *wire.Memory, a *server) {
		const limit = 64 << 10
		method := wire.NewMethod[blob, blob]("keep", echo.Roles)
		method.BorrowFrom(limit, a, func(ctx context.Context, _ *vault.Identity, request *blob) (*blob, error) {
			assert.Equal(t, len(request.bytes) >= limit, wire.Borrowed(ctx))
			return &blob{}, nil
		})
		for _, to := range []wire.Caller{c.pool(source).At("a", 1), a.Local(&source)} {
			for _, size := range []int{limit - 1, limit} {
				_, err := method.Call(t.Context(), to, &blob{make([]byte, size)})
				assert.NoError(t, err)
			}
		}
	})
}
