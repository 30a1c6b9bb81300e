package index

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The patrol is the one reader of all entries. It goes round and round the names from a saved cursor, drops the entries that
// are stale, and adds those that only the other site has. It finds what no journal could tell of, and hurries only when
// it is known that none could. See journal/index-journal.md.

const (
	// A place is the first six bytes of a name, so that a round is so many.
	round = 1 << 48
	// stepEntries are about the most that the patrol holds in memory.
	stepEntries = 64 << 10

	// A round takes shortestRound, or longer if a turn would then read over turnEntries, but longestRound at most.
	turnInterval  = time.Hour
	shortestRound = 12 * turnInterval
	longestRound  = 30 * 24 * turnInterval
	turnEntries   = 16 << 10
	// aheadEntries are read at once when something may be amiss. That is all of a small store.
	aheadEntries = 256 << 10
)

func placeOf(id []byte) uint64 { return binary.BigEndian.Uint64(id) >> 16 }

// keyAt returns the least key of a place, or nil for the end of the round.
func keyAt(place uint64) []byte {
	if place == round {
		return nil
	}
	return binary.BigEndian.AppendUint64(nil, place<<16)[:6]
}

// patrol is how far it should go now, besides the round that the store says is owed.
type patrol struct {
	wake     pace.Bell
	interval time.Duration
	ahead    int64

	mu      sync.Mutex
	entries int64  // that it may read
	places  uint64 // until it would read them again
	orders  int    // counts the calls for more, so that a step which began earlier does not count towards them
}

func (p *patrol) order(entries int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.entries, p.places = max(p.entries, entries), round
	p.orders++
	p.wake.Ring()
}

func (p *patrol) goAhead() { p.order(p.ahead) }

// due returns how many entries may be read.
func (p *patrol) due() (entries int64, orders int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.entries, p.orders
}

// entriesInATurn is the pace.
func entriesInATurn(stored int64) int64 {
	return 1 + max(min(stored/int64(shortestRound/turnInterval), turnEntries), stored/int64(longestRound/turnInterval))
}

// oweRound has every entry checked against the directories, even across a restart.
func (s *Service) oweRound() {
	if s.store.entries.Load() == 0 {
		return
	}
	p := &s.patrol
	p.mu.Lock()
	defer p.mu.Unlock()
	s.store.mark(func(m *marks) { m.owed = round })
	p.orders++
	p.wake.Ring()
}

func (s *Service) patrolIsIdle() bool {
	entries, _ := s.patrol.due()
	return entries == 0 && s.store.marks().owed == 0
}

func (s *Service) keepPatrolling(ctx context.Context) {
	turns := time.NewTicker(s.patrol.interval)
	defer turns.Stop()
	for ctx.Err() == nil {
		if !s.patrolIsIdle() { // a stale entry only costs a claim that misses
			s.clients.AwaitIdle(ctx, 1, func() bool { return true })
		}
		for !s.patrolIsIdle() && s.persist(ctx, "patrol the index", func() error { return s.patrolStep(ctx) }) {
		}
		select {
		case <-ctx.Done():
		case <-s.patrol.wake:
		case <-turns.C:
			s.store.dirty.Ring()
			if stored := s.store.entries.Load(); stored > 0 {
				s.patrol.order(entriesInATurn(stored))
			}
		}
	}
}

func (s *Service) patrolStep(ctx context.Context) error {
	if err := s.mayPurge(); err != nil {
		return err
	}
	began := time.Now()
	due, orders := s.patrol.due()
	at, limit := s.store.marks(), int64(stepEntries)
	if at.owed == 0 {
		limit = min(limit, due)
	}
	pairs, read, end, err := s.store.pairsFrom(at.cursor, limit)
	if err != nil {
		return err
	}
	if _, err := s.purge(ctx, pairs); err != nil {
		return err
	}
	if due > 0 { // a round that is owed would copy all of a busy index across the link
		s.addLacking(ctx, at.cursor, end, pairs)
	}
	s.advance(end, read, orders)
	s.clients.Rest(ctx, time.Since(began))
	return ctx.Err()
}

// advance moves the cursor, and counts the step unless more was ordered while it ran.
func (s *Service) advance(end uint64, read int64, orders int) {
	p := &s.patrol
	p.mu.Lock()
	defer p.mu.Unlock()
	s.store.mark(func(m *marks) {
		passed := end - min(m.cursor, end)
		if m.cursor = end % round; p.orders != orders {
			return
		}
		m.owed -= min(m.owed, passed)
		p.entries, p.places = max(p.entries-read, 0), p.places-min(p.places, passed)
		if p.places == 0 {
			p.entries = 0
		}
	})
}

// pairsFrom returns the pairs of about limit entries from a place on, the count of those, and the place where it stopped.
func (s *store) pairsFrom(start uint64, limit int64) (pairs []byte, read int64, end uint64, err error) {
	last, end := start, uint64(round)
	err = s.scan([]span{{from: keyAt(start)}}, func(id, refs []byte) bool {
		if place := placeOf(id); read >= limit && place > last {
			end = place
			return false
		}
		last, read = placeOf(id), read+1
		pairs = appendPairs(pairs, id, refs)
		return true
	})
	return pairs, read, end, err
}

// addLacking takes from the other site the pairs between two places that are not among own, and that this site stores.
// If the other site does not answer, they wait for the next round.
func (s *Service) addLacking(ctx context.Context, start, end uint64, own []byte) {
	var has map[[pairBytes]byte]bool
	takeLacking := func(theirs []byte) error {
		if has == nil {
			has = make(map[[pairBytes]byte]bool, len(own)/pairBytes)
			for pair := range slices.Chunk(own, pairBytes) {
				has[[pairBytes]byte(pair)] = true
			}
		}
		lacking := pairsWhere(theirs, func(pair []byte) bool { return placeOf(pair) < end && !has[[pairBytes]byte(pair)] })
		fate := s.askCells(ctx, refsIn(lacking), false)
		if fate.failure != nil {
			return fate.failure
		}
		fate.reclaimed.Merge(fate.unregistered)
		return s.take(pairsWhere(lacking, func(pair []byte) bool { return !fate.reclaimed.Has(refIn(pair)) }))
	}
	for _, from := range s.counterparts() {
		if wire.Down(from.to) {
			return
		}
		if _, err := s.pull(ctx, from, start, end, takeLacking); err != nil {
			s.logger.Debug("cannot compare the index with the other site's", "error", err)
			return
		}
	}
}

func appendPairs(pairs, id, refs []byte) []byte {
	for ref := range slices.Chunk(refs, vault.RefSize) {
		pairs = append(append(pairs, id...), ref...)
	}
	return pairs
}
