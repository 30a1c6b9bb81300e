package wire

import "errors"

// Slow reports whether a Caller has been demoted as slow. It still takes calls, for which it should be the last choice.
func Slow(c Caller) bool {
	knows, ok := c.(interface{ Slow() bool })
	return ok && knows.Slow()
}

// Slow reports whether the node has been demoted.
func (r *Remote) Slow() bool { return r.slow.Load() }

// SetSlow demotes the node, or takes it back. Demoting it fails the calls that are
// under way, as a broken connection would, so that their callers turn to other nodes.
func (r *Remote) SetSlow(slow bool) {
	if was := r.slow.Swap(slow); was || !slow {
		return
	}
	r.mu.Lock()
	open := r.lanes
	r.mu.Unlock()
	for _, c := range open {
		if c == nil {
			continue
		}
		end := ending{cause: c.unreachable(errors.New("it is too slow"))}
		if c.mu.Lock(); c.closed || c.heavy { // only closing frees a caller who is stuck in a write
			c.failLocked(end)
		} else {
			c.failCalls(end)
		}
	}
}

// HangUpOnClients closes every client's connection. They repeat their calls elsewhere.
func (s *Server) HangUpOnClients() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for conn, c := range s.open {
		if c != nil {
			go func() { _ = conn.Close() }()
		}
	}
}
