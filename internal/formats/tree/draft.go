package tree

import (
	"bytes"
	"math"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// draftPack is no pack's ID: no cluster has that many cells.
var draftPack = vault.PackID(bytes.Repeat([]byte{0xff}, len(vault.PackID{})))

// DraftRef stands for the ref that a backup's nth new chunk has yet to get.
func DraftRef(n int) vault.Ref { return vault.Ref{Pack: draftPack, Slot: uint16(n)} }

// errNoDraft is for a tree that is sound, but has nodes below its root or leaves a new chunk unused.
var errNoDraft = vault.Errorf(vault.Stale, "the tree cannot be completed from a draft")

// Draft is a tree of one node, in which new chunks have DraftRefs.
type Draft struct {
	// Summary leaves out the new chunks and the root.
	Summary
	entries []Entry
	size    int
	blanks  []blank
}

// blank is where a new chunk's ref goes.
type blank struct {
	ref   *vault.Ref
	chunk uint16
}

// ParseDraft checks a whole tree, as Survey does, and that it uses each of the new chunks under its own key.
// Their keys lie end to end.
func ParseDraft(raw, keys []byte) (*Draft, error) {
	const keySize = len(vault.ChunkKey{})
	count := len(keys) / keySize
	n, err := parseNode(raw)
	switch {
	case err != nil:
		return nil, err
	case n.level > 0:
		return nil, errNoDraft
	}
	if err := (position{}).admits(n.entries[0].position()); err != nil {
		return nil, damaged(err)
	}
	d := &Draft{Summary: Summary{Refs: refset.Set{}}, entries: n.entries, size: len(raw), blanks: make([]blank, 0, count)}
	for i := range n.entries {
		e := &n.entries[i]
		if e.Content.Level > 0 {
			return nil, errNoDraft
		}
		if e.Kind != Dir {
			d.Files++
		}
		if d.LogicalBytes += uint64(e.Size); d.LogicalBytes > math.MaxInt64 {
			return nil, damaged(errContent)
		}
		addRefs(d.Refs, e.Content.Extents)
		for j := range e.Content.Extents {
			if x := &e.Content.Extents[j]; x.Ref.Pack == draftPack {
				if int(x.Ref.Slot) >= count || vault.ChunkKey(keys[int(x.Ref.Slot)*keySize:]) != x.Key {
					return nil, damaged(errContent)
				}
				d.blanks = append(d.blanks, blank{&x.Ref, x.Ref.Slot})
			}
		}
	}
	if d.Refs[draftPack].Len() != count {
		return nil, errNoDraft
	}
	delete(d.Refs, draftPack)
	return d, nil
}

// Complete returns the root, given the new chunks' refs. It may be called again with others.
func (d *Draft) Complete(refs []vault.Ref) []byte {
	for _, b := range d.blanks {
		*b.ref = refs[b.chunk]
	}
	w, state := writer{raw: make([]byte, 0, d.size+d.size/8)}, leafState{}
	w.start(entryNode, 0)
	for i := range d.entries {
		w.entry(&d.entries[i], &state)
	}
	return w.finish()
}

func addRefs(to refset.Set, extents []Extent) {
	for i := 0; i < len(extents); {
		if extents[i].IsHole() {
			i++
			continue
		}
		// Neighbours mostly share a pack, which is then looked up once.
		pack := extents[i].Ref.Pack
		slots := to[pack]
		for ; i < len(extents) && extents[i].Ref.Pack == pack && !extents[i].IsHole(); i++ {
			slots = slots.With(extents[i].Ref.Slot)
		}
		to[pack] = slots
	}
}

// NewBeyond counts what the draft has beyond some refs, without reading anything. That is at least what a tree with
// those refs lacks. Until the draft is complete, all of its new chunks count.
func (d *Draft) NewBeyond(refs refset.Set) (n Novelty) {
	for i := range d.entries {
		var bytes uint64
		for _, x := range d.entries[i].Content.Extents {
			if !x.IsHole() && !refs.Has(x.Ref) {
				bytes += uint64(x.Length)
			}
		}
		if bytes > 0 {
			n.Bytes, n.Files = n.Bytes+bytes, n.Files+1
		}
	}
	return n
}
