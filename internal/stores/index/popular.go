package index

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// A router repeats an owner's answer for popularLife at most. Whoever uses a ref claims
	// it first, so one that has just been dropped costs only that claim.
	popularLife = 4 * time.Second
	maxPopular  = 1 << 16
)

// popular is a router's memory of the chunks that lookups found lately. It keeps
// a chunk that every machine has from loading its owner.
type popular struct {
	mu    sync.Mutex
	found map[vault.ChunkID]vault.Ref // all are forgotten together
}

// lookUpAtRouter answers from memory what it can, and asks the owners the rest.
func (s *Service) lookUpAtRouter(ctx context.Context, ids []byte) answers {
	out, p := newAnswers(len(ids)/idBytes), &s.popular
	var rest share
	p.mu.Lock()
	for i := range len(ids) / idBytes {
		id := ids[i*idBytes:][:idBytes]
		if ref, ok := p.found[vault.ChunkID(id)]; ok {
			out.set(i, sure, ref)
		} else {
			rest.rows, rest.from = append(rest.rows, id...), append(rest.from, int32(i))
		}
	}
	p.mu.Unlock()

	asked := s.clock.Now()
	got := s.deal(s.peers.Self().SiteID(), opLookup, atHub, rest.rows).wait(ctx)
	for i, from := range rest.from {
		copy(out.at(int(from)), got.at(i))
		if ref := got.ref(i); !ref.IsZero() && got.status(i) == sure && asked.Sub(ref.Pack.Made()) > 2*raceTime {
			p.remember(vault.ChunkID(rest.rows[i*idBytes:]), ref)
		}
	}
	return out
}

func (p *popular) remember(id vault.ChunkID, ref vault.Ref) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.found == nil {
		p.found = map[vault.ChunkID]vault.Ref{}
		time.AfterFunc(popularLife, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.found = nil
		})
	}
	if len(p.found) < maxPopular {
		p.found[id] = ref
	}
}

// forget takes note of rows that may unseat a winner.
func (p *popular) forget(o op, rows []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; len(rows) > 0 && len(p.found) > 0; rows = rows[o.rowBytes():] {
		delete(p.found, vault.ChunkID(rows))
	}
}
