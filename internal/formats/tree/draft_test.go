package tree_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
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

func TestACompletedDraftIsTheTreeThatAnUploadWouldHaveWritten(t *testing.T) {
	raw, keys, refs := drafted(t)
	d, err := tree.ParseDraft(raw, keys)
	require.NoError(t, err)
	others := slices.Clone(refs)
	slices.Reverse(others)
	require.NotEqual(t, d.Complete(others), d.Complete(refs))
	require.Equal(t, rootOf(t, everyKind(t, newStore())), d.Complete(refs))
}

func TestR2_ADraftUsesExactlyItsNewChunksUnderTheirOwnKeys(t *testing.T) {
	const keySize = len(vault.ChunkKey{})
	raw, keys, _ := drafted(t)
	s := newStore()
	for name, c := range map[string]struct {
		raw, keys []byte
		kind      vault.Kind
	}{
		"a chunk is missing": {raw, keys[:len(keys)-keySize], vault.Damaged},
		"keys are swapped":   {raw, slices.Concat(keys[keySize:], keys[:keySize]), vault.Damaged},
		"it is cut short":    {raw[:len(raw)-1], keys, vault.Damaged},
		"it is empty":        {nil, nil, vault.Damaged},
		"a chunk is unused":  {raw, slices.Concat(keys, keys[:keySize]), vault.Stale},
		"it has more nodes":  {rootOf(t, manyFiles(t, s, 3000)), nil, vault.Stale},
		"a file has nodes":   {rootOf(t, []tree.Entry{{Kind: tree.Dir}, file(t, s, "long", counting(0, 3000), 8)}), nil, vault.Stale},
	} {
		_, err := tree.ParseDraft(c.raw, c.keys)
		require.ErrorIs(t, err, c.kind, name)
	}
}

// What a server accepts as a draft, it would accept as a tree, with the same refset.
func FuzzDraft(f *testing.F) {
	raw, keys, _ := drafted(f)
	f.Add(raw, keys)
	f.Add(rootOf(f, manyFiles(f, newStore(), 3)), []byte(nil))
	f.Fuzz(func(t *testing.T, raw, keys []byte) {
		d, err := tree.ParseDraft(raw, keys)
		if err != nil {
			return
		}
		refs, want := make([]vault.Ref, len(keys)/len(vault.ChunkKey{})), d.Refs.Clone()
		for i := range refs {
			refs[i] = vault.Ref{Pack: vault.NewPackID(0, 1, uint64(i%3)), Slot: uint16(i)}
			want.Add(refs[i])
		}
		whole := d.Complete(refs)
		root := vault.Pointer{Ref: vault.Ref{Pack: vault.NewPackID(0, 2, 0)}, Size: uint32(len(whole))}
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
