package repair

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/log/packdir"
)

const (
	// recodeTick is how often a leader looks whether any pack should have another geometry.
	recodeTick = 30 * time.Second
	// recodeRetry follows a failure, which leaves shards behind.
	recodeRetry = 10 * time.Minute
	// maxRecoded bounds one round.
	maxRecoded = 64 << 10
)

// keepRecoded is the leader's job. It widens narrowed packs once the cell can place their shards, so that they take less
// disk and can be pooled with the twin's. It narrows wide ones if the cell has too few nodes, which a removal that raced
// with the cell's first wide pack can cause. Either is a merge of one pack.
func (s *Service) keepRecoded(ctx context.Context, _ uint64) {
	for pause := recodeTick; pace.Sleep(ctx, pause) && s.life.Err() == nil; {
		start := time.Now()
		groups := s.planRecoding()
		pause = recodeTick + restFactor*time.Since(start)
		if err := s.recode(ctx, groups); err != nil {
			s.warn(ctx, "recoding packs failed", err)
			pause += recodeRetry
		}
	}
}

// planRecoding returns groups of one pack each. It reads only the totals unless there is work.
func (s *Service) planRecoding() (groups [][]*packdir.Pack) {
	state, release := s.config.Log.Snapshot()
	defer release()
	totals := packdir.Sum(state)
	widen := totals.NarrowedPacks > 0 && s.packs.CanPlace(pack.Wide)
	narrow := totals.WidePacks > 0 && !s.packs.HasNodesFor(pack.Wide)
	if !widen && !narrow || !packdir.SiteWhole(state) {
		return nil
	}
	for p := range packdir.Stored(state) {
		if (widen && p.NarrowedFrom != 0 || narrow && p.Stripe.Geometry() != pack.Narrow) && isSettled(p) {
			groups = append(groups, []*packdir.Pack{p})
		}
		if len(groups) == maxRecoded {
			break
		}
	}
	return groups
}

// recode ends at the first failure, or when the cell has changed so that the packs would stay as they are.
func (s *Service) recode(ctx context.Context, groups [][]*packdir.Pack) error {
	for some := range slices.Chunk(groups, batchWorkers) {
		widening := some[0][0].NarrowedFrom != 0
		if widening != s.packs.CanPlace(pack.Wide) || !s.mayMerge() || ctx.Err() != nil {
			return nil
		}
		if err := s.mergeAll(ctx, some); err != nil {
			return err
		}
	}
	return nil
}
