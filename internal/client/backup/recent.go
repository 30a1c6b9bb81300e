package backup

import (
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// Between one and two times this many chunks are remembered. The cluster's index finds the older ones.
	recentChunks = 64 << 10
	pendingSlab  = 8
)

// recent remembers the chunks that were last asked about, so that equal ones are sent once.
type recent struct {
	mu         sync.Mutex
	now, older map[vault.ChunkKey]*pending
	spare      []pending
}

// adopt returns what will get the chunk its ref. If that is new, the caller must see it settled.
func (r *recent) adopt(pointer *vault.Pointer, hint splitHint) (p *pending, isNew bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p = r.now[pointer.Key]; p == nil {
		p = r.older[pointer.Key]
	}
	if p != nil && hint == neverSplit {
		p.form.CompareAndSwap(undecided, storedWhole)
	}
	if p != nil && (hint != neverSplit || p.form.Load() == storedWhole) {
		return p, false
	}
	if r.now == nil || len(r.now) >= recentChunks {
		r.now, r.older = make(map[vault.ChunkKey]*pending, len(r.now)), r.now
	}
	if len(r.spare) == 0 {
		r.spare = make([]pending, pendingSlab)
	}
	p, r.spare = &r.spare[0], r.spare[1:]
	p.Pointer, r.now[pointer.Key] = *pointer, p
	if hint != neverSplit {
		p.hint = hint
		p.form.Store(undecided)
	}
	p.settled.Add(1)
	return p, true
}
