package claim

import (
	"cmp"
	"context"
	"maps"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
)

// Confirm starts to ask every cell that holds any of the refs, at both sites, whether it can read them. It holds nothing.
//
// wait returns the refs of which either site has not said so. Other cells than this node's own get patience
// to answer. If its own or its twin is silent, wait also fails: no backup can do without those.
func (s *Service) Confirm(refs refset.Set, patience time.Duration) (wait func(context.Context) (refset.Set, error)) {
	asked := s.ask(Purpose_CONFIRM, refs, vault.Cycles{})
	return func(ctx context.Context) (_ refset.Set, err error) {
		limited, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		outcomes := asked.await(ctx, limited)
		for _, o := range outcomes {
			if o.ownCell {
				err = cmp.Or(err, o.err)
			}
		}
		return allMissed(outcomes), err
	}
}

func (s *Service) unreadable(ctx context.Context, refs refset.Set) refset.Set {
	unreadable, _ := s.poll(ctx, refs)
	return unreadable
}

// firstLook polls the nodes by the directory as this replica has it, and returns the refs that this leaves in doubt.
// It does not wait to learn first that the directory is current. In a cell whose log is quiet the nodes' answers show
// that. Otherwise a barrier runs beside the poll, and the answers count for the packs whose records it has not changed.
func (s *Service) firstLook(ctx context.Context, refs refset.Set) (doubtful refset.Set, _ error) {
	tip, voters := s.log.Tip(), s.log.Voters()
	quiet := s.peers.Map().Cells[s.peers.Self().Cell].Joining && tip.Index > 0 && tip.Index == s.log.Applied()
	before, release := s.log.Snapshot()
	defer release()
	passed := make(chan error, 1)
	barrier := func() { passed <- s.log.Barrier(ctx) }
	if !quiet {
		go barrier()
	}
	unreadable, tips := s.poll(ctx, refs)
	if quiet {
		if tip.Current(voters, tips) {
			return unreadable, nil
		}
		barrier() // a poll ends once enough nodes have pieces, which may be too few voters
	}
	if err := <-passed; err != nil {
		return nil, err
	}
	after, release := s.log.Snapshot()
	defer release()
	doubtful = unreadable.Clone()
	for id, slots := range refs {
		if !packdir.Unchanged(before, after, id) {
			doubtful[id] = slots
		}
	}
	return doubtful, nil
}

// confirmHere returns the refs that this cell cannot give back.
func (s *Service) confirmHere(ctx context.Context, refs refset.Set) (refset.Set, error) {
	refs, err := s.firstLook(ctx, refs)
	if err != nil || len(refs) == 0 {
		return refs, err
	}
	// The last look allows for shards that moved during the one before.
	for range 2 {
		if err := s.log.Barrier(ctx); err != nil {
			return nil, err
		}
		if s.complete != nil {
			if err := s.complete(ctx, maps.Keys(refs)); err != nil {
				return nil, err
			}
		}
		if refs = s.unreadable(ctx, refs); len(refs) == 0 {
			return refs, nil
		}
	}
	if s.revive != nil {
		s.revive(refs)
	}
	return refs, nil
}
