package keys

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A node that lacks its shard may be running on the wrong disk, and will lose the new one when it gets the right one.
// So a new secret goes first to the holders that gave the old: a site that could open a key still can then.

// holders are a secret's nodes by position, and of those the ones that gave their shards.
type holders struct{ former, sound [vault.KeyShards]uint32 }

func holdersOf(wrap *catalog.Wrap, shards *Shards) (h holders) {
	copy(h.former[:], wrap.GetNodes())
	for position, shard := range shards {
		if shard != nil {
			h.sound[position] = h.former[position]
		}
	}
	return h
}

// rewrapped is a key that is to get a new secret.
type rewrapped struct {
	namedKey
	holders holders
}

// rewrap is wrapHere for keys that have had a secret. Those with the same holders share their new ones.
func (s *Service) rewrap(ctx context.Context, keys []rewrapped) ([]*catalog.Wrap, error) {
	alike := map[holders][]int{}
	for i := range keys {
		alike[keys[i].holders] = append(alike[keys[i].holders], i)
	}
	var all errgroup.Group
	wraps := make([]*catalog.Wrap, len(keys))
	for h, places := range alike {
		all.Go(func() error {
			some := make([]namedKey, len(places))
			for i, at := range places {
				some[i] = keys[at].namedKey
			}
			made, err := s.wrapOn(ctx, site.Replacement(s.Peers, h.former[:], h.sound[:]), some)
			for i, wrap := range made {
				wraps[places[i]] = wrap
			}
			return err
		})
	}
	return wraps, all.Wait()
}
