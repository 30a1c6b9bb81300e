package tree

import (
	"bytes"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// draftNodePack differs from draftPack only in its last byte.
var draftNodePack = vault.PackID(append(bytes.Clone(draftPack[1:]), 0xfe))

// DraftNodeRef stands for the ref of the nth draft. That node's key and size will change with its own refs.
func DraftNodeRef(n int) vault.Ref { return vault.Ref{Pack: draftNodePack, Slot: uint16(n)} }

// IsDraft is true of every node that holds a DraftRef or a DraftNodeRef, and of almost no other.
func IsDraft(raw []byte) bool { return bytes.Contains(raw, draftPack[1:]) }

// ErrUnknownRef is Complete's error for a draft that points to something which has no ref yet.
var ErrUnknownRef = vault.Errorf(vault.Invalid, "a draft points to a chunk that has no ref")

// Completion is what drafts point to.
type Completion struct {
	Chunks []vault.Ref     // by DraftRef
	Nodes  []vault.Pointer // by DraftNodeRef
}

// Complete returns the node that a draft of any type and level stands for.
func (c *Completion) Complete(draft []byte) ([]byte, error) {
	w, complete := writer{raw: make([]byte, 0, len(draft)+len(draft)/8)}, true
	fill := func(p *vault.Pointer) { complete = c.fill(p) && complete }
	if len(draft) > 1 && (draft[1] == extentNode || draft[1] == fragmentNode) {
		list, err := parseExtents(draft, draft[1])
		if err != nil {
			return nil, err
		}
		w.start(draft[1], list.Level)
		for i := range list.Extents {
			fill(&list.Extents[i].Pointer)
			w.listed(&list.Extents[i], list.Level)
		}
	} else {
		n, err := parseNode(draft)
		if err != nil {
			return nil, err
		}
		w.start(entryNode, n.level)
		var state leafState
		for i := range n.entries {
			e := &n.entries[i]
			for j := range e.Content.Extents {
				fill(&e.Content.Extents[j].Pointer)
			}
			w.entry(e, &state)
		}
		for i := range n.children {
			fill(&n.children[i].pointer)
			w.child(&n.children[i])
		}
	}
	if !complete {
		return nil, ErrUnknownRef
	}
	return w.finish(), nil
}

// fill reports whether the pointer now needs nothing more.
func (c *Completion) fill(p *vault.Pointer) bool {
	switch n := int(p.Ref.Slot); {
	case p.Ref.Pack == draftPack && n < len(c.Chunks):
		p.Ref = c.Chunks[n]
	case p.Ref.Pack == draftNodePack && n < len(c.Nodes) && !c.Nodes[n].Ref.IsZero():
		*p = c.Nodes[n]
	default:
		return p.Ref.Pack != draftPack && p.Ref.Pack != draftNodePack
	}
	return true
}
