package twin

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/retry"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/base/wake"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

const (
	// restFor is the longest that a chore sleeps. It is how often an idle cell ticks.
	restFor = catalog.MaxTick / 2
	// retryAfter is the pause after a chore has failed.
	retryAfter = 500 * time.Millisecond
	// maxPursuits is how many intents or expiries one node drives at once.
	maxPursuits = 512
)

// leader is a node's state for one term as leader. None of it needs to survive the term.
type leader struct {
	*Service
	term   uint64
	since  time.Time
	leases leases
	ticker ticker
	chores []*chore

	firstSeen map[pending]time.Time // the intents chore's
	orphans   Orphans               // the groups chore's
	planned   planned               // the policy chore's
	mirrored  *uint64               // the audit chore's: how many entries the twin holds, if known
}

// chore is something that the leader does when woken, or when the chore last asked to run again.
type chore struct {
	name    string
	wakesOn func(event []byte) bool
	gap     func() time.Duration // the least time between two runs
	run     func(context.Context) (again time.Duration, err error)
	wake    wake.Bell
}

func every(gap time.Duration) func() time.Duration { return func() time.Duration { return gap } }

func (s *Service) lead(ctx context.Context, term uint64) {
	l := &leader{Service: s, term: term, since: time.Now()}
	l.leases.byBackup = map[vault.BackupID]map[uint64]*time.Timer{}
	l.ticker.start(ctx, l)
	startsTimer := func(event []byte) bool { return event == nil || catalog.StartsTimer(event) }
	l.chores = []*chore{
		{name: "advance the run time", wakesOn: startsTimer, gap: every(tickGap), run: l.startCountdowns},
		{name: "time uploads out", wakesOn: catalog.WakesLeader, gap: l.timeoutGap, run: l.timeOutUploads},
		{name: "finish changes", wakesOn: catalog.WakesLeader, gap: every(pursuitGap), run: l.pursueIntents},
		{name: "end orphaned groups", wakesOn: catalog.WakesLeader, gap: every(pursuitGap), run: l.endOrphans},
		{name: "expire backups", wakesOn: startsTimer, gap: every(tickGap), run: l.expire},
		{name: "activate policies", wakesOn: catalog.WakesLeader, gap: l.policyGap, run: l.activatePolicies},
		{name: "follow policies", wakesOn: catalog.WakesLeader, gap: l.policyGap, run: l.followPolicies},
		{name: "copy the audit trail", wakesOn: catalog.WakesLeader, gap: every(mirrorGap), run: l.mirrorTrail},
	}
	for _, c := range l.chores {
		c.wake = wake.NewBell()
	}
	s.leading.Store(l)
	defer s.leading.CompareAndSwap(l, nil)
	var running sync.WaitGroup
	for _, c := range l.chores {
		running.Go(func() { l.repeat(ctx, c) })
	}
	running.Wait()
}

func (l *leader) repeat(ctx context.Context, c *chore) {
	for failing := false; ; {
		again, err := c.run(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			l.config.Logger.Warn("the catalog's leader will keep trying", "to", c.name, "error", err)
		}
		if failing = err != nil; failing {
			again = retryAfter
		}
		due := time.NewTimer(min(again, restFor))
		if !retry.Sleep(ctx, c.gap()) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
		case <-due.C:
		}
	}
}

// notice sees the catalog's events, on every node.
func (s *Service) notice(event []byte) {
	l := s.leading.Load()
	if l == nil {
		return
	}
	for _, c := range l.chores {
		if c.wakesOn(event) {
			c.wake.Ring()
		}
	}
}

func (s *Service) leader() (*leader, error) {
	if l := s.leading.Load(); l != nil {
		return l, nil
	}
	return nil, s.notLeader()
}

func (s *Service) notLeader() error {
	return vault.Errorf(vault.Unavailable, "%s does not lead its cell", s.config.Peers.Self().Name)
}

// confirm makes the next read linearizable, and proves that no later leader existed when it was called.
func (l *leader) confirm(ctx context.Context) error {
	if err := l.config.Log.Barrier(ctx); err != nil {
		return unavailable(err)
	}
	if id, term := l.config.Log.Leader(); id != l.config.Peers.Self().NodeID() || term != l.term {
		return l.notLeader()
	}
	return nil
}
