package tree

import (
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// stored takes only the refs of handmade nodes.
func stored(ref vault.Ref) error {
	if ref.Pack != (vault.PackID{}) {
		return vault.Denied
	}
	return nil
}

// held surveys a tree, and returns the most memory that was in use at some of its fetches, or at its end.
func (h *handmade) held(t *testing.T, root child) (most int, err error) {
	inUse := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	var mu sync.Mutex
	before, fetches := inUse(), 0
	summary, err := Surveyor{Vet: stored}.Survey(t.Context(), root.pointer, func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
		mu.Lock()
		defer mu.Unlock()
		if fetches++; fetches%16 == 0 {
			most = max(most, inUse()-before)
		}
		return h.fetch(ctx, pointers)
	})
	most = max(most, inUse()-before)
	runtime.KeepAlive(summary)
	runtime.KeepAlive(h)
	return most, err
}

func (h *handmade) wide(prefix string, to vault.Pointer) child {
	children := make([]child, maxRecords)
	for i := range children {
		children[i] = child{fmt.Sprintf("%s-%04d", prefix, i), to}
	}
	return h.inner(1, children...)
}

// files returns a tree of leaves, each of so many files.
func (h *handmade) files(leaves, each, level int, extent func(n int) Extent) child {
	children, n := []child{h.leaf(Entry{Kind: Dir})}, 0
	for i := range leaves {
		entries := make([]Entry, each)
		for j := range entries {
			entries[j] = Entry{Path: fmt.Sprintf("%03d-%03d", i, j), Kind: File, Content: Content{Level: level}}
			for range maxInlineExtents {
				n++
				entries[j].Content.Extents = append(entries[j].Content.Extents, extent(n))
			}
		}
		children = append(children, h.leaf(entries...))
	}
	return h.inner(1, children...)
}

// Each of these trees compresses to little.
func TestR2_ASurveyTakesLittleMemoryWhateverATreeSays(t *testing.T) {
	madeUp := func(n int) Extent {
		x := Extent{Pointer: vault.Pointer{Ref: vault.Ref{Slot: vault.MaxSlots - 1}, Size: 1}, Length: 1}
		binary.BigEndian.PutUint32(x.Ref.Pack[:], uint32(n))
		return x
	}
	for name, c := range map[string]struct {
		want  error
		build func(h *handmade, first child) child
	}{
		"nodes that overlap": {vault.Damaged, func(h *handmade, first child) child {
			var shared, tops []child
			for i := range 8 {
				shared = append(shared, h.wide(fmt.Sprint("z", i), first.pointer))
			}
			for i := range 20 {
				own := h.inner(1, child{strings.Repeat("a", i), first.pointer})
				tops = append(tops, h.inner(2, slices.Insert(slices.Clone(shared), 0, own)...))
			}
			return h.inner(3, tops...)
		}},
		"a wide level over no leaves": {vault.Damaged, func(h *handmade, first child) child {
			tops := []child{h.inner(1, first)}
			for i := range 150 {
				tops = append(tops, h.wide(fmt.Sprintf("z%03d", i), first.pointer))
			}
			return h.inner(2, tops...)
		}},
		"long paths": {nil, func(h *handmade, first child) child {
			level, path := []child{first}, strings.Repeat("d", 1000)
			for range 50 {
				level, path = append(level, h.leaf(Entry{Path: path, Kind: Dir})), path+"/"+path[:1000]
			}
			for i := range 600 {
				level = append(level, h.leaf(Entry{Path: fmt.Sprintf("%se%04d", path[:len(path)-1000], i), Kind: FIFO}))
			}
			for height := 1; len(level) > 1; height++ {
				var above []child
				for some := range slices.Chunk(level, 16) {
					above = append(above, h.inner(height, some...))
				}
				level = above
			}
			return level[0]
		}},
		"made-up packs": {vault.Denied, func(h *handmade, _ child) child { return h.files(100, 1, 0, madeUp) }},
		"made-up lists": {vault.Denied, func(h *handmade, _ child) child { return h.files(200, 1, 1, madeUp) }},
		"one list of many lengths": {vault.Damaged, func(h *handmade, first child) child {
			return h.files(200, 1, 1, func(n int) Extent { return Extent{Pointer: first.pointer, Length: int64(n)} })
		}},
		"a leaf of too many holes": {vault.Damaged, func(h *handmade, _ child) child {
			return h.files(1, 100, 0, func(int) Extent { return Extent{Length: 1} })
		}},
	} {
		h := new(handmade)
		most, err := h.held(t, c.build(h, h.leaf(Entry{Kind: Dir})))
		require.ErrorIs(t, err, c.want, name)
		require.Less(t, most, 24<<20, name)
	}
}
