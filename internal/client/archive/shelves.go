package archive

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/buf"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// shelves is a fetch.Shelf of the data files, which falls back on the second copy of the trees.
type shelves struct{ data, trees *shelf }

func newShelves(dir string, key *Key, index *Index) shelves {
	return shelves{newShelf(dir, key, index.Data, dataName), newShelf(dir, key, index.Trees, treesName)}
}

func (s shelves) close() {
	s.data.close()
	s.trees.close()
}

// Read implements fetch.Shelf. A chunk that neither has keeps the error that names its data file.
func (s shelves) Read(ctx context.Context, refs []vault.Ref) (sealed [][]byte, lost []error, buffers []*buf.Buffer) {
	sealed, lost, buffers = s.data.Read(ctx, refs)
	var missing []vault.Ref
	var places []int
	for i, err := range lost {
		if err != nil {
			missing, places = append(missing, refs[i]), append(places, i)
		}
	}
	copies, _, more := s.trees.Read(ctx, missing)
	for i, chunk := range copies {
		if chunk != nil {
			sealed[places[i]], lost[places[i]] = chunk, nil
		}
	}
	return sealed, lost, append(buffers, more...)
}
