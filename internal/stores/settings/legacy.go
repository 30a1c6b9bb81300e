package settings

import (
	"cmp"
	"context"
	"hash/crc32"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Maps of 0.5.0 hold quotas and revocations, which are records now. Its log may have a merge of two maps, which must replay as it did.

// moveEvery is how often a leader looks whether the map still has any.
const moveEvery = 5 * time.Second

// Move takes one kind of thing out of the map.
type Move struct {
	// Due reports whether a map has any.
	Due func(*site.Map) bool
	// Convert makes records of those in this node's map.
	Convert func(context.Context) error
	// Remove takes out of a map those that are records.
	Remove func(*site.Map)
}

// MoveOut returns a job for the leader of the first site's cell 0. A step that fails is tried again at the next look.
func (s *Service) MoveOut(move Move) func(context.Context, uint64) {
	return func(ctx context.Context, _ uint64) {
		for pace.Sleep(ctx, moveEvery) {
			if !move.Due(s.Map()) || move.Convert(ctx) != nil || s.Spread(ctx) != nil {
				continue
			}
			_, _ = s.Update(ctx, nil, func(m *site.Map) error {
				move.Remove(m)
				return nil
			})
		}
	}
}

// quotaPart is the part under which a lineage lists the edits to a quota.
func quotaPart(sources string) uint32 {
	return policiesPart + 1 + crc32.ChecksumIEEE([]byte(sources))%4096
}

// quotas takes the larger of two for one pattern, or none if one was removed, which refuses no backup that either would take.
func (p parted) quotas() (all []*site.Quota) {
	for _, both := range pairs(p.a.Quotas, p.b.Quotas, (*site.Quota).GetSources) {
		a, b := p.takes(quotaPart(both.name))
		if kept := both.kept(a, b); len(kept) == 2 || len(kept) == 1 && a != b {
			all = append(all, slices.MaxFunc(kept, func(a, b *site.Quota) int { return cmp.Compare(a.Bytes, b.Bytes) }))
		}
	}
	return all
}

func uniteCredentials(a, b *site.Credentials) *site.Credentials {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	all := &site.Credentials{Date: max(a.Date, b.Date), Generation: a.Generation.Further(b.Generation)}
	for _, both := range pairs(a.Revoked, b.Revoked, (*site.Revocation).GetSerial) {
		all.Revoked = append(all.Revoked, both.a.With(both.b))
	}
	return all
}
