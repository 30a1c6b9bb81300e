package fetch

import (
	"context"
	"os"
	"sync"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/client/cache"
)

// After a year of nights, a step takes a chunk or two from each of hundreds of packs. To read each of those once, far more
// must come early than memory holds. So the rest spills, still sealed, into a scratch file that has a region for each coming step.
// What cannot be written there, or read back, is fetched again in its turn.

const (
	// A step spills only if it needs so many packs. With fewer, its own share of each is worth the seeks.
	scatteredPacks = 64
	// A region holds about all of a step, and there are about as many as the steps that are listed ahead.
	regionBytes, regions = 16 << 20, 128
	// portionBytes is about how much a step has in memory at a time of the packs that spill.
	portionBytes = 8 << 20
)

// scratch is a plan's file.
type scratch struct {
	file    *os.File // nil if none could be had
	owners  [regions]*Step
	closing sync.Once
}

// relay is a use of a pack that spills.
type relay struct {
	use
	spills bool // or else it stays in memory
}

// spilled is a chunk in its step's region. They lie there in order.
type spilled struct {
	Want
	chunk  fetched // without its bytes
	length int
}

func (s *Step) region() int64 { return int64(s.number%regions) * regionBytes }

// takeRegion gives a step its region, unless there is no file or another step still needs that.
func (p *Plan) takeRegion(s *Step) bool {
	if p.scratch == nil {
		p.scratch = new(scratch)
		if lender, lends := p.reader.Cache.(cache.Scratcher); lends {
			p.scratch.file, _ = lender.Scratch(regions * regionBytes) // without one, packs are read more often
		}
		if p.scratch.file != nil {
			p.mostEarly /= 4 // the portions take its place
		}
	}
	owner := &p.scratch.owners[s.number%regions]
	if p.scratch.file != nil && (*owner == nil || (*owner).unspilled.Load()) {
		*owner, s.scratch = s, p.scratch
	}
	return *owner == s
}

// fetchRelays reads the packs that spill, a few at a time, and gives each chunk to its step.
func (s *Step) fetchRelays(ctx context.Context) error {
	for rest := s.relays; len(rest) > 0; {
		var wants []Want
		for i, bytes := 0, 0; i < len(rest) && (bytes < portionBytes || rest[i].Ref.Pack == rest[i-1].Ref.Pack); i++ {
			wants, bytes = append(wants, rest[i].Want), bytes+int(rest[i].Size)
		}
		b, err := s.reader.Get(ctx, wants)
		if err != nil {
			return err
		}
		for _, r := range rest[:len(wants)] {
			if chunk := b.chunks[b.find(r.Ref)]; r.spills && !chunk.isAbsent() {
				r.step.spill(ctx, r.Want, chunk)
			} else {
				chunk.detach()
				r.step.give(r.Ref, chunk)
			}
		}
		b.Release()
		rest = rest[len(wants):]
	}
	return nil
}

// spill puts a chunk into the step's region. The file is closed when ctx ends.
func (s *Step) spill(ctx context.Context, want Want, chunk fetched) {
	file := s.scratch.file
	s.scratch.closing.Do(func() { context.AfterFunc(ctx, func() { _ = file.Close() }) })
	sealed, done := chunk.joined()
	defer done()
	s.mu.Lock()
	defer s.mu.Unlock()
	written := 0
	if s.spilledBytes+len(sealed) <= regionBytes {
		written, _ = file.WriteAt(sealed, s.region()+int64(s.spilledBytes))
	}
	if written < len(sealed) {
		s.missed = append(s.missed, want)
		return
	}
	s.spilled = append(s.spilled, spilled{want, fetched{from: chunk.from, second: chunk.second}, written})
	s.spilledBytes += written
}

// unspill gives the step the chunks that were meant for its region, in memory that a batch then owns. All its givers have ended.
func (s *Step) unspill(ctx context.Context, owner *Batch) error {
	if s.scratch == nil {
		return nil
	}
	owner.unspilled = buf.Take(s.spilledBytes)
	read, _ := s.scratch.file.ReadAt(owner.unspilled.Bytes, s.region())
	s.unspilled.Store(true)
	end := 0
	for _, c := range s.spilled {
		end += c.length
		if end > read {
			s.missed = append(s.missed, c.Want)
			continue
		}
		c.chunk.sealed = owner.unspilled.Bytes[end-c.length : end : end]
		s.give(c.Ref, c.chunk)
	}
	again, err := s.reader.Get(ctx, s.missed)
	if err != nil {
		return err
	}
	for i, ref := range again.refs {
		s.give(ref, again.chunks[i])
	}
	owner.loans, s.spilled, s.missed = append(owner.loans, again.loans...), nil, nil
	return nil
}
