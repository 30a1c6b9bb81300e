package twin

import "context"

// learnFence takes the twin's fence only if this node's log still has a majority. The fence may have
// been moved by a later life of this cell, to shut out what a node like this one has yet to send (R16).
func (s *Service) learnFence(ctx context.Context, fence uint64) error {
	if fence == s.fence.Load() {
		return nil
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return err
	}
	s.fence.Store(fence)
	return nil
}
