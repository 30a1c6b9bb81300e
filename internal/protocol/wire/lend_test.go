package wire_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestLentBytesArriveAndAreFreeWhenTheCallReturns(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, a *server) {
		received := make(chan *api.PutRequest, 1)
		api.Put.Handle(a, func(_ context.Context, _ *vault.Identity, request *api.PutRequest) (*api.PutReply, error) {
			received <- request.CloneVT()
			return &api.PutReply{}, nil
		})
		pool := c.pool(source)
		request := &api.PutRequest{Upload: []byte("id"), Keys: []byte("keys"), Lengths: []uint32{1, 2}}
		for _, size := range []int{10, 1 << 20, 8 << 20} {
			request.Sealed = bytes.Repeat([]byte{byte(size), 2}, size/2)
			_, err := api.Put.Call(t.Context(), pool.At("a", 1), request)
			require.NoError(t, err)
			require.True(t, proto.Equal(request, <-received))
			clear(request.Sealed)
		}

		_, err := api.Put.Call(t.Context(), pool.At("nowhere", 1), request)
		requireKind(t, vault.Unavailable, err)
		_, err = api.Put.Call(t.Context(), pool.At("a", 1), &api.PutRequest{Sealed: make([]byte, wire.MaxMessageBytes)})
		requireKind(t, vault.Invalid, err)
		defer network.Pause("a")()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err = api.Put.Call(ctx, pool.At("a", 1), request)
		requireKind(t, vault.Unknown, err)
		require.NoError(t, ctx.Err(), "a paused node gives the bytes back")
		clear(request.Sealed)
	})
}

func TestACallThatLeavesItsNodeReadsItsBytesNoMore(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, network *testnet.Memory, a *server) {
		api.Put.Handle(a, func(_ context.Context, _ *vault.Identity, request *api.PutRequest) (*api.PutReply, error) {
			assert.False(t, bytes.Contains(request.Sealed, []byte{0}), "bytes were sent after their buffer was used again")
			return &api.PutReply{}, nil
		})
		node, request := c.pool(source).At("a", 1), &api.PutRequest{Sealed: bytes.Repeat([]byte{1}, 8<<20)}
		_, err := api.Put.Call(t.Context(), node, request)
		require.NoError(t, err)
		resume := network.Pause("a")
		ctx, cancel := context.WithTimeoutCause(t.Context(), 100*time.Millisecond, wire.ErrLeft)
		defer cancel()
		_, err = api.Put.Call(ctx, node, request)
		requireKind(t, vault.Unknown, err)
		clear(request.Sealed)
		resume()
		time.Sleep(time.Second)
		require.False(t, node.Down())
	})
}
