package wire_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestAReplyOnLoanKeepsItsBytesUntilItIsReturned(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, a *server) {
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
