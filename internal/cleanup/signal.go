package cleanup

import "sync"

// signal wakes every waiter each time that it is raised. The zero value is ready.
type signal struct {
	mu   sync.Mutex
	wake chan struct{}
}

// next returns a channel that the next raise closes. Take it before looking at the state.
func (s *signal) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wake == nil {
		s.wake = make(chan struct{})
	}
	return s.wake
}

func (s *signal) raise() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wake != nil {
		close(s.wake)
		s.wake = nil
	}
}
