package packs

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

const (
	partBytes   = 64 << 10
	partsAtOnce = 8
)

// InParts gives ask each cell's refs in encoded parts, several at once. It returns the refs of cells that do not exist.
func (s *Service) InParts(ctx context.Context, refs refset.Set, ask func(context.Context, vault.CellID, []byte) error) (refset.Set, error) {
	byCell, strays := map[vault.CellID]refset.Set{}, refset.Set{}
	for id, slots := range refs {
		if int(id.Cell()) >= len(s.config.Peers.Map().Cells) {
			strays[id] = slices.Clone(slots)
			continue
		}
		if byCell[id.Cell()] == nil {
			byCell[id.Cell()] = refset.Set{}
		}
		byCell[id.Cell()][id] = slots
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(partsAtOnce)
	for cell, set := range byCell {
		for _, part := range set.EncodeParts(partBytes) {
			all.Go(func() error { return ask(ctx, cell, part) })
		}
	}
	return strays, all.Wait()
}
