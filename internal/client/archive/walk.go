package archive

import (
	"context"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const (
	// fetchBytes and fetchNodes bound the nodes that a walk fetches together.
	fetchBytes, fetchNodes = 1 << 20, 1024
	// rememberedNodes bounds a walker's memory. One that it has forgotten is only walked again.
	rememberedNodes = 512 << 10
	// maxDepth is past that of any tree: its entries, then a file's extents, and then a chunk's fragments.
	maxDepth = 32
)

// walker finds the chunks that trees reach, and passes over the subtrees that it has been through. It is safe for concurrent use.
type walker struct {
	mu   sync.Mutex
	done map[vault.Ref]struct{}
}

// visitor takes the pointers to some of a tree's nodes, or to some chunks of its files.
type visitor func(pointers []vault.Pointer, areNodes bool) error

// walk gives visit the pointers to some nodes, and to all that lies under them.
func (w *walker) walk(ctx context.Context, nodes []vault.Pointer, fetch tree.Fetch, visit visitor, depth int) error {
	if depth > maxDepth {
		return vault.Errorf(vault.Damaged, "the tree is too deep")
	}
	for nodes = w.unseen(nodes); len(nodes) > 0; {
		count, size := 0, 0
		for ; count < min(len(nodes), fetchNodes) && size < fetchBytes; count++ {
			size += int(nodes[count].Size)
		}
		some := nodes[:count]
		below, err := visitNodes(ctx, some, fetch, visit)
		if err == nil {
			err = w.walk(ctx, below, fetch, visit, depth+1)
		}
		if err != nil {
			return err
		}
		w.remember(some)
		nodes = nodes[count:]
	}
	return context.Cause(ctx)
}

// visitNodes visits some nodes and the chunks of files in them, and returns the nodes that they point to.
func visitNodes(
	ctx context.Context, some []vault.Pointer, fetch tree.Fetch, visit visitor,
) (below []vault.Pointer, _ error) {
	raws, err := fetch(ctx, some)
	if err != nil {
		return nil, err
	}
	for _, raw := range raws {
		nodes, chunks, err := tree.PointersIn(raw)
		if err == nil {
			err = visit(chunks, false)
		}
		if err != nil {
			return nil, err
		}
		below = append(below, nodes...)
	}
	return below, visit(some, true)
}

func (w *walker) unseen(nodes []vault.Pointer) []vault.Pointer {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(nodes, func(p vault.Pointer) bool {
		_, seen := w.done[p.Ref]
		return seen
	})
}

func (w *walker) remember(nodes []vault.Pointer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.done == nil || len(w.done) >= rememberedNodes {
		w.done = map[vault.Ref]struct{}{}
	}
	for _, p := range nodes {
		w.done[p.Ref] = struct{}{}
	}
}
