package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// seekingCell has one pack on six nodes, whose disks each serve one read at a time.
func seekingCell(t *testing.T, seek func(node int) time.Duration) (fetch func(context.Context) time.Duration, reads *[vault.PackShards]atomic.Int64) {
	net, id, reads := testnet.New(t.Context(), 1, 8, nil), vault.NewPackID(0, 1, 1), new([vault.PackShards]atomic.Int64)
	var nodes []uint32
	for i, raw := range pack.Narrow.Split(nil, id, firstSlot, []pack.Chunk{{Sealed: make([]byte, 100)}}) {
		arm := make(chan struct{}, 1)
		s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				arm <- struct{}{}
				time.Sleep(seek(i))
				reads[i].Add(1)
				<-arm
			}
			return nil
		})), testDir)
		require.NoError(t, s.Put(t.Context(), raw, 1, false))
		s.Serve(net.Nodes[i])
		nodes = append(nodes, net.Nodes[i].Self().Id)
	}
	t.Cleanup(func() { time.Sleep(time.Minute) }) // a read of parity may outlast its fetch
	cell := NewCell(net.Nodes[7])
	return func(ctx context.Context) time.Duration {
		began, w := time.Now(), &Want{Pack: id, Nodes: nodes, Geometry: pack.Narrow, Slots: firstSlot}
		assert.NoError(t, cell.Fetch(ctx, []*Want{w}, Enough))
		assert.True(t, w.Complete())
		return time.Since(began)
	}, reads
}

func TestACriticalReadPassesThoseThatWaitForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seek = 5 * time.Millisecond
		fetch, _ := seekingCell(t, func(int) time.Duration { return seek })
		var others sync.WaitGroup
		for range 100 {
			others.Go(func() { fetch(t.Context()) })
		}
		synctest.Wait()
		require.LessOrEqual(t, fetch(Critical(t.Context())), (ordinaryGets+1)*seek)
		others.Wait()
	})
}

func TestDisksThatAreAllBusyAreNotAskedForParityToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stuck atomic.Bool
		fetch, reads := seekingCell(t, func(node int) time.Duration {
			switch {
			case node == 0 && stuck.Load():
				return 5 * time.Second
			case node == 0:
				return 300 * time.Millisecond
			}
			return 100 * time.Millisecond
		})
		for range 4 * usualMemory {
			fetch(t.Context())
		}
		parity := reads[vault.PackDataShards].Load()
		for range 20 {
			fetch(t.Context())
		}
		require.Equal(t, parity, reads[vault.PackDataShards].Load())
		stuck.Store(true)
		require.Less(t, fetch(t.Context()), time.Second)
		time.Sleep(5 * time.Second)
	})
}
