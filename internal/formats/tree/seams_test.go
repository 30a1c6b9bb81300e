package tree

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// handmade holds nodes that the Builder would refuse to write.
type handmade [][]byte

func (h *handmade) add(w *writer) vault.Pointer {
	*h = append(*h, w.finish())
	return vault.Pointer{Ref: vault.Ref{Slot: uint16(len(*h))}, Size: uint32(len(w.raw))}
}

func (h *handmade) leaf(entries ...Entry) child {
	var w writer
	var state leafState
	w.start(entryNode, 0)
	for i := range entries {
		w.entry(&entries[i], &state)
	}
	return child{entries[0].Path, h.add(&w)}
}

func (h *handmade) inner(level int, children ...child) child {
	var w writer
	w.start(entryNode, level)
	for _, c := range children {
		w.records++
		w.nextPath(c.first)
		w.pointer(&c.pointer)
	}
	return child{children[0].first, h.add(&w)}
}

func (h *handmade) fetch(_ context.Context, pointers []vault.Pointer) (raws [][]byte, err error) {
	for _, p := range pointers {
		raws = append(raws, (*h)[p.Ref.Slot-1])
	}
	return raws, nil
}

func TestLeavesThatAreGoodAloneMustAlsoFitTogether(t *testing.T) {
	h := &handmade{}
	root, link := Entry{Kind: Dir}, Entry{Path: "m", Kind: Symlink, Target: "/etc"}
	at := func(path string) child { return h.leaf(Entry{Path: path, Kind: FIFO}) }
	first := h.leaf(root, link)
	var list writer
	list.start(extentNode, 0)
	list.records++
	list.extent(&Extent{Length: 5}, 0)
	long := func(length int64) child {
		content := Content{Level: 1, Extents: []Extent{{Pointer: h.add(&list), Length: length}}}
		return h.leaf(root, Entry{Path: "long", Kind: File, Content: content})
	}
	aboveFirst := h.inner(1, first)
	earlierTrees := []child{aboveFirst, h.inner(1, first, at("n")), h.inner(2, aboveFirst, h.inner(1, at("o")))}
	var memo Memo
	for name, c := range map[string]struct {
		top  child
		good bool
	}{
		"in order":            {h.inner(2, h.inner(1, first, at("n")), h.inner(1, at("o"))), true},
		"a long file":         {long(5), true},
		"a wrong length":      {long(6), false},
		"through a symlink":   {h.inner(1, first, at("m/passwd")), false},
		"repeated":            {h.inner(1, first, at("m")), false},
		"backwards":           {h.inner(1, first, at("a")), false},
		"backwards, far up":   {h.inner(2, aboveFirst, h.inner(1, at("a"))), false},
		"no parent":           {h.inner(1, first, at("x/y")), false},
		"not as listed":       {h.inner(1, first, child{"n", at("o").pointer}), false},
		"a level is left out": {h.inner(2, first), false},
		"no root":             {at("a"), false},
		"the root is no dir":  {at(""), false},
	} {
		_, surveyErr := Survey(t.Context(), c.top.pointer, h.fetch)
		_, memoErr := memo.Survey(t.Context(), c.top.pointer, h.fetch, nil)
		require.Equal(t, surveyErr == nil, memoErr == nil, "though it has met the same nodes in other places")
		var readErr error
		for e, err := range NewReader(t.Context(), c.top.pointer, h.fetch).Under("") {
			if readErr = err; err == nil {
				for _, err := range e.Content.All(t.Context(), h.fetch) {
					readErr = err
				}
			}
		}
		// An earlier tree that shares the first leaf, or the node above it, excuses no seam.
		all := []error{surveyErr, readErr}
		for _, earlier := range earlierTrees {
			summary, err := Survey(t.Context(), earlier.pointer, h.fetch)
			require.NoError(t, err)
			s := &survey{ctx: t.Context(), fetch: h.fetch, summary: summary, allowance: 1 << 20}
			all = append(all, s.run(c.top.pointer, &earlier.pointer))
		}
		for _, err := range all {
			if c.good {
				require.NoError(t, err, name)
			} else {
				require.ErrorIs(t, err, vault.Damaged, name)
			}
		}
	}
}
