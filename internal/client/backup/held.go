package backup

import (
	"slices"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// heldBudget bounds the nodes that are held.
const heldBudget = 8 << 20

// held is the finished nodes from a long file on. That file's entry needs the refs of its lists of
// extents, and the tree takes entries in order. So they wait, and one flush serves many long files.
type held struct {
	nodes  []heldNode
	weight int
}

type heldNode struct {
	*source.Node
	long *tree.ContentWriter // nil if the node is complete
}

// hold records a complete node, after those that are held.
func (r *run) hold(n *source.Node) error {
	if len(r.held.nodes) == 0 {
		return r.record(n)
	}
	n.Content.Extents = slices.Clone(n.Content.Extents) // the content writer will be used again
	return r.keep(heldNode{Node: n})
}

// holdLong records a file whose extents are in long.
func (r *run) holdLong(n *source.Node, long *tree.ContentWriter) error {
	if err := long.Close(); err != nil {
		return err
	}
	return r.keep(heldNode{n, long})
}

func (r *run) keep(n heldNode) error {
	r.held.nodes = append(r.held.nodes, n)
	if r.held.weight += weigh(n.Node); r.held.weight >= heldBudget {
		return r.recordHeld()
	}
	return nil
}

func (r *run) recordHeld() (err error) {
	for _, n := range r.held.nodes {
		if n.long != nil {
			if n.Content, n.Size, err = n.long.Finish(); err != nil {
				return err
			}
		}
		if err := r.record(n.Node); err != nil {
			return err
		}
	}
	r.held = held{}
	return nil
}
