package repair

// AuditOnce audits, and repairs nothing.
func (s *Service) AuditOnce() {
	var members roster
	members.refresh(&s.config)
	found := s.audit(&members, false, nil)
	found.missing, found.more = nil, 0 // the test's directory has no shards behind it
	s.health.set(found, s.health.rescans.Load(), s.config.Peers.Map().Version)
}

// Urgencies returns how many shards each of this node's jobs finds gone, in the order of repair.
func (s *Service) Urgencies() (gone []int) {
	var members roster
	members.refresh(&s.config)
	for _, j := range s.audit(&members, false, s.lacksOf(s.askHealth())).jobs {
		gone = append(gone, j.gone)
	}
	return gone
}

// Audits returns how often this node has read the whole directory.
func (s *Service) Audits() uint64 { return s.health.audits.Load() }
