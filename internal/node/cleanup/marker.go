package cleanup

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/base/wake"
)

// pageBytes is about the most marks that one reply carries.
const pageBytes = 1 << 20

// marker takes this cell's marks once for each cycle, and hands them out.
type marker struct {
	*Service
	catalogChanged *wake.All

	mu      sync.Mutex
	current *marking

	tracing sync.Mutex // guards unions
	unions  Unions
}

// marking is the marks of one snapshot.
type marking struct {
	id    uint64
	cycle vault.Cycle
	done  chan struct{} // closed when the rest is set
	marks Marks
	err   error
}

func newMarker(s *Service, catalogChanged *wake.All) *marker {
	return &marker{Service: s, catalogChanged: catalogChanged, unions: Unions{}}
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
	parts := taken.marks[vault.CellID(request.Cell)]
	if request.Next > 0 && request.Marking != taken.id || int(request.Next) > len(parts) {
		return nil, vault.Errorf(vault.Unavailable, "its marks for cycle %d were taken again", request.Cycle)
	}
	reply, size := &MarksReply{Marking: taken.id}, 0
	for at := int(request.Next); at < len(parts); at++ {
		if size >= pageBytes {
			reply.Next = uint32(at)
			break
		}
		reply.Marks = append(reply.Marks, parts[at])
		size += len(parts[at])
	}
	return reply, nil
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
		if taken.marks, taken.err = m.take(tenure, cycle); taken.err == nil {
			return
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.current == taken {
			m.current = nil
		}
	}()
	return taken
}
