package cases

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// maxSifted bounds the entries, and the names, that a finder holds.
const maxSifted = 1 << 17

// finder runs the searches for lookalikes in one backup. A restore asks about all cases, and cannot wait for a reading
// of the tree for each.
type finder struct {
	searcher *tree.Searcher
	layout   api.Layout
	// sifted, unless it is nil, has all the entries that a search can match, with the fields that one looks at.
	sifted     []tree.Entry
	numberings map[string]numbering
}

func newFinder(searcher *tree.Searcher, l api.Layout) *finder {
	return &finder{searcher: searcher, layout: l, numberings: map[string]numbering{}}
}

// sift reads the tree once for some cases. If too much of it concerns them, each search reads it by itself.
func (f *finder) sift(ctx context.Context, b *catalog.Backup, cases []scope) error {
	l, names, stamps := f.layout, map[string]bool{}, map[uint64]bool{}
	for _, in := range cases {
		for _, name := range in.foldedNamesakes(l, b) {
			names[path.Base(name)] = true
		}
		for stamp := range in.prints.byStamp {
			stamps[stamp] = true
		}
	}
	id := fmt.Appendf(nil, "sift %q %d %t", slices.Sorted(maps.Keys(names)), slices.Sorted(maps.Keys(stamps)), l.Windows)
	query := tree.Query{
		ID: sha256.Sum256(id),
		Matches: func(e *tree.Entry) bool {
			_, last := tree.Split(e.Path)
			return names[l.Fold(last)] || e.Kind == tree.File && len(stamps) > 0 && stamps[stampOf(e)]
		},
	}
	sifted, full := []tree.Entry{}, errors.New("too many entries")
	err := f.searcher.Search(ctx, l.Tree, query, func(place string) error {
		e, err := l.Tree.Lookup(place)
		if err != nil {
			return err
		}
		if len(sifted) == maxSifted {
			return full
		}
		sifted = append(sifted, tree.Entry{Path: e.Path, Kind: e.Kind, Size: e.Size, ModTime: e.ModTime})
		return nil
	})
	if err == nil {
		f.sifted = sifted
	} else if !errors.Is(err, full) {
		return err
	}
	return nil
}

// search is as that of tree.Searcher.
func (f *finder) search(ctx context.Context, query tree.Query, visit func(place string) error) error {
	if f.sifted == nil {
		return f.searcher.Search(ctx, f.layout.Tree, query, visit)
	}
	if ctx.Err() != nil {
		return vault.Rekind(vault.Unavailable, context.Cause(ctx))
	}
	for i := range f.sifted {
		if e := &f.sifted[i]; query.Matches(e) {
			if err := visit(e.Path); err != nil {
				return err
			}
		}
	}
	return nil
}

// numbering is numberingOf, which many cases may ask of the same folders.
func (f *finder) numbering(name string) numbering {
	n, known := f.numberings[name]
	if !known {
		if n = numberingOf(name); len(f.numberings) < maxSifted {
			f.numberings[name] = n
		}
	}
	return n
}
