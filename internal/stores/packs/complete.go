package packs

import (
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// urgentPulls bounds the packs that one call copies at once, ahead of the backfill.
const urgentPulls = 16

// Whole reports whether the directory is known to list every pack of the twin's.
func (s *Service) Whole() bool { return s.config.Whole == nil || s.config.Whole() }

// Complete makes sure that those of the packs which the directory lacks are really gone. While a
// rebuild is under way it copies them from the twin, and is Unavailable if it cannot (R8).
// At other times it only tries to copy lone packs.
func (s *Service) Complete(ctx context.Context, ids iter.Seq[vault.PackID]) error {
	if !s.Whole() {
		return s.pullAbsent(ctx, ids)
	}
	var lone []vault.PackID
	for id := range ids {
		if id.IsLone() {
			lone = append(lone, id)
		}
	}
	if len(lone) > 0 && !s.TwinIsDown() {
		_ = s.pullAbsent(ctx, slices.Values(lone)) // no backup of this site needs one that it lacks
	}
	return nil
}

func (s *Service) pullAbsent(ctx context.Context, ids iter.Seq[vault.PackID]) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(urgentPulls)
	seen := map[vault.PackID]bool{}
	for id := range ids {
		if seen[id] || s.Record(id) != nil {
			continue
		}
		seen[id] = true
		all.Go(func() error {
			err := s.pullOnce(ctx, id)
			if kind := vault.KindOf(err); err != nil && kind != vault.NotFound && kind != vault.Damaged {
				return vault.Errorf(vault.Unavailable, "pack %s has yet to be copied from the other site: %v", id, err.Error())
			}
			return nil
		})
	}
	return all.Wait()
}

func packsOf(refs []vault.Ref) iter.Seq[vault.PackID] {
	return func(yield func(vault.PackID) bool) {
		for _, ref := range refs {
			if !yield(ref.Pack) {
				return
			}
		}
	}
}
