package index

import (
	"context"
	"iter"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// YoungPackAge is the age up to which a pack may still be on its way, so that a rival may give up on it.
const YoungPackAge = 30 * time.Second

// IsYoung reports whether a ref's pack may still be on its way.
func (s *Service) IsYoung(ref vault.Ref) bool {
	return !ref.IsZero() && s.clock.Now().Sub(ref.Pack.Made()).Abs() < YoungPackAge
}

// Displaced returns the winner for each young copy that has won, and has since been replaced. Unless there is one, it asks
// only one site's hubs, which answer from memory.
func (s *Service) Displaced(ctx context.Context, copies iter.Seq2[vault.ChunkID, vault.Ref]) map[vault.Ref]vault.Ref {
	var (
		ids  []vault.ChunkID
		refs []vault.Ref
	)
	for id, ref := range copies {
		if s.IsYoung(ref) {
			ids, refs = append(ids, id), append(refs, ref)
		}
	}
	named := inParts(ctx, s.askEitherSite, opLookup, encodeRows(s.disguised(ids)))
	doubtful := 0
	for i, ref := range named.refs() {
		if !ref.IsZero() && ref != refs[i] {
			ids[doubtful], refs[doubtful] = ids[i], refs[i]
			doubtful++
		}
	}
	// One hub may know only a loser. An offer hears both, and also corrects a record of the win that reached the owners late.
	winners := map[vault.Ref]vault.Ref{}
	for i, winner := range s.Publish(ctx, ids[:doubtful], refs[:doubtful]) {
		if winner != refs[i] {
			winners[refs[i]] = winner
		}
	}
	return winners
}

// askEitherSite asks this site's hubs, and the other's too if those lag. It does without an answer sooner than stall a backup.
func (s *Service) askEitherSite(ctx context.Context, o op, rows []byte) answers {
	ctx, cancel := context.WithTimeout(ctx, wire.DefaultPatience)
	defer cancel()
	near := s.startAsking(ctx, s.here(), o, rows, new(usualTime))
	select {
	case got := <-near:
		return got
	case <-time.After(site.LagAfter):
	}
	select {
	case got := <-near:
		return got
	case got := <-s.startAsking(ctx, s.here().Other(), o, rows, new(usualTime)):
		if got.allReached() {
			return got
		}
		return <-near
	}
}
