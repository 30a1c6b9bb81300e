package settings

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// The tiebreaker lets only one site replace the other, but an operator can override it, and levels below 4 have none. That can leave two
// clusters of one identity, which never call each other. So the nodes of cell 0 keep asking those that were given up (R8).
// While one of them answers for such a cluster, status says so, and nothing is removed or swept here that it would go
// on restoring.

const (
	// splitCheck is how often a node of cell 0 asks.
	splitCheck = 30 * time.Second
	// splitPatience is how long a removal waits for replaced nodes, which are nearly always gone for good.
	splitPatience = time.Second
)

var errSplit = vault.Errorf(vault.Unavailable, "nodes that were replaced run on as a second cluster: see lockvault status")

// splitWatch is what a node has found out about a second cluster of this identity.
type splitWatch struct {
	found   atomic.Bool
	askedBy atomic.Pointer[site.Map] // the map of the last round of questions
	wanted  pace.Bell                // a round is
	asked   pace.Broadcast
	// rivals has the last map of a second cluster, by the site that this one has replaced. Its new nodes may outlast the old.
	rivals   [vault.Sites]atomic.Pointer[site.Map]
	removals *batch.Batcher[struct{}, struct{}] // which share a round of questions
}

// ConfirmForRemoval is Confirm that first asks the replaced nodes itself, since a link may have returned since cell 0 last did.
func (s *Service) ConfirmForRemoval(ctx context.Context) error {
	if hasUnclaimed(s.Map()) {
		if _, err := s.split.removals.Do(ctx, struct{}{}, 1); err != nil {
			return vault.Errorf(vault.Unavailable, "%s", err.Error())
		}
	}
	return s.Confirm(ctx)
}

// ConfirmForSweep fails while a second cluster answers, whose backups may have chunks in the cells that both list.
// It costs nothing in a cluster that has never replaced a cell 0.
func (s *Service) ConfirmForSweep(ctx context.Context) error {
	if len(replacedIn(s.Map())) == 0 {
		return nil
	}
	return s.ConfirmForRemoval(ctx)
}

func (s *Service) askForRemovals(waiting []struct{}) ([]struct{}, error) {
	if s.findRival(context.Background(), s.Map(), splitPatience) {
		return waiting, errSplit
	}
	return waiting, nil
}

// checkNoSplit answers only once this node has asked the replaced nodes, which one that has just started has not.
func (s *Service) checkNoSplit(ctx context.Context) error {
	for {
		asked := s.split.asked.Next()
		current := !hasUnclaimed(s.Map()) || slices.Equal(replacedIn(s.split.askedBy.Load()), replacedIn(s.Map()))
		if s.split.found.Load() {
			return errSplit
		} else if current {
			return nil
		}
		s.split.wanted.Ring()
		select {
		case <-asked:
		case <-ctx.Done():
			return vault.Errorf(vault.Unavailable, "%s has yet to ask whether the replaced nodes run on", s.config.Peers.Self().Name)
		}
	}
}

func replacedIn(m *site.Map) (ids []vault.NodeID) {
	for _, info := range m.GetSites() {
		for _, n := range info.Replaced {
			ids = append(ids, n.NodeID())
		}
	}
	return ids
}

// hasUnclaimed reports whether a replacement was made without the tiebreaker. Only then does a removal wait for an answer of
// replaced nodes. The regular rounds ask them anyway, since the other side may have overridden it.
func hasUnclaimed(m *site.Map) bool {
	return slices.ContainsFunc(m.Sites, func(info *site.SiteInfo) bool {
		return slices.ContainsFunc(info.Replaced, func(n *site.Node) bool { return !n.Claimed })
	})
}

// awaitRound reports whether a round is due before ctx ends.
func (w *splitWatch) awaitRound(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-w.wanted:
	case <-time.After(pace.ToBeat(splitCheck)):
	}
	return ctx.Err() == nil
}

// WatchReplaced runs until ctx ends.
func (s *Service) WatchReplaced(ctx context.Context) {
	for live := s.config.Peers.Self().Cell == 0; live; live = s.split.awaitRound(ctx) {
		m := s.Map()
		found := s.findRival(ctx, m, stepTimeout)
		if was := s.split.found.Swap(found); found && !was {
			s.config.Logger.Error(errSplit.Error())
		}
		s.split.askedBy.Store(m)
		s.split.asked.Raise()
	}
}

// findRival reports whether a node that m has given up answers for a second cluster.
func (s *Service) findRival(ctx context.Context, m *site.Map, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var all sync.WaitGroup
	var found atomic.Bool
	for at, info := range m.Sites {
		survivor, asked := vault.Site(at).Other(), info.Replaced
		if rival := s.split.rivals[at].Load(); rival != nil {
			asked = slices.Concat(asked, rival.Members(survivor, 0))
		}
		for _, other := range asked {
			if slices.ContainsFunc(m.Nodes, func(n *site.Node) bool { return n.Address == other.Address }) {
				continue // a successor listens there
			}
			all.Go(func() {
				to, done := s.config.Dial(other)
				defer done()
				reply, err := fetchMethod.Call(ctx, to, new(FetchRequest))
				if err == nil && reply.Map != nil && reply.Map.Node(other.NodeID()) != nil && reply.Map.HasGivenUp(m.Members(survivor, 0)) {
					found.Store(true)
					s.split.rivals[at].Store(reply.Map)
				}
			})
		}
	}
	all.Wait()
	return found.Load()
}

// Report tells of a second cluster, and of a history that cannot be merged.
func (s *Service) Report(report *api.NodeReport) {
	s.reportRift(report)
	if report.Leader && s.split.found.Load() {
		report.Rival = true
		report.Problems = append(report.Problems,
			"Nodes that were replaced have replaced this side in turn, and run on as a second cluster. Each lacks the other's new backups.")
	}
}
