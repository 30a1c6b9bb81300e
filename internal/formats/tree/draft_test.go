package tree_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/formats/tree/treetest"
)

func rootOf(t testing.TB, entries []tree.Entry) []byte {
	s := newStore()
	raw, err := s.Fetch(t.Context(), []vault.Pointer{build(t, s, entries)})
	require.NoError(t, err)
	return raw[0]
}

// drafted returns a tree of every kind in which every other chunk is new, with those chunks' keys and true refs.
func drafted(t testing.TB) (raw, keys []byte, refs []vault.Ref) {
	entries, seen := everyKind(t, newStore()), 0
	for _, e := range entries {
		for i := range e.Content.Extents {
			if x := &e.Content.Extents[i]; !x.IsHole() {
				if seen++; seen%2 == 0 {
					keys, refs = append(keys, x.Key[:]...), append(refs, x.Ref)
					x.Ref = tree.DraftRef(len(refs) - 1)
				}
			}
		}
	}
	return rootOf(t, entries), keys, refs
}

// surveyed returns a draft that has no earlier tree.
func surveyed(t testing.TB, s *treetest.Store, keys []byte, nodes ...[]byte) (*tree.Draft, error) {
	d, err := tree.ParseDraft(nodes, keys)
	if err == nil {
		_, err = d.Survey(t.Context(), nil, tree.Earlier{}, s.Fetch)
	}
	return d, err
}

var rootRef = vault.Ref{Pack: vault.NewPackID(0, 2, 0)}

func completeRoot(t *testing.T, d *tree.Draft, refs []vault.Ref) []byte {
	done, err := d.Complete(refs, []vault.Ref{rootRef}, newStore().Codec.Key)
	require.NoError(t, err)
	return done.Plain[0]
}

func TestACompletedDraftIsTheTreeThatAnUploadWouldHaveWritten(t *testing.T) {
	raw, keys, refs := drafted(t)
	d, err := surveyed(t, newStore(), keys, raw)
	require.NoError(t, err)
	others := slices.Clone(refs)
	slices.Reverse(others)
	require.NotEqual(t, completeRoot(t, d, others), completeRoot(t, d, refs))
	require.Equal(t, rootOf(t, everyKind(t, newStore())), completeRoot(t, d, refs))
}

func TestR2_ADraftUsesExactlyItsNewChunksAndNodesForWhatTheyAre(t *testing.T) {
	const keySize = len(vault.ChunkKey{})
	raw, keys, _ := drafted(t)
	s := newStore()
	fileOf := func(level int, p vault.Pointer, length int64) []byte {
		content := tree.Content{Level: level, Extents: []tree.Extent{{Pointer: p, Length: length}}}
		return rootOf(t, []tree.Entry{{Kind: tree.Dir}, {Path: "f", Kind: tree.File, Size: length, Content: content}})
	}
	list := slices.Concat([]byte{1, 'X', 0, 0, 1, 2}, new(tree.DraftRef(0).Pack)[:], []byte{0}, keys[:keySize], []byte{9})
	toList := vault.Pointer{Ref: tree.DraftNodeRef(0), Size: uint32(len(list))}
	toChunk := vault.Pointer{Ref: tree.DraftRef(0), Key: vault.ChunkKey(keys), Size: 9}
	for name, c := range map[string]struct {
		nodes [][]byte
		keys  []byte
		kind  vault.Kind
	}{
		"a file has a list":           {[][]byte{list, fileOf(1, toList, 9)}, keys[:keySize], 0},
		"a chunk is missing":          {[][]byte{raw}, keys[:len(keys)-keySize], vault.Damaged},
		"keys are swapped":            {[][]byte{raw}, slices.Concat(keys[keySize:], keys[:keySize]), vault.Damaged},
		"it is cut short":             {[][]byte{raw[:len(raw)-1]}, keys, vault.Damaged},
		"it is empty":                 {[][]byte{nil}, nil, vault.Damaged},
		"it has no root":              {nil, nil, vault.Damaged},
		"a chunk is unused":           {[][]byte{raw}, slices.Concat(keys, keys[:keySize]), vault.Stale},
		"a node is unused":            {[][]byte{list, raw}, keys, vault.Stale},
		"a node comes too late":       {[][]byte{fileOf(1, toList, 9), list}, keys[:keySize], vault.Damaged},
		"a node is a file's bytes":    {[][]byte{list, fileOf(0, toList, int64(len(list)))}, keys[:keySize], vault.Damaged},
		"a chunk is taken for a node": {[][]byte{fileOf(1, toChunk, 9)}, keys[:keySize], vault.Damaged},
		"a stored node is a draft":    {[][]byte{fileOf(1, s.Put(list), 9)}, keys[:keySize], vault.Damaged},
	} {
		_, err := surveyed(t, s, c.keys, c.nodes...)
		require.Equal(t, c.kind, vault.KindOf(err), "%s: %v", name, err)
	}
}

// What a server accepts as a draft, it would accept as a tree, with the same refset.
func FuzzDraft(f *testing.F) {
	raw, keys, _ := drafted(f)
	f.Add(raw, keys)
	f.Add(rootOf(f, manyFiles(f, newStore(), 3)), []byte(nil))
	f.Fuzz(func(t *testing.T, raw, keys []byte) {
		d, err := surveyed(t, newStore(), keys, raw)
		if err != nil {
			return
		}
		refs, want := make([]vault.Ref, len(keys)/len(vault.ChunkKey{})), d.Refs.Clone()
		for i := range refs {
			refs[i] = vault.Ref{Pack: vault.NewPackID(0, 1, uint64(i%3)), Slot: uint16(i)}
			want.Add(refs[i])
		}
		whole := completeRoot(t, d, refs)
		root := vault.Pointer{Ref: rootRef, Size: uint32(len(whole))}
		want.Add(root.Ref)
		summary, err := tree.Survey(t.Context(), root, func(context.Context, []vault.Pointer) ([][]byte, error) { return [][]byte{whole}, nil })
		require.NoError(t, err)
		require.Equal(t, want.Encode(), summary.Refs.Encode())
		require.Equal(t, [2]uint64{d.Files, d.LogicalBytes}, [2]uint64{summary.Files, summary.LogicalBytes})
	})
}

// draftStore keeps nodes as drafts, numbered as they come.
type draftStore struct{ drafts [][]byte }

func (s *draftStore) Add(plain []byte, into *vault.Pointer) error {
	*into = vault.Pointer{Ref: tree.DraftNodeRef(len(s.drafts)), Size: uint32(len(plain))}
	s.drafts = append(s.drafts, slices.Clone(plain))
	return nil
}

func (*draftStore) Flush() error { return nil }

func TestCompletingChangesNothingButDraftRefs(t *testing.T) {
	raw, _, refs := drafted(t)
	require.True(t, tree.IsDraft(raw))
	whole, err := (&tree.Completion{Chunks: refs}).Complete(raw)
	require.NoError(t, err)
	require.Equal(t, rootOf(t, everyKind(t, newStore())), whole)
	require.False(t, tree.IsDraft(whole))
	_, err = (&tree.Completion{Chunks: refs[:len(refs)-1]}).Complete(raw)
	require.ErrorIs(t, err, tree.ErrUnknownRef)
}

func TestDraftNodesAreCompletedFromTheLeavesUp(t *testing.T) {
	s, drafts := newStore(), &draftStore{}
	entries, builder := manyFiles(t, s, 3000), tree.NewBuilder(drafts)
	for i := range entries {
		require.NoError(t, builder.Add(&entries[i]))
	}
	root, err := builder.Finish()
	require.NoError(t, err)
	known := tree.Completion{Nodes: make([]vault.Pointer, len(drafts.drafts))}
	_, err = known.Complete(root)
	require.ErrorIs(t, err, tree.ErrUnknownRef)
	want := build(t, s, entries)
	for i, draft := range drafts.drafts {
		plain, err := known.Complete(draft)
		require.NoError(t, err)
		require.NoError(t, s.Add(plain, &known.Nodes[i]))
		require.NoError(t, s.Flush())
	}
	root, err = known.Complete(root)
	require.NoError(t, err)
	wanted, err := s.Fetch(t.Context(), []vault.Pointer{want})
	require.NoError(t, err)
	require.Equal(t, wanted[0], root)
}

// A completed node is sound, and needs nothing more.
func FuzzComplete(f *testing.F) {
	raw, _, refs := drafted(f)
	f.Add(raw)
	f.Add(rootOf(f, manyFiles(f, newStore(), 3000)))
	f.Add([]byte{1, 'X', 0, 0, 1, 0, 9})
	pointer := slices.Concat([]byte{2}, refs[0].Pack[:], make([]byte, 1+32), []byte{9})
	f.Add(slices.Concat([]byte{2, 'F', 0, 0, 1}, pointer))
	f.Add(slices.Concat([]byte{2, 'X', 0, 0, 1, 0, 0}, make([]byte, 32), pointer, []byte{9}))
	known := tree.Completion{Chunks: refs, Nodes: []vault.Pointer{{Ref: refs[0], Size: 9}}}
	f.Fuzz(func(t *testing.T, raw []byte) {
		if whole, err := known.Complete(raw); err == nil {
			again, err := new(tree.Completion).Complete(whole)
			require.NoError(t, err)
			require.Equal(t, whole, again)
		}
	})
}
