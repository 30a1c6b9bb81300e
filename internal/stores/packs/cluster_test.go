package packs

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/kv"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

const cellNodes = 8

// cluster is two sites of services on disks in memory. Node i of a cell's east half is nodes[i].
type cluster struct {
	testing.TB
	net   *testnet.Net
	nodes []*testNode
	index [vault.Sites]fakeIndex
}

type testNode struct {
	*Service
	peer     *testnet.Node
	log      laggingLog
	disk     vfs.FS
	dir      string
	capacity int64
	halt     func()
	// hung, while held, stops the node's handlers as a paused process would.
	mu   sync.Mutex
	hung chan struct{}
}

// Register lets a test hang the node.
func (n *testNode) Register(route wire.Route) {
	serve := route.Serve
	route.Serve = func(ctx context.Context, from *vault.Identity, request wire.Message) (wire.Message, error) {
		n.mu.Lock()
		hung := n.hung
		n.mu.Unlock()
		if hung != nil {
			select {
			case <-hung:
			case <-ctx.Done():
				return nil, vault.Errorf(vault.Unknown, "no answer")
			}
		}
		return serve(ctx, from, request)
	}
	n.peer.Register(route)
}

func (n *testNode) hang() (resume func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hung = make(chan struct{})
	return sync.OnceFunc(func() { close(n.hung) })
}

// laggingLog gives snapshots of an old state, once it has one, until the next Barrier.
type laggingLog struct {
	rsm.Log
	old atomic.Pointer[kv.Reader]
}

func (l *laggingLog) Snapshot() (kv.Reader, func()) {
	if old := l.old.Load(); old != nil {
		return *old, func() {}
	}
	return l.Log.Snapshot()
}

func (l *laggingLog) Barrier(ctx context.Context) error {
	l.old.Store(nil)
	return l.Log.Barrier(ctx)
}

type fakeIndex struct{ dropped sync.Map }

func (f *fakeIndex) Duplicates(context.Context) refset.Set { return nil }

func (f *fakeIndex) Drop(_ context.Context, ids []vault.ChunkID, refs []vault.Ref) error {
	for i, id := range ids {
		f.dropped.Store(id, refs[i])
	}
	return nil
}

func newCluster(tb testing.TB, cells int, options ...func(*testNode)) *cluster {
	tb.Helper()
	c := &cluster{TB: tb, net: testnet.New(tb.Context(), cells, cellNodes, map[rsm.Machine]rsm.Apply{rsm.Packdir: packdir.Apply})}
	for _, peer := range c.net.Nodes {
		n := &testNode{peer: peer, log: laggingLog{Log: peer.Log}, disk: disktest.New(), dir: "/data/shards"}
		for _, option := range options {
			option(n)
		}
		c.nodes = append(c.nodes, n)
	}
	for i := range c.nodes {
		c.start(i)
	}
	tb.Cleanup(func() {
		for _, n := range c.nodes {
			n.halt()
		}
	})
	return c
}

func (c *cluster) start(i int) {
	n := c.nodes[i]
	service, err := New(Config{
		Peers: n.peer, Server: n, Log: &n.log, FS: n.disk, Dir: n.dir, Clock: new(clock.Wall),
		Logger: slog.New(slog.DiscardHandler), Index: &c.index[n.peer.Self().Site], Capacity: n.capacity,
	})
	require.NoError(c, err)
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	n.Service, n.halt = service, sync.OnceFunc(func() {
		n.peer.Down.Store(true)
		cancel()
		running.Wait()
		require.NoError(c, service.Close())
	})
	n.peer.Down.Store(false)
	running.Go(func() { _ = service.Run(ctx) })
}

func randomChunks(count, size int) []pack.Chunk {
	random := rand.NewChaCha8([32]byte{byte(rand.Uint32()), byte(rand.Uint32()), byte(rand.Uint32()), byte(rand.Uint32())})
	chunks := make([]pack.Chunk, count)
	for i := range chunks {
		chunks[i].Sealed = make([]byte, size/2+rand.N(size+1))
		_, _ = random.Read(chunks[i].Sealed)
		_, _ = random.Read(chunks[i].ID[:])
	}
	return chunks
}

// stored is chunks and where they went.
type stored struct {
	chunks []pack.Chunk
	refs   []vault.Ref
}

func (c *cluster) tryStore(via int, chunks []pack.Chunk) (stored, error) {
	pending, err := c.nodes[via].Append(chunks)
	if err != nil {
		return stored{}, err
	}
	_, err = pending.Wait(c.Context())
	return stored{chunks, pending.Refs}, err
}

func (c *cluster) store(via, count, size int) stored {
	c.Helper()
	s, err := c.tryStore(via, randomChunks(count, size))
	require.NoError(c, err)
	return s
}

func (c *cluster) mustRead(via int, s stored) {
	c.Helper()
	sealed, err := c.nodes[via].Read(c.Context(), s.refs, Restore)
	require.NoError(c, err)
	require.Len(c, sealed, len(s.refs))
	for i := range sealed {
		require.NotNil(c, sealed[i], "chunk %d", i)
		require.Equal(c, s.chunks[i].Sealed, sealed[i], "chunk %d", i)
	}
}
