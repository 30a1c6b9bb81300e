package backup

import (
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// putBytes is the size of a full Put, which becomes one pack.
	putBytes = 4 << 20
	// Puts are of largePutBytes, which costs the nodes less for each byte, while the budget holds leastLargePuts of them.
	// It does only once puts have been quick for a while.
	largePutBytes  = api.MaxBatchBytes
	leastLargePuts = 6
	// The budget starts at firstSendBudget. It grows with each put that is answered within slowPut and shrinks with
	// each other, since more puts would then only queue, at the link or at a node, in front of other backups' calls.
	firstSendBudget = 24 << 20
	slowPut         = 500 * time.Millisecond
	// maxFragmentSealers bounds the memory of their compressors.
	maxFragmentSealers = 6
)

// packer gathers chunks from many batches, first into full queries and then into full puts.
// So calls and packs follow the bytes that are new, however thinly they are spread over the source.
type packer struct {
	run    *run
	budget *budget
	// cached marks chunks of the tree, which the next backup will read.
	cached          bool
	plain, sealed   gatherer
	queries         querier
	splitter        splitter
	puts            sync.WaitGroup
	hasPut          bool // guarded as sealed is
	fragmentSealers chan struct{}
}

func (r *run) newPacker(budgetBytes int) *packer {
	p := &packer{run: r, budget: newBudget(budgetBytes), fragmentSealers: make(chan struct{}, maxFragmentSealers)}
	p.budget.resize(-budgetBytes, firstSendBudget)
	p.plain = gatherer{packer: p, size: func() int { return r.blockBytes }, gaps: true, next: p.queries.add}
	p.queries.packer, p.splitter.run = p, r
	p.sealed = gatherer{packer: p, size: p.putSize, next: p.startPut}
	return p
}

func (p *packer) putSize() int {
	if rate := p.run.BytesPerSecond; rate > 0 { // a put leaves in one burst
		return int(min(putBytes, max(rate/4, minBlockBytes)))
	}
	if p.budget.size() >= leastLargePuts*largePutBytes {
		return largePutBytes
	}
	if !p.cached && p.run.last.isTaking() { // so that a backup of a few MB makes one pack
		return largePutBytes - api.MaxDraftBytes - lastTreeBytes
	}
	return putBytes
}

// add copies the chunks, and settles them by the time that they have filled a put, or after flush.
func (p *packer) add(wants []want) { p.plain.add(wants) }

// flush sends off all that was added. No add may be under way.
func (p *packer) flush() {
	p.ask()
	p.sealed.flush()
}

// ask settles or seals all that was added. What fills no query is offered to the Save.
func (p *packer) ask() {
	save := &p.run.save
	if rest := p.plain.open; rest != nil && save.hasRoomFor(rest.wants) && p.splitter.splitForSave(rest) && save.take(rest.wants) {
		p.plain.open = nil
		p.free(rest)
	}
	p.plain.flush()
	p.queries.finish()
}

// finish settles all that was added, and returns when no call is under way. What fills no put is offered to the backup's last.
func (p *packer) finish() {
	p.ask()
	// Only one of the two gives out draft refs.
	// The last put waits for all the others. That would cost each part of an object a further trip to the other site.
	if rest := p.sealed.open; rest != nil && !p.run.save.holds() && (p.run.Object == nil || !p.hasPut) && p.run.last.take(rest.wants) {
		p.sealed.open = nil
		p.free(rest)
	}
	p.sealed.flush()
	p.puts.Wait()
}

func (p *packer) free(g *group) {
	size := len(g.buffer.Bytes)
	p.run.release(g.buffer)
	p.budget.add(-size)
}

// seal seals the chunks that the cluster lacks, each over its own plain bytes and its gap.
func (p *packer) seal(lacking []want) {
	if len(lacking) == 0 {
		return
	}
	if slices.ContainsFunc(lacking, func(w want) bool { return w.isFragment }) {
		p.fragmentSealers <- struct{}{}
		defer func() { <-p.fragmentSealers }()
	}
	scratch := buf.Take(p.run.cutter.Max() + chunk.Overhead)
	for i, w := range lacking {
		sealed := p.run.sealOne(scratch.Bytes[:0], w)
		if p.cached && !tree.IsFragmentList(w.bytes) {
			p.run.Cache.Put(w.Key.ID(), slices.Clone(sealed))
		}
		lacking[i].bytes = append(w.bytes[:0], sealed...)
	}
	p.run.release(scratch)
}

func (p *packer) startPut(g *group) {
	p.hasPut = true
	p.puts.Go(func() {
		p.put(g)
		p.free(g)
	})
}

func (p *packer) put(g *group) {
	began, change := time.Now(), len(g.buffer.Bytes)
	if p.run.sender.put(g.buffer.Bytes[:g.used], g.wants); time.Since(began) > slowPut {
		change = -change
	}
	p.budget.resize(change, leastSendBudget)
}

// group is chunks that were copied into one buffer.
type group struct {
	buffer *buf.Buffer
	used   int
	wants  []want
}

// gatherer fills one group after another, and hands each to next, which frees it later and must not wait.
type gatherer struct {
	*packer
	size func() int // of the next group
	gaps bool       // each chunk gets room to be sealed in place, whole or as fragments
	next func(*group)

	mu   sync.Mutex
	open *group
}

// add keeps the chunks together, so that neighbours in a file are neighbours in a pack.
func (g *gatherer) add(wants []want) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, w := range wants {
		need := len(w.bytes)
		if g.gaps && w.hint == neverSplit {
			need += chunk.Overhead
		} else if g.gaps {
			need += chunk.Overhead * g.run.cutter.MostFragments(need)
		}
		if g.open != nil && (g.open.used+need > len(g.open.buffer.Bytes) || len(g.open.wants) == api.MaxBatchChunks) {
			g.dispatch()
		}
		if g.open == nil {
			g.open = &group{buffer: buf.Take(max(g.size(), need))}
			g.budget.add(len(g.open.buffer.Bytes))
		}
		room := g.open.buffer.Bytes[g.open.used:][:0:need]
		g.open.wants, g.open.used = append(g.open.wants, want{w.pending, append(room, w.bytes...)}), g.open.used+need
	}
}

func (g *gatherer) flush() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open != nil {
		g.dispatch()
	}
}

func (g *gatherer) dispatch() {
	full := g.open
	g.open = nil
	g.next(full)
}
