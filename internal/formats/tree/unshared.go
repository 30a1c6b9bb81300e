package tree

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Unshared visits, in order, the entries of a tree that are in no shared node.
func (t Surveyed) Unshared(ctx context.Context, shared func(vault.Ref) bool, visit func(*Entry) error) error {
	root, err := loadRoot(ctx, t.Fetch, t.Root)
	if err != nil {
		return err
	}
	return t.unsharedUnder(ctx, root, shared, visit)
}

func (t Surveyed) unsharedUnder(ctx context.Context, n *node, shared func(vault.Ref) bool, visit func(*Entry) error) error {
	for i := range n.entries {
		if err := visit(&n.entries[i]); err != nil {
			return err
		}
	}
	for rest := n.childrenBeyond(shared); len(rest) > 0; {
		some := nextChildren(rest)
		rest = rest[len(some):]
		nodes, err := loadChildren(ctx, t.Fetch, some, n.level)
		for i := 0; i < len(nodes) && err == nil; i++ {
			err = t.unsharedUnder(ctx, nodes[i], shared, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// childrenBeyond returns a copy, since a node that is held is read again.
func (n *node) childrenBeyond(shared func(vault.Ref) bool) []child {
	return slices.DeleteFunc(slices.Clone(n.children), func(c child) bool { return shared(c.pointer.Ref) })
}
