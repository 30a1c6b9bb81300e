package repair

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var outwaitMethod = wire.NewMethod[CompactRequest, CompactReply]("repair.outwait", vault.RoleNode, wire.Ordinary)

// underway is this node's merges, rebuilds and moves. Each reads stored chunks and writes them again later, on any node
// of the cell, so it may bring back slots that were trimmed in between. A compaction outwaits them.
type underway struct {
	mu   sync.Mutex
	jobs map[chan struct{}]bool // each is closed when its job ends
}

// begin must come before the job looks up which slots are kept, and end after its shards are written and logged.
func (u *underway) begin() (end func()) {
	ended := make(chan struct{})
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.jobs == nil {
		u.jobs = map[chan struct{}]bool{}
	}
	u.jobs[ended] = true
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.jobs, ended)
		close(ended)
	}
}

// outwait returns once the jobs that have begun so far have ended. It holds up no later one.
func (u *underway) outwait(ctx context.Context) error {
	u.mu.Lock()
	jobs := slices.Collect(maps.Keys(u.jobs))
	u.mu.Unlock()
	for _, ended := range jobs {
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// serveOutwait returns once this node has no job left that began before an entry of the log.
func (s *Service) serveOutwait(ctx context.Context, _ *vault.Identity, request *CompactRequest) (*CompactReply, error) {
	if err := s.config.Log.WaitApplied(ctx, request.Applied); err != nil {
		return nil, err
	}
	return &CompactReply{}, s.underway.outwait(ctx)
}
