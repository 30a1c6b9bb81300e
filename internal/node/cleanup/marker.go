package cleanup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// marker takes this cell's marks once for each cycle, and hands them out.
type marker struct {
	*Service
	catalogChanged *pace.Broadcast
	awaited        atomic.Pointer[awaited] // set while an upload holds the marking up

	mu      sync.Mutex
	current *marking

	tracing pace.Lock // guards the rest, and is shared by those who read marks
	unions  Unions
	traced  *Marks // the only ones that can still be read
}

// marking is the marks of one snapshot.
type marking struct {
	id    uint64
	cycle vault.Cycle
	done  chan struct{} // closed when the rest is set
	marks *Marks
	err   error
}

func newMarker(s *Service, catalogChanged *pace.Broadcast) *marker {
	m := &marker{Service: s, catalogChanged: catalogChanged}
	m.unions.FS, m.unions.Prefix = s.FS, fmt.Sprintf("%s/%x-", s.Dir, rand.Uint64())
	m.unions.shelf = s.shelf
	return m
}

// forget frees all marks, so that the next request takes them from nothing.
func (m *marker) forget() {
	m.tracing.Lock()
	defer m.tracing.Unlock()
	m.unions.Close()
	m.traced = nil
}

// page answers one request. The marking itself lasts as long as tenure, since every cell waits for it.
func (m *marker) page(ctx, tenure context.Context, request *MarksRequest) (*MarksReply, error) {
	taken := m.marking(tenure, vault.Cycle(request.Cycle))
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-taken.done:
	}
	if taken.err != nil {
		return nil, taken.err
	}
	reply, err := m.read(taken, request)
	if errors.Is(err, errSpoilt) {
		m.forget()
	}
	return reply, err
}

func (m *marker) read(taken *marking, request *MarksRequest) (*MarksReply, error) {
	m.tracing.RLock()
	defer m.tracing.RUnlock()
	if taken.marks != m.traced {
		m.discard(taken)
	}
	if taken.marks != m.traced || request.Next > 0 && request.Marking != taken.id {
		return nil, vault.Errorf(vault.Unavailable, "its marks for cycle %d were taken again", request.Cycle)
	}
	reply, err := taken.marks.Read(request)
	if err == nil {
		reply.Marking = taken.id
	}
	return reply, err
}

func (m *marker) discard(taken *marking) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.current == taken {
		m.current = nil
	}
}

// marking returns marks that are good for the cycle, as those of a later one are too.
func (m *marker) marking(tenure context.Context, cycle vault.Cycle) *marking {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.current != nil && m.current.cycle >= cycle {
		return m.current
	}
	taken := &marking{id: rand.Uint64(), cycle: cycle, done: make(chan struct{})}
	m.current = taken
	go func() {
		defer close(taken.done)
		if taken.marks, taken.err = m.take(tenure, cycle); taken.err != nil {
			m.discard(taken)
		}
	}()
	return taken
}
