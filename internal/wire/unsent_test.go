package wire_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/wire"
)

type countedBlob struct {
	blob
	encoded *atomic.Int64
}

func (b *countedBlob) MarshalToSizedBufferVT(dst []byte) (int, error) {
	b.encoded.Add(1)
	return b.blob.MarshalToSizedBufferVT(dst)
}

func TestLargeCallsAreNotEncodedUntilTheyCanBeSent(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *wire.Memory, _ *server) {
		config := c.poolConfig(source)
		config.MaxUnsentBytes, config.Patience = wire.MaxMessageBytes, time.Hour
		pool := wire.NewPool(config)
		defer pool.Close()
		request := &countedBlob{blob{make([]byte, wire.MaxMessageBytes/4)}, new(atomic.Int64)}
		send := func(ctx context.Context, address string) error {
			return pool.At(address, 1).Call(ctx, sink.Name, request, &blob{})
		}
		for range 10 { // calls that fail give their room back
			require.Error(t, send(t.Context(), "nowhere"))
		}
		request.encoded.Store(0)

		resume := network.Pause("a")
		var calls sync.WaitGroup
		for range 10 {
			calls.Go(func() { assert.NoError(t, send(t.Context(), "a")) })
		}
		synctest.Wait()
		require.EqualValues(t, 4, request.encoded.Load())
		resume()
		calls.Wait()
	})
}
