package tree_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/formats/tree/treetest"
)

func newStore() *treetest.Store { return treetest.NewStore(chunk.NewCodec([32]byte{1})) }

func build(t testing.TB, s *treetest.Store, entries []tree.Entry) vault.Pointer {
	t.Helper()
	root, err := s.Build(entries)
	require.NoError(t, err)
	return root
}

func file(t testing.TB, s *treetest.Store, path string, data []byte, chunkSize int) tree.Entry {
	t.Helper()
	e, err := s.File(path, data, chunkSize)
	require.NoError(t, err)
	return e
}

// counting returns count chunks of eight bytes, all different.
func counting(from, count int) (data []byte) {
	for i := range count {
		data = binary.BigEndian.AppendUint64(data, uint64(from+i))
	}
	return data
}

// everyKind returns entries, in order, that use every field.
func everyKind(t testing.TB, s *treetest.Store) []tree.Entry {
	sparse := file(t, s, "d/sparse", []byte("data"), 4)
	sparse.Content.Extents = append(sparse.Content.Extents, tree.Extent{Length: 1 << 40})
	sparse.Size += 1 << 40
	linked := file(t, s, "d/\xfe\n", counting(0, 40), 8)
	linked.Linked, linked.Device, linked.Torn = true, 1<<63, true
	entries := []tree.Entry{
		{Kind: tree.Dir, Implied: true},
		{Path: "d", Kind: tree.Dir, Mode: 0o7777, UID: 1<<32 - 1, GID: 7, User: "ann", Group: "staff"},
		{Path: "d/block", Kind: tree.BlockDevice, Major: 8, Minor: 1 << 20},
		{Path: "d/char", Kind: tree.CharDevice, Major: 1, Minor: 3},
		{Path: "d/empty", Kind: tree.File, Xattrs: []tree.Xattr{{Name: "system.posix_acl_access", Value: "\x02\x00"}, {Name: "user.a"}}},
		sparse, linked,
		{Path: "d-after", Kind: tree.FIFO},
		{Path: "link", Kind: tree.Symlink, Target: "../\xff"},
	}
	for i := range entries {
		entries[i].ModTime = time.Unix(int64(i-4)<<33, int64(i)*99_999_999)
		entries[i].ChangeTime, entries[i].Inode = time.Unix(int64(i), 999_999_999), uint64(i)*0x7123456789abcdef
	}
	return entries
}

func manyFiles(t testing.TB, s *treetest.Store, count int) []tree.Entry {
	entries := []tree.Entry{{Kind: tree.Dir}}
	for i := range count {
		entries = append(entries, file(t, s, fmt.Sprintf("file-%07d", i), counting(i, 1), 8))
	}
	return entries
}

func readAll(root vault.Pointer, fetch tree.Fetch) (entries []tree.Entry, err error) {
	for e, err := range tree.NewReader(context.Background(), root, fetch).Under("") {
		if err != nil {
			return nil, err
		}
		entries = append(entries, *e)
	}
	return entries, nil
}

func TestEveryFieldComesBack(t *testing.T) {
	s := newStore()
	want := everyKind(t, s)
	got, err := readAll(build(t, s, want), s.Fetch)
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestASmallTreeIsOneChunk(t *testing.T) {
	s := newStore()
	entries := append(manyFiles(t, s, 300), file(t, s, "z", counting(1000, 1000), 8))
	before, _ := s.Counts()
	build(t, s, entries)
	after, _ := s.Counts()
	require.Equal(t, 1, after-before)
}

func TestALargeTreeChangesAndSeeksByAFewChunks(t *testing.T) {
	s := newStore()
	entries := manyFiles(t, s, 1_000_000)
	build(t, s, entries)
	entries = append(entries, tree.Entry{Path: "file-0012345-and-a-half", Kind: tree.File})
	before, _ := s.Counts()
	root := build(t, s, entries)
	after, _ := s.Counts()
	require.LessOrEqual(t, after-before, 6)

	e, err := tree.NewReader(t.Context(), root, s.Fetch).Lookup("file-0400000")
	require.NoError(t, err)
	require.Equal(t, entries[400_001].Content, e.Content)
	_, fetched := s.Counts()
	require.LessOrEqual(t, fetched, 3)
}

// deepTree has such long paths that it needs several levels.
func deepTree() []tree.Entry {
	entries, path := []tree.Entry{{Kind: tree.Dir}}, ""
	for range 60 {
		path = tree.Join(path, strings.Repeat("d", 1000))
		entries = append(entries, tree.Entry{Path: path, Kind: tree.Dir})
		for i := range 20 {
			entries = append(entries, tree.Entry{Path: fmt.Sprintf("%s/%c%d", path, "az"[i%2], i), Kind: tree.FIFO})
		}
	}
	slices.SortFunc(entries, func(a, b tree.Entry) int { return tree.Compare(a.Path, b.Path) })
	return entries
}

func TestSeekAgreesWithASortedList(t *testing.T) {
	s := newStore()
	for _, entries := range [][]tree.Entry{deepTree(), manyFiles(t, s, 20_000), everyKind(t, s)} {
		r, random := tree.NewReader(t.Context(), build(t, s, entries), s.Fetch), rand.New(rand.NewPCG(1, 2))
		for range 40 {
			path := entries[random.IntN(len(entries))].Path + []string{"", "\x00", "/", "~"}[random.IntN(4)]
			at, _ := slices.BinarySearchFunc(entries, path, func(e tree.Entry, p string) int { return tree.Compare(e.Path, p) })
			require.NoError(t, r.Seek(path))
			for end := at + random.IntN(len(entries)/3+2); at < end; at++ {
				e, err := r.Next()
				if at >= len(entries) {
					require.ErrorIs(t, err, io.EOF)
					break
				}
				if err != nil || e.Path != entries[at].Path {
					t.Fatalf("entry %d is wrong: %v", at, err)
				}
			}
		}
		_, err := r.Lookup("missing")
		require.ErrorIs(t, err, vault.NotFound)
	}
}

func TestSkipToAgreesWithASortedList(t *testing.T) {
	s := newStore()
	entries := manyFiles(t, s, 50_000)
	root, random := build(t, s, entries), rand.New(rand.NewPCG(1, 2))
	for _, stride := range []int{3, 300, 3000, 30_000} {
		r := tree.NewReader(t.Context(), root, s.Fetch)
		for at := 0; at+1 < len(entries); at += 2 + random.IntN(stride) {
			require.NoError(t, r.SkipTo(tree.After(entries[max(at, 1)].Path)))
			e, err := r.Next()
			require.NoError(t, err)
			require.Equal(t, entries[max(at, 1)+1].Path, e.Path)
		}
	}
}

func TestALongFileIsStreamedAndSharesItsNodes(t *testing.T) {
	s := newStore()
	data := counting(0, 1_000_000)
	file(t, s, "big", data, 8)
	before, _ := s.Counts()
	data = slices.Insert(data, 80_000, counting(1<<30, 3)...)
	e := file(t, s, "big", data, 8)
	after, _ := s.Counts()
	require.LessOrEqual(t, after-before, 3+6)
	require.Equal(t, 2, e.Content.Level)

	var got []byte
	for x, err := range e.Content.All(t.Context(), s.Fetch) {
		plain, fetchErr := s.Fetch(t.Context(), []vault.Pointer{x.Pointer})
		if err := errors.Join(err, fetchErr); err != nil {
			t.Fatal(err)
		}
		got = append(got, plain[0]...)
	}
	require.True(t, bytes.Equal(data, got))
}

func TestR2_SurveyFindsExactlyWhatTheTreeReaches(t *testing.T) {
	s := newStore()
	entries := append(manyFiles(t, s, 20_000), file(t, s, "long", counting(1<<20, 30_000), 8), file(t, s, "zeros", make([]byte, 20_000), 1))
	root := build(t, s, entries)
	stored, _ := s.Counts()
	stray := s.Put([]byte("in no file"))

	got, err := tree.Survey(t.Context(), root, s.Fetch)
	require.NoError(t, err)
	require.Equal(t, stored, got.Refs.Len())
	require.False(t, got.Refs.Has(stray.Ref))
	require.EqualValues(t, 20_002, got.Files)
	require.EqualValues(t, 20_000*8+30_000*8+20_000, got.LogicalBytes)

	// A failure to read any one node fails the survey, and is not taken for the end.
	var nodes []vault.Ref
	_, err = readAll(root, func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
		if len(pointers) == 1 && pointers[0] == root {
			return s.Fetch(ctx, pointers)
		}
		return nil, fmt.Errorf("connection: %w", io.EOF)
	})
	require.Error(t, err)
	for _, x := range entries[len(entries)-2].Content.Extents {
		nodes = append(nodes, x.Ref)
	}
	for _, lost := range append(nodes, root.Ref, vault.Ref{Pack: root.Ref.Pack, Slot: root.Ref.Slot - 1}) {
		_, err := tree.Survey(t.Context(), root, func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
			if slices.ContainsFunc(pointers, func(p vault.Pointer) bool { return p.Ref == lost }) {
				return nil, vault.Unavailable
			}
			return s.Fetch(ctx, pointers)
		})
		require.ErrorIs(t, err, vault.Unavailable)
	}
}

func TestBadPathsAreRefused(t *testing.T) {
	s := newStore()
	good := []tree.Entry{{Kind: tree.Dir}, {Path: "AAAA", Kind: tree.Symlink, Target: "/etc"}, {Path: "BBBBBB", Kind: tree.File}}
	raw, err := s.Fetch(t.Context(), []vault.Pointer{build(t, s, good)})
	require.NoError(t, err)
	for _, bad := range []string{"AAAA/x", "../etc", "/etc/x", "B/../x", "BB\x00BBB", "BBBBB/", "none/x", "000000"} {
		root := s.Put(bytes.Replace(raw[0], []byte("BBBBBB"), []byte(bad), 1))
		_, err := readAll(root, s.Fetch)
		require.ErrorIs(t, err, vault.Damaged, bad)
		_, err = tree.Survey(t.Context(), root, s.Fetch)
		require.ErrorIs(t, err, vault.Damaged, bad)

		b := tree.NewBuilder(s)
		require.NoError(t, errors.Join(b.Add(&good[0]), b.Add(&good[1])))
		require.Error(t, b.Add(&tree.Entry{Path: bad, Kind: tree.File}), bad)
		require.Error(t, b.Add(&good[1]), "a repeated path")
	}
	newer := slices.Clone(raw[0])
	newer[0]++
	_, err = readAll(s.Put(newer), s.Fetch)
	require.ErrorContains(t, err, "newer")
}

func FuzzTree(f *testing.F) {
	s := newStore()
	for _, entries := range [][]tree.Entry{everyKind(f, s), manyFiles(f, s, 3000), {{Kind: tree.Dir}, file(f, s, "long", counting(0, 3000), 8)}} {
		raw, err := s.Fetch(f.Context(), []vault.Pointer{build(f, s, entries)})
		require.NoError(f, err)
		f.Add(raw[0])
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		root := vault.Pointer{Size: uint32(len(raw))}
		fetch := func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
			if pointers[0] == root {
				return [][]byte{raw}, nil
			}
			return s.Fetch(ctx, pointers)
		}
		entries, readErr := readAll(root, fetch)
		summary, err := tree.Survey(t.Context(), root, fetch)
		again, memoErr := new(tree.Memo).Survey(t.Context(), root, fetch, nil)
		if require.Equal(t, err == nil, memoErr == nil); err != nil {
			return
		}
		requireSameSummary(t, summary, again)
		// What a server accepts can be read, is safe, and is all in the refset.
		require.NoError(t, readErr)
		reached := refset.Set{}
		for i, e := range entries {
			if !tree.ValidPath(e.Path) || i > 0 && tree.Compare(entries[i-1].Path, e.Path) >= 0 {
				t.Fatalf("accepted the path %q", e.Path)
			}
			for x, err := range e.Content.All(t.Context(), fetch) {
				require.NoError(t, err)
				if !x.IsHole() {
					reached.Add(x.Ref)
				}
			}
		}
		reached.Subtract(summary.Refs)
		require.Empty(t, reached)
	})
}

func BenchmarkSurveySmall(b *testing.B) {
	s := newStore()
	entries := []tree.Entry{{Kind: tree.Dir}}
	for i := range 30 {
		entries = append(entries, file(b, s, fmt.Sprintf("file-%d", i), counting(i*4, 4), 8))
	}
	root := build(b, s, entries)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := tree.Survey(b.Context(), root, s.Fetch); err != nil {
			b.Fatal(err)
		}
	}
}
