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
	asked, missed := s.ask(Purpose_CONFIRM, refs.Clone(), vault.Cycles{})
	own := s.peers.Self().CellID()
	return func(ctx context.Context) (_ refset.Set, err error) {
		limited, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		within := func(q question) context.Context {
			if q.cell == own {
				return ctx
			}
			return limited
		}
		for i, answer := range awaitEach(asked, within) {
			if answer.addTo(missed, asked[i]); asked[i].cell == own {
				err = cmp.Or(err, answer.err)
			}
		}
		return missed, err
	}
}

// confirmHere returns the refs that this cell cannot give back.
func (s *Service) confirmHere(ctx context.Context, refs refset.Set) (refset.Set, error) {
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
