package twin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// restFor is the longest that a leader's task sleeps. It is how often an idle cell ticks.
const restFor = catalog.MaxTick / 2

// leader is a node's state for one term as leader. None of it needs to survive the term.
type leader struct {
	*Service
	term   uint64
	since  time.Time
	leases leases
	ticker ticker
	// cellZeroAway is set while neither site's cell 0 confirms the map.
	cellZeroAway atomic.Bool

	firstSeen map[pending]time.Time      // the intents task's
	awaited   map[checkpointOf]time.Time // the overstays task's
	orphans   Orphans                    // the groups task's
	mirrored  *uint64                    // the audit task's: how many entries the twin holds, if known
	doubted   map[string]bool            // the doubts task's
}

func (s *Service) lead(ctx context.Context, term uint64) {
	l := &leader{Service: s, term: term, since: time.Now()}
	l.leases.byBackup = map[vault.BackupID]map[uint64]*time.Timer{}
	l.ticker.start(ctx, l)
	s.leading.Store(l)
	defer s.leading.CompareAndSwap(l, nil)
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { l.watchCellZero(ctx) })
	watching.Go(func() { l.takeUpTwinsPause(ctx) })
	s.tasks.Run(ctx,
		rsm.Task{Name: "advance the run time", WakesOn: catalog.StartsTimer, Gap: rsm.Every(tickGap), Run: l.startCountdowns},
		rsm.Task{Name: "log the time apart", WakesOn: catalog.StartsTimer, Gap: rsm.Every(touchGap), Run: l.logSeparation},
		rsm.Task{Name: "time uploads out", WakesOn: catalog.WakesLeader, Gap: l.timeoutGap, Run: l.timeOutUploads},
		rsm.Task{Name: "end uploads that overstay", WakesOn: catalog.WakesLeader, Gap: l.overstayGap, Run: l.endOverstays},
		rsm.Task{Name: "hear what the other site has settled", WakesOn: catalog.WakesLeader, Gap: rsm.Every(doubtGap), Run: l.askAboutDoubts},
		rsm.Task{Name: "finish changes", WakesOn: catalog.WakesLeader, Gap: rsm.Every(pursuitGap), Run: l.pursueIntents},
		rsm.Task{Name: "end orphaned groups", WakesOn: catalog.WakesLeader, Gap: rsm.Every(pursuitGap), Run: l.endOrphans},
		rsm.Task{Name: "hand over lone holds", WakesOn: catalog.TookAlone, Gap: rsm.Every(handOverGap), Run: l.handOverHolds},
		rsm.Task{Name: "copy the audit trail", WakesOn: catalog.WakesLeader, Gap: rsm.Every(mirrorGap), Run: l.mirrorTrail},
	)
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
		return vault.NoEffect(err)
	}
	if id, term := l.config.Log.Leader(); id != l.config.Peers.Self().NodeID() || term != l.term {
		return l.notLeader()
	}
	return nil
}
