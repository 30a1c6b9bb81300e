package index

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// A pack's chunks enter the index before the pack is stored, and it may never be. So the count
// of second copies is checked against the pack directory, which is asked once about each stored pack.

const (
	// countPatience is how long a node's report waits for the directory.
	countPatience = time.Second
	// Over mostChecked second copies are counted as they are. Every node reports at once, and with 50,000 each,
	// their questions kept a site too busy to answer them. Those that are never stored go after their grace anyway.
	mostChecked = 2048
)

// storedPacks holds the packs of contested entries that are known to be registered.
type storedPacks struct {
	mu    sync.Mutex
	known map[vault.PackID]bool // replaced, and never changed
}

func (p *storedPacks) load() map[vault.PackID]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.known
}

func (p *storedPacks) store(known map[vault.PackID]bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.known = known
}

// countDuplicates returns the second copies that this node indexes and the site stores.
// Those in a cell that does not answer count as stored.
func (s *Service) countDuplicates() uint64 {
	if count := s.store.duplicates.Load(); count == 0 || count > mostChecked {
		return uint64(count)
	}
	count, contested := s.store.contestedEntries()
	unstored := s.unstoredCopies(contested)
	for _, e := range contested {
		lacking := 0
		for _, ref := range e.copies() {
			if unstored.Has(ref) {
				lacking++
			}
		}
		count -= int64(min(lacking, len(e.losers)))
	}
	return uint64(count)
}

func (s *Service) unstoredCopies(contested map[vault.ChunkID]entry) refset.Set {
	before, known, unknown := s.stored.load(), map[vault.PackID]bool{}, refset.Set{}
	for _, e := range contested {
		for _, ref := range e.copies() {
			if before[ref.Pack] {
				known[ref.Pack] = true
			} else {
				unknown.Add(ref)
			}
		}
	}
	ctx, cancel := context.WithTimeout(s.life, countPatience)
	defer cancel()
	fate := s.askCells(ctx, unknown, true)
	for id := range unknown {
		if fate.failure == nil && fate.unregistered[id].Empty() {
			known[id] = true
		}
	}
	s.stored.store(known)
	return fate.unregistered
}
