package retention

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// locksPerStep is how many locks must be set within an election's time, for a listing to go on waiting.
const locksPerStep = 512

// LockOwed sets now the locks that the policies owe this home's backups of a source, or with no source of all.
// It gives up at the first failure. On the leader it plans only the sources that have changed since its last pass.
func (s *Service) LockOwed(ctx context.Context, source string) error {
	set := s.policies()
	planner, err := set.Planner()
	if err != nil {
		return err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return err
	}
	if source != "" {
		return s.lockSources(ctx, set, planner, []catalog.Head{{Source: source}})
	}
	for after := ""; ; {
		state, release := s.config.Log.Snapshot()
		heads := catalog.Heads(state, after, sourcesPerPage)
		if release(); len(heads) == 0 {
			return nil
		}
		after = heads[len(heads)-1].Source
		heads = slices.DeleteFunc(heads, func(h catalog.Head) bool { return !planner.Locks(h.Source) || s.memory.Load().covers(set, h) })
		if err := s.lockSources(ctx, set, planner, heads); err != nil {
			return err
		}
	}
}

func (s *Service) lockSources(ctx context.Context, set *policy.Set, planner *policy.Planner, heads []catalog.Head) error {
	var locks []catalog.Order
	state, release := s.config.Log.Snapshot()
	for _, head := range heads {
		orders, _ := catalog.Orders(state, planner, head.Source)
		locks = append(locks, slices.DeleteFunc(orders, func(o catalog.Order) bool { return o.Lock == nil || o.Backup.ID().Home() != s.site })...)
	}
	release()
	for some := range slices.Chunk(locks, locksPerStep) {
		step, cancel := context.WithTimeout(ctx, site.ElectionPatience)
		dated, err := s.config.Catalog.ReadClocks(step)
		if err == nil {
			err = s.drive(step, set, dated, some, func(catalog.Order, *catalog.Refusal) {})
		}
		if cancel(); err != nil {
			return err
		}
	}
	return ctx.Err()
}
