// Package packstest runs the services of packages packs and repair on many nodes in memory. Only tests import it.
package packstest

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/doubt"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/repair"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// CellNodes is the size of a cell.
const CellNodes = 8

// Cluster is two sites of services on disks in memory. Node i of a cell's east half is Nodes[i].
type Cluster struct {
	testing.TB
	Net   *testnet.Net
	Nodes []*Node
	Index [vault.Sites]fakeIndex
}

// Node is one node, whose disk outlasts its services.
type Node struct {
	*packs.Service
	Doubt    *doubt.Disk
	Repair   *repair.Service
	Peer     *testnet.Node
	Log      laggingLog
	FS       vfs.FS
	Dir      string
	Capacity int64
	MaxJobs  int // as in repair.Config
	Halt     func()
	// Copying has the node take its cell to be copying from the twin.
	Copying atomic.Bool
	// Delay is how long each call waits for its handler.
	Delay atomic.Int64
	// hung, while held, stops the node's handlers as a paused process would.
	mu   sync.Mutex
	hung chan struct{}
}

// Register lets a test hang the node.
func (n *Node) Register(route wire.Route) {
	serve := route.Serve
	route.Serve = func(ctx context.Context, from *vault.Identity, request wire.Message) (wire.Message, error) {
		if delay := time.Duration(n.Delay.Load()); delay > 0 && !pace.Sleep(ctx, delay) {
			return nil, vault.Errorf(vault.Unknown, "no answer")
		}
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
	n.Peer.Register(route)
}

// Hang keeps the node from answering until resume.
func (n *Node) Hang() (resume func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hung = make(chan struct{})
	return sync.OnceFunc(func() { close(n.hung) })
}

// laggingLog gives snapshots of an old state, once it has one, until the next Barrier or Propose.
type laggingLog struct {
	rsm.Log
	Old atomic.Pointer[rsm.Reader]
}

func (l *laggingLog) Snapshot() (rsm.Reader, func()) {
	if old := l.Old.Load(); old != nil {
		return *old, func() {}
	}
	return l.Log.Snapshot()
}

func (l *laggingLog) Barrier(ctx context.Context) error {
	l.Old.Store(nil)
	return l.Log.Barrier(ctx)
}

func (l *laggingLog) Propose(ctx context.Context, machine rsm.Machine, command []byte) ([]byte, error) {
	l.Old.Store(nil)
	return l.Log.Propose(ctx, machine, command)
}

type fakeIndex struct{ Dropped sync.Map }

func (f *fakeIndex) Duplicates(context.Context) refset.Set { return nil }

func (f *fakeIndex) Drop(_ context.Context, ids []vault.ChunkID, refs []vault.Ref) error {
	for i, id := range ids {
		f.Dropped.Store(id, refs[i])
	}
	return nil
}

// New starts a cluster, which ends with the test.
func New(tb testing.TB, cells int, options ...func(*Node)) *Cluster {
	tb.Helper()
	return NewSized(tb, cells, CellNodes, options...)
}

// NewSized is New with cells of another size. East, West and what uses them do not apply to it.
func NewSized(tb testing.TB, cells, cellNodes int, options ...func(*Node)) *Cluster {
	tb.Helper()
	c := &Cluster{TB: tb, Net: testnet.New(tb.Context(), cells, cellNodes, map[rsm.Machine]rsm.Apply{rsm.Packdir: packdir.Apply})}
	for _, peer := range c.Net.Nodes {
		n := &Node{Peer: peer, Log: laggingLog{Log: peer.Log}, FS: disktest.New(), Dir: "/data/shards"}
		for _, option := range options {
			option(n)
		}
		c.Nodes = append(c.Nodes, n)
	}
	for i := range c.Nodes {
		c.Start(i)
	}
	tb.Cleanup(func() {
		for _, n := range c.Nodes {
			n.Halt()
		}
	})
	return c
}

// Start starts a node that was halted.
func (c *Cluster) Start(i int) {
	n := c.Nodes[i]
	logger, wall := slog.New(slog.DiscardHandler), new(clock.Wall)
	service, err := packs.New(packs.Config{
		Peers: n.Peer, Server: n, Log: &n.Log, FS: n.FS, Dir: n.Dir, Clock: wall, Logger: logger, Capacity: n.Capacity,
		Whole: func() bool { return !n.Copying.Load() },
		Level: func() vault.Level { return n.Peer.Map().Level() },
	})
	require.NoError(c, err)
	n.Doubt = doubt.Open(doubt.Config{FS: n.FS, Folders: []string{n.FS.PathDir(n.Dir)}, Logger: logger})
	upkeep := repair.New(repair.Config{
		Peers: n.Peer, Server: n, Log: &n.Log, Clock: wall, Logger: logger, Packs: service, Index: &c.Index[n.Peer.Self().Site], Reached: c.reached,
		MaxJobs: n.MaxJobs, Doubt: n.Doubt,
	})
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	n.Service, n.Repair, n.Halt = service, upkeep, sync.OnceFunc(func() {
		n.Peer.Down.Store(true)
		cancel()
		running.Wait()
		require.NoError(c, errors.Join(upkeep.Close(), service.Close()))
	})
	n.Peer.Down.Store(false)
	running.Go(func() { _ = upkeep.Run(ctx) })
}

// reached stands in for the catalogs: backups reach the chunks that both sites keep.
func (c *Cluster) reached(_ context.Context, among refset.Set) (refset.Set, error) {
	reached := among.Clone()
	for _, n := range c.Nodes {
		n.Peer.Log.View(func(r rsm.Reader) {
			for id, slots := range reached {
				if p := packdir.Get(r, id); p != nil {
					reached[id] = slots.And(p.KeptSlots())
				} else if id.Cell() == n.Peer.Self().CellID() {
					delete(reached, id)
				}
			}
		})
	}
	return reached, nil
}

// RandomChunks returns chunks of about that size.
func RandomChunks(count, size int) []pack.Chunk {
	random := rand.NewChaCha8([32]byte{byte(rand.Uint32()), byte(rand.Uint32()), byte(rand.Uint32()), byte(rand.Uint32())})
	chunks := make([]pack.Chunk, count)
	for i := range chunks {
		chunks[i].Sealed = make([]byte, size/2+rand.N(size+1))
		_, _ = random.Read(chunks[i].Sealed)
		_, _ = random.Read(chunks[i].ID[:])
	}
	return chunks
}

// Stored is chunks and where they went.
type Stored struct {
	Chunks []pack.Chunk
	Refs   []vault.Ref
}

// TryStore appends through a node, and waits.
func (c *Cluster) TryStore(via int, chunks []pack.Chunk) (Stored, error) {
	pending, err := c.Nodes[via].Append(chunks)
	if err != nil {
		return Stored{}, err
	}
	_, err = pending.Wait(c.Context())
	return Stored{chunks, pending.Refs}, err
}

// Store stores random chunks.
func (c *Cluster) Store(via, count, size int) Stored {
	c.Helper()
	s, err := c.TryStore(via, RandomChunks(count, size))
	require.NoError(c, err)
	return s
}

// MustRead reads the chunks back through a node.
func (c *Cluster) MustRead(via int, s Stored) {
	c.Helper()
	sealed, err := c.Nodes[via].Read(c.Context(), s.Refs, packs.Restore)
	require.NoError(c, err)
	require.Len(c, sealed, len(s.Refs))
	for i := range sealed {
		require.NotNil(c, sealed[i], "chunk %d", i)
		require.Equal(c, s.Chunks[i].Sealed, sealed[i], "chunk %d", i)
	}
}

// West is the first node of the first cell's twin.
const West = CellNodes
