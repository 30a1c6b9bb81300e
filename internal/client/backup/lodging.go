package backup

// lodging is a large buffer in which several parcels' sealed bytes wait to become
// durable. Sealing leaves much of a buffer empty, and most of a parcel's time is
// that wait, so sharing lets more be under way in the same memory.
type lodging struct {
	host    parcel // holds the buffer
	free    []byte
	tenants int
}

// lodge returns where a parcel's sealed bytes now are: in the spare room of another
// parcel's buffer, or else in their own, whose spare room is offered to the next.
func (s *sender) lodge(p *parcel, sealed []byte) []byte {
	if p.buffer.home == nil {
		return sealed
	}
	s.mu.Lock()
	if l := s.vacancy; l != nil && len(l.free) >= len(sealed) {
		room := l.free[:len(sealed):len(sealed)]
		p.lodging, l.free, l.tenants = l, l.free[len(sealed):], l.tenants+1
		s.mu.Unlock()
		copy(room, sealed)
		p.spare(s.run.ctx)
		return room
	}
	defer s.mu.Unlock()
	p.lodging = &lodging{parcel{buffer: p.buffer, budget: p.budget, share: p.share}, p.buffer.bytes[len(sealed):], 1}
	if p.buffer, p.budget = nil, nil; s.vacancy == nil || len(p.lodging.free) > len(s.vacancy.free) {
		s.vacancy = p.lodging
	}
	return sealed
}

// leave ends a parcel's use of memory.
func (s *sender) leave(p *parcel) {
	p.spare(s.run.ctx)
	if l := p.lodging; l != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if l.tenants--; l.tenants == 0 {
			if l.host.spare(s.run.ctx); s.vacancy == l {
				s.vacancy = nil
			}
		}
		p.lodging = nil
	}
}
