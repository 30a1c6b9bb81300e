package wire

import (
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Limits of what a server works on at once. Nodes, restores and other clients' calls have a
// budget each, so a crowd of backups starves neither restores nor the cluster's own traffic.
var (
	clientLimits           = load{calls: 16 << 10, bytes: 1 << 30}
	clientConnectionLimits = load{calls: 4 << 10, bytes: 256 << 20}
	nodeLimits             = load{calls: 64 << 10, bytes: 2 << 30}
	nodeConnectionLimits   = load{calls: 16 << 10, bytes: 512 << 20}
)

const (
	// While clients are being refused for want of room, one that has been stuck in a message
	// for evictAfter loses its connection. They are looked for every evictGap at most.
	evictAfter = 2 * time.Second
	evictGap   = evictAfter / 8
	// A read's reply of sheddableBytes or more is dropped if there is no room for it.
	sheddableBytes = 32 << 10
)

var errOverloaded = vault.Errorf(vault.Busy, "the node is overloaded")

// load is an amount of work in flight.
type load struct{ calls, bytes int64 }

type budget struct {
	limit        load
	calls, bytes atomic.Int64
	crawling     atomic.Int64 // those of the bytes whose requests arrive slowly
}

func (b *budget) fits(bytes int) bool {
	return b.calls.Load() < b.limit.calls && b.bytes.Load()+int64(bytes) <= b.limit.bytes
}

// overdraws adds the bytes, and reports whether the budget was past its limit without them.
func (b *budget) overdraws(bytes int) bool {
	return b.bytes.Add(int64(bytes))-int64(bytes) > b.limit.bytes
}

func (b *budget) add(calls, bytes int) {
	b.calls.Add(int64(calls))
	b.bytes.Add(int64(bytes))
}

// budgetFor returns the budget that a call shares with those of other connections.
func (s *Server) budgetFor(from *vault.Identity, method Spec) *budget {
	switch {
	case from.Has(vault.RoleNode):
		return &s.nodes
	case method.Is(Restore):
		return &s.reads
	}
	return &s.clients
}

// evictStalled wins back the room of clients that have stopped sending a request or taking a reply.
// One that wakes finds its connection closed, and repeats the call.
func (s *Server) evictStalled() {
	s.evictions.Do(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		for conn, c := range s.open {
			if c != nil && (c.receiving.lasted(evictAfter) || c.socket.flushing.lasted(evictAfter)) {
				go func() { _ = conn.Close() }()
			}
		}
	})
}

// stopwatch times a wait for the other end, for another goroutine to read.
type stopwatch struct{ since atomic.Int64 }

// epoch makes a reading of the monotonic clock a number.
var epoch = time.Now()

func (w *stopwatch) start() { w.since.Store(int64(time.Since(epoch)) | 1) }
func (w *stopwatch) stop()  { w.since.Store(0) }

func (w *stopwatch) lasted(d time.Duration) bool {
	since := time.Duration(w.since.Load())
	return since != 0 && time.Since(epoch)-since >= d
}
