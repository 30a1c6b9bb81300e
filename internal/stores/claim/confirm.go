package claim

import (
	"cmp"
	"context"
	"maps"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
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

// readableWhileQuiet reports whether all the refs can be read, by a directory that is known to be current, and false
// if that takes more to find out. While the log stands still, the answers of the nodes show that too, and save a barrier.
func (s *Service) readableWhileQuiet(ctx context.Context, refs refset.Set) bool {
	if !s.peers.Map().Cells[s.peers.Self().Cell].Joining {
		return false // the backups that ask keep its log moving
	}
	tip := s.log.Tip()
	if tip.Index == 0 || tip.Index != s.log.Applied() {
		return false
	}
	voters := s.log.Voters()
	unreadable, tips := s.poll(ctx, refs)
	if len(unreadable) > 0 {
		return false
	}
	if !tip.Current(voters, tips) {
		// A poll ends once enough nodes have pieces, which may be too few voters.
		if err := s.log.Barrier(ctx); err != nil {
			return false
		}
	}
	return s.log.Applied() == tip.Index
}

// confirmHere returns the refs that this cell cannot give back.
func (s *Service) confirmHere(ctx context.Context, refs refset.Set) (refset.Set, error) {
	if s.readableWhileQuiet(ctx, refs) {
		return refset.Set{}, nil
	}
	// A second look allows for shards that moved during the first.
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
			break
		}
	}
	return refs, nil
}
