package retention

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// expiriesPerCheck is how many expiries follow one check of the map. They all start at once.
const expiriesPerCheck = 512

// drive carries out orders that were planned by a set of policies, and reports each refusal, from any goroutine.
// A cell and its twin can be stale together, so nothing expires unless cell 0 confirms that the set is still the cluster's.
func (s *Service) drive(
	ctx context.Context, set *policy.Set, dated *catalog.Intent, orders []catalog.Order, refused func(catalog.Order, *catalog.Refusal),
) error {
	do := func(ctx context.Context, o catalog.Order) error {
		refusal, err := s.carry(ctx, o, dated)
		if refusal != nil {
			refused(o, refusal)
		}
		return err
	}
	var locks, proven, unproven []catalog.Order
	for _, o := range orders {
		switch {
		case o.Lock != nil:
			locks = append(locks, o)
		case o.Unproven:
			unproven = append(unproven, o)
		default:
			proven = append(proven, o)
		}
	}
	failed := rsm.InParallel(ctx, site.CallTimeout, locks, do)
	// The proven ones go first, since their witness may be among the others.
	for _, some := range slices.AppendSeq(slices.Collect(slices.Chunk(proven, expiriesPerCheck)), slices.Chunk(unproven, comparedAtOnce)) {
		if err := s.config.ConfirmMap(ctx); err != nil {
			return err
		}
		m := s.config.Peers.Map()
		if !proto.Equal(m.Policies, set) {
			return vault.Errorf(vault.Busy, "the policies have changed meanwhile")
		}
		dated.HoldsRevision = m.HoldsRevision
		failed = cmp.Or(failed, rsm.InParallel(ctx, site.CallTimeout, some, do))
	}
	return failed
}
