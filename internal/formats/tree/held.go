package tree

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// parsed is a node of any type.
type parsed struct {
	raw  []byte
	node *node   // nil unless it is of entries; a leaf is skimmed
	list Content // of extents or fragments otherwise
	// spans says where in raw each of its pointers is.
	spans []span
}

type span struct{ start, end uint32 }

func parseAny(raw []byte) (p *parsed, err error) {
	nodeType := byte(entryNode)
	if len(raw) > 1 && (raw[1] == extentNode || raw[1] == fragmentNode) {
		nodeType = raw[1]
	}
	from, err := newParser(raw, nodeType)
	if err != nil {
		return nil, err
	}
	p = &parsed{raw: raw}
	from.size, from.spans = len(raw), make([]span, 0, len(raw)/minPointerBytes)
	if nodeType == entryNode {
		p.node, err = from.node(true)
	} else {
		p.list, err = from.list(nodeType)
	}
	p.spans = from.spans
	return p, err
}

// eachPointer visits the node's pointers in order, and says which of them lead to nodes.
func (p *parsed) eachPointer(visit func(_ *vault.Pointer, toNode bool)) {
	each := func(c Content) bool {
		for i := range c.Extents {
			if x := &c.Extents[i]; !x.IsHole() {
				visit(&x.Pointer, c.Level > 0 || x.IsSplit())
			}
		}
		return true
	}
	switch {
	case p.node == nil:
		each(p.list)
	case p.node.level == 0:
		p.node.skimmed.contents(each)
	default:
		for i := range p.node.children {
			visit(&p.node.children[i].pointer, true)
		}
	}
}

// weight is about what the node takes in memory.
func (p *parsed) weight() int {
	const recordBytes = 80
	switch {
	case p.node == nil:
		return len(p.raw) + recordBytes*len(p.list.Extents)
	case p.node.level == 0:
		leaf := p.node.skimmed
		return len(p.raw) + recordBytes*cap(leaf.extents) + len(leaf.first.path) + len(leaf.last.path)
	}
	weight := len(p.raw)
	for i := range p.node.children {
		weight += recordBytes + len(p.node.children[i].first)
	}
	return weight
}

// held is the nodes that came with a request. Each is parsed once, and is never fetched. A nil one holds none.
type held struct {
	drafts []*parsed // by DraftNodeRef
	proved map[vault.Pointer]*parsed
}

func (h *held) find(p vault.Pointer) *parsed {
	switch {
	case h == nil:
		return nil
	case p.Ref.Pack == draftNodePack && int(p.Ref.Slot) < len(h.drafts):
		return h.drafts[p.Ref.Slot]
	}
	return h.proved[p]
}

// hasChildren reports whether they can all be loaded without a fetch.
func (h *held) hasChildren(children []child) bool {
	return h != nil && !slices.ContainsFunc(children, func(c child) bool { return h.find(c.pointer) == nil })
}

// around returns a Fetch that leaves to another only the nodes that are not held.
func (h *held) around(fetch Fetch) Fetch {
	return func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
		raws := make([][]byte, len(pointers))
		var others []vault.Pointer
		for i, p := range pointers {
			if found := h.find(p); found != nil {
				raws[i] = found.raw
			} else {
				others = append(others, p)
			}
		}
		if len(others) == 0 {
			return raws, nil
		}
		fetched, err := fetchNodes(ctx, fetch, others)
		for i := 0; i < len(raws) && err == nil; i++ {
			if raws[i] == nil {
				raws[i], fetched = fetched[0], fetched[1:]
				err = checkComplete(raws[i])
			}
		}
		return raws, err
	}
}

// checkComplete refuses a stored node with a draft ref, which nobody would fill in. It may have been stored as a file's bytes.
func checkComplete(raw []byte) error {
	if IsDraft(raw) {
		if _, err := new(Completion).Complete(raw); err != nil {
			return damaged(errShape)
		}
	}
	return nil
}

// skim is the nodeParser of those that need no entries. It parses no node that is held.
func (h *held) skim(p vault.Pointer, raw []byte) (*node, error) {
	if found := h.find(p); found != nil && found.node != nil {
		return found.node, nil
	}
	from, err := newParser(raw, entryNode)
	if err != nil {
		return nil, err
	}
	return from.node(true)
}

// list is skim for one of extents or of fragments.
func (h *held) list(p vault.Pointer, raw []byte, nodeType byte) (Content, error) {
	if found := h.find(p); found != nil && raw[1] == nodeType {
		return found.list, nil
	}
	return parseExtents(raw, nodeType)
}
