package backup

import (
	"slices"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// deferredBudget bounds the nodes that are deferred.
const deferredBudget = 8 << 20

// deferred is the finished nodes from a long file on. That file's entry needs the refs of its lists of
// extents, and the tree takes entries in order. So they wait, and one flush serves many long files.
type deferred struct {
	nodes  []deferredNode
	weight int
}

type deferredNode struct {
	*source.Node
	long *tree.ContentWriter // nil if the node is complete
}

// recordInOrder records a complete node, after those that are deferred.
func (r *run) recordInOrder(n *source.Node) error {
	if len(r.deferred.nodes) == 0 {
		return r.record(n)
	}
	n.Content.Extents = slices.Clone(n.Content.Extents) // the content writer will be used again
	return r.keep(deferredNode{Node: n})
}

// recordLong records a file whose extents are in long.
func (r *run) recordLong(n *source.Node, long *tree.ContentWriter) error {
	if long.Waiting() > 0 { // closing it now would take a flush of its own
		r.deferred.weight += pieceWeight * long.Waiting()
	} else if err := long.Close(); err != nil {
		return err
	}
	return r.keep(deferredNode{n, long})
}

func (r *run) keep(n deferredNode) error {
	r.deferred.nodes = append(r.deferred.nodes, n)
	if r.deferred.weight += weigh(n.Node); r.deferred.weight >= deferredBudget {
		return r.recordDeferred()
	}
	return nil
}

func (r *run) recordDeferred() (err error) {
	for _, n := range r.deferred.nodes {
		if n.long != nil {
			if err := n.long.Close(); err != nil {
				return err
			}
		}
	}
	for _, n := range r.deferred.nodes {
		if n.long != nil {
			if n.Content, n.Size, err = n.long.Finish(); err != nil {
				return err
			}
		}
		if err := r.record(n.Node); err != nil {
			return err
		}
	}
	r.deferred = deferred{}
	return nil
}
