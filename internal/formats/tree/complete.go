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
	n, err := parseAny(draft)
	if err != nil {
		return nil, err
	}
	return c.complete(n)
}

// complete writes only the pointers anew, and copies the bytes between them.
func (c *Completion) complete(p *parsed) ([]byte, error) {
	w, complete := writer{raw: make([]byte, 0, len(p.raw)+len(p.raw)/8)}, true
	spans, copied := p.spans, uint32(0)
	p.eachPointer(func(pointer *vault.Pointer, _ bool) {
		filled := *pointer
		complete = c.fill(&filled) && complete
		w.raw = append(w.raw, p.raw[copied:spans[0].start]...)
		w.pointer(&filled)
		copied, spans = spans[0].end, spans[1:]
	})
	if !complete {
		return nil, ErrUnknownRef
	}
	return append(w.raw, p.raw[copied:]...), nil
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
