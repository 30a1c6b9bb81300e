package wire_test

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// wiped is a reply in parts, whose memory is overwritten as soon as it is spent.
type wiped struct {
	blob
	partBytes int
	spent     *atomic.Int32
}

func (w *wiped) Lend() (wire.Message, [][]byte) {
	return &blob{}, slices.Collect(slices.Chunk(w.bytes, w.partBytes))
}

func (w *wiped) Spent() {
	clear(w.bytes)
	w.spent.Add(1)
}

var serveWiped = wire.NewMethod[blob, wiped](other.Name, other.Roles, other.Traits)

func TestAReplyIsSpentOnceAndOnlyAfterItHasLeft(t *testing.T) {
	content := bytes.Repeat([]byte("seven b"), 1<<20)
	for _, partBytes := range []int{100, 70_000, len(content)} {
		simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, a *server) {
			var spent atomic.Int32
			serveWiped.Handle(a, func(context.Context, *vault.Identity, *blob) (*wiped, error) {
				return &wiped{blob{bytes.Clone(content)}, partBytes, &spent}, nil
			})
			reply, err := other.Call(t.Context(), c.pool(source).At("a", 1), &blob{})
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, reply.bytes))
			synctest.Wait()
			require.EqualValues(t, 1, spent.Load())
		})
	}
}

func TestAReplyWhoseCallerHasGoneIsSpent(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster, _ *testnet.Memory, a *server) {
		var spent atomic.Int32
		pool := c.pool(source)
		serveWiped.Handle(a, func(context.Context, *vault.Identity, *blob) (*wiped, error) {
			pool.Close()
			return &wiped{blob{make([]byte, 8<<20)}, 1 << 20, &spent}, nil
		})
		_, err := other.Call(t.Context(), pool.At("a", 1), &blob{})
		require.Error(t, err)
		time.Sleep(time.Second)
		require.EqualValues(t, 1, spent.Load())
	})
}

func TestALentFieldArrivesWithAllTheOthers(t *testing.T) {
	sent := &packs.StoreRequest{
		Pack: []byte("pack"), Sum: 7, Patient: true, Sealed: [][]byte{make([]byte, 70_000), nil, []byte("last")},
	}
	rest, parts := wire.LendField(sent, "sealed")
	require.Less(t, rest.SizeVT(), 100)
	require.Same(t, &sent.Sealed[0][0], &parts[1][0])

	encoded := make([]byte, rest.SizeVT())
	_, err := rest.MarshalToSizedBufferVT(encoded)
	require.NoError(t, err)
	received := new(packs.StoreRequest)
	require.NoError(t, received.UnmarshalVTUnsafe(slices.Concat(encoded, bytes.Join(parts, nil))))
	require.True(t, proto.Equal(sent, received))
}
