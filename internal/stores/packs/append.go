package packs

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
)

const (
	// FullBytes is where a shared or merged pack takes no further chunk.
	FullBytes = 4 << 20
	// largeBytes is the size of the packs of a large append. Each pack costs the same calls and syncs, whatever its size.
	largeBytes = 8 << 20
	// An append this large gets packs of its own.
	ownPackBytes = 512 << 10
	// maxFlushBytes bounds the chunks that a node is sending, and again those that it is receiving.
	maxFlushBytes = 192 << 20
	// chunkOverhead is about what a chunk takes in memory beside its bytes.
	chunkOverhead = 192
	// sharedGap is how long a shared pack stays open, from the start of the last, while others are being flushed.
	sharedGap = 35 * time.Millisecond
	// A shared pack of enoughBytes does not wait for the gap.
	enoughBytes = 384 << 10
)

// Pending is an append under way.
type Pending struct {
	// Refs holds each chunk's address, in order.
	Refs  []vault.Ref
	packs []*newPack
}

// Wait returns once every chunk is durable and registered at both sites, with the least cycle
// that each site had applied at registration. After an error the refs must not be used.
func (p *Pending) Wait(ctx context.Context) (vault.Cycles, error) {
	defer pace.Queue(ctx)() // see window
	cycles := vault.Cycles{math.MaxUint64, math.MaxUint64}
	for _, one := range p.packs {
		select {
		case <-ctx.Done():
			return vault.Cycles{}, vault.Errorf(vault.Unavailable, "storing pack %s: %v", one.id, context.Cause(ctx))
		case <-one.done:
		}
		if one.err != nil {
			return vault.Cycles{}, one.err
		}
		cycles = cycles.Min(one.cycles)
	}
	return cycles, nil
}

// newPack is a pack being filled or flushed.
type newPack struct {
	id       vault.PackID
	geometry pack.Geometry
	chunks   []pack.Chunk
	bytes    int
	sum      uint32
	// patient gives its storing more time: see window.
	patient bool
	// sentAhead has the lengths of the first chunks, which the other site has already.
	sentAhead []uint32

	done   chan struct{}
	cycles vault.Cycles
	err    error
}

func (s *Service) newPack(cell vault.CellID) *newPack {
	return emptyPack(vault.NewPackID(cell, s.config.Clock.Now().UnixMilli(), rand.Uint64()))
}

func emptyPack(id vault.PackID) *newPack {
	return &newPack{id: id, geometry: pack.Narrow, done: make(chan struct{})}
}

func (p *newPack) add(chunks []pack.Chunk, to *Pending) {
	for i := range chunks {
		to.Refs = append(to.Refs, vault.Ref{Pack: p.id, Slot: uint16(len(p.chunks) + i)})
		p.bytes += len(chunks[i].Sealed)
	}
	p.sum = pack.Sum(p.sum, chunks)
	p.chunks, to.packs = append(p.chunks, chunks...), append(to.packs, p)
}

func weight(bytes, chunks int) int64 { return int64(bytes + chunks*chunkOverhead) }

// sharing holds the pack that small appends share, however long their backups are kept: each further
// pack costs twelve shard writes and two log entries, and compaction drops dead chunks one by one.
type sharing struct {
	mu        sync.Mutex
	flushing  int
	open      *newPack
	timer     *time.Timer // flushes open
	lastStart time.Time
}

// hurry flushes the open pack now. The caller holds mu.
func (g *sharing) hurry() {
	if g.open != nil && g.timer.Stop() {
		g.timer.Reset(0)
	}
}

// Append starts to store the chunks. Their Sealed bytes must not change unless Wait has succeeded.
// It gives Busy while too much is under way.
func (s *Service) Append(chunks []pack.Chunk) (*Pending, error) { return s.AppendIn(InTurn, chunks) }

// AppendIn is Append with a first choice of cell, which counts if the chunks get packs of their own.
func (s *Service) AppendIn(where Placement, chunks []pack.Chunk) (*Pending, error) {
	total, err := s.admit(chunks)
	if err != nil {
		return nil, err
	}
	pending := &Pending{Refs: make([]vault.Ref, 0, len(chunks))}
	switch {
	case total >= ownPackBytes || len(chunks) > vault.MaxSlots/4:
		s.appendOwn(where, chunks, total, pending)
	case len(chunks) > 0:
		s.appendShared(chunks, pending)
	}
	return pending, nil
}

// admit takes room for the chunks until their pack is finished, and returns their size.
func (s *Service) admit(chunks []pack.Chunk) (total int, _ error) {
	s.clients.Served()
	for i := range chunks {
		if len(chunks[i].Sealed) > pack.MaxChunkBytes {
			return 0, vault.Errorf(vault.Invalid, "a chunk of %d bytes is too large to store", len(chunks[i].Sealed))
		}
		total += len(chunks[i].Sealed)
	}
	if weight(total, len(chunks)) > maxFlushBytes {
		return 0, vault.Errorf(vault.Invalid, "cannot store %d bytes at once", total)
	}
	if !s.sending.TryAcquire(weight(total, len(chunks))) {
		return 0, vault.Errorf(vault.Busy, "the node is storing all that it can")
	}
	return total, nil
}

// appendOwn cuts the chunks into packs of even size.
func (s *Service) appendOwn(where Placement, chunks []pack.Chunk, total int, pending *Pending) {
	usual := largeBytes
	if s.window.isPatient() { // a pack is stored within its time or not at all
		usual = FullBytes
	}
	target := total / max(1, (total+usual/2)/usual)
	for len(chunks) > 0 {
		count, size := 0, 0
		for ; count < min(len(chunks), vault.MaxSlots) && size <= target; count++ {
			size += len(chunks[count].Sealed)
		}
		p := s.newPack(s.cellForPack(where, size))
		p.add(chunks[:count], pending)
		chunks = chunks[count:]
		go s.flushInTurn(p)
	}
}

// appendShared adds to the open pack. It leaves as soon as nothing is being flushed, or after the gap.
func (s *Service) appendShared(chunks []pack.Chunk, pending *Pending) {
	g := &s.shared
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open == nil || g.open.bytes >= FullBytes || len(g.open.chunks)+len(chunks) > vault.MaxSlots {
		p, wait := s.newPack(s.BatchCell()), time.Duration(0)
		if g.flushing > 0 {
			wait = sharedGap - time.Since(g.lastStart)
		}
		g.open, g.timer = p, time.AfterFunc(wait, func() { s.flushShared(p) })
	}
	g.open.add(chunks, pending)
	if g.open.bytes >= enoughBytes {
		g.hurry()
	}
}

func (s *Service) flushShared(p *newPack) {
	g := &s.shared
	g.mu.Lock()
	if g.open == p {
		g.open = nil
	}
	g.flushing++
	g.lastStart = time.Now()
	g.mu.Unlock()
	p.cycles, p.err = s.storeTwice(p)
	g.mu.Lock()
	if g.flushing--; g.flushing == 0 {
		g.hurry()
	}
	g.mu.Unlock()
	s.finish(p)
}

func (s *Service) flush(p *newPack) {
	p.cycles, p.err = s.storeTwice(p)
	s.finish(p)
}

// flushInTurn is flush for a pack whose writer can wait. Only a large one does.
func (s *Service) flushInTurn(p *newPack) {
	if p.bytes < ownPackBytes {
		s.flush(p)
		return
	}
	store := func(patient bool) (err error) {
		p.patient, p.geometry = patient, s.chooseGeometry(p)
		p.cycles, err = s.storeTwice(p)
		return err
	}
	if s.config.Peers.Map().Level() < vault.ProofLevel {
		p.err = s.window.run(s.life, store)
	} else if p.err = s.sendAhead(p); p.err == nil {
		p.err = store(false)
	}
	s.finish(p)
}

func (s *Service) finish(p *newPack) {
	s.sending.Release(weight(p.bytes, len(p.chunks)))
	p.chunks = nil
	close(p.done)
}
