package tree_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

var draftSeeds = flag.Int("draft-seeds", 12, "how many histories of drafts to draw")

// nights plays both ends of a source's saves. A file is a list of chunks, and one that holds a "|" is stored as two fragments.
type nights struct {
	t     testing.TB
	rng   *rand.Rand
	codec *chunk.Codec
	files map[string][]string

	mu      sync.Mutex // guards fetched
	fetched int
	stored  map[vault.Ref][]byte
	index   map[vault.ChunkKey]vault.Ref
	slots   int

	// These are of the last backup.
	earlier tree.Earlier
	chunks  map[string]map[vault.ChunkKey]vault.Ref // by path
	nodes   map[vault.ChunkKey]vault.Ref

	// These are of the draft that is being built.
	drafts  [][]byte
	fresh   []string
	refs    map[vault.ChunkKey]vault.Ref
	unkept  map[vault.ChunkKey]vault.Ref
	drafted map[vault.ChunkKey]vault.Ref
}

func newNights(t testing.TB, seed uint64) *nights {
	n := &nights{
		t: t, rng: rand.New(rand.NewPCG(seed, 59)), codec: chunk.NewCodec([32]byte{1}),
		files: map[string][]string{}, stored: map[vault.Ref][]byte{}, index: map[vault.ChunkKey]vault.Ref{},
	}
	for range []int{20, 700, 2500}[seed%3] {
		n.files[n.newPath()] = n.content()
	}
	return n
}

func (n *nights) newPath() string { return fmt.Sprintf("%06d-%030d", n.rng.IntN(1e6), 0) }

// content draws from few enough chunks that files share some.
func (n *nights) content() (chunks []string) {
	for range n.rng.IntN(3) {
		chunks = append(chunks, fmt.Sprint("chunk ", n.rng.IntN(1+n.rng.IntN(20_000))))
	}
	return chunks
}

func (n *nights) change() {
	paths := slices.Sorted(maps.Keys(n.files))
	for range min(len(paths), n.rng.IntN(30)) {
		at := n.rng.IntN(len(paths))
		switch path, draw := paths[at], n.rng.IntN(100); {
		case draw < 30:
			n.files[n.newPath()] = n.content()
		case draw < 45:
			n.files[n.newPath()] = n.files[path]
		case draw < 55:
			n.files[n.newPath()] = n.files[path]
			delete(n.files, path)
		case draw < 70:
			delete(n.files, path)
		case draw < 71:
			for _, path := range paths[at:min(at+len(paths)/3, len(paths))] {
				delete(n.files, path)
			}
		case draw < 72:
			for i := range 1100 {
				n.files["long"] = append(slices.Clip(n.files["long"]), fmt.Sprint("long ", i, n.rng.IntN(2)))
			}
			n.files["long"] = n.files["long"][max(0, len(n.files["long"])-1500):]
		case draw < 74:
			n.files[n.newPath()] = n.files["long"][:min(len(n.files["long"]), n.rng.IntN(2)*1050)]
		case draw < 78:
			n.files[path] = append(n.content(), fmt.Sprint("split ", n.rng.IntN(3), "|", n.rng.IntN(3)))
		case draw < 80 && n.earlier.Root.Size > 0: // a file that holds the bytes of a node of the last tree
			if root := string(n.stored[n.earlier.Root.Ref]); !strings.Contains(root, "|") {
				n.files[path] = []string{root}
			}
		default:
			n.files[path] = n.content()
		}
	}
}

// Add implements tree.Store.
func (n *nights) Add(plain []byte, into *vault.Pointer) error {
	*into = vault.Pointer{Key: n.codec.Key(plain), Size: uint32(len(plain))}
	if into.Ref = n.nodes[into.Key]; !into.Ref.IsZero() {
		delete(n.unkept, into.Key)
	} else if into.Ref = n.drafted[into.Key]; into.Ref.IsZero() {
		into.Ref, n.drafts = tree.DraftNodeRef(len(n.drafts)), append(n.drafts, slices.Clone(plain))
		n.drafted[into.Key] = into.Ref
	}
	return nil
}

// Flush implements tree.Store.
func (*nights) Flush() error { return nil }

// pointer inherits only from the same path, as a client does.
func (n *nights) pointer(path, plain string) vault.Pointer {
	p := vault.Pointer{Key: n.codec.Key([]byte(plain)), Size: uint32(len(plain))}
	if p.Ref = n.chunks[path][p.Key]; p.Ref.IsZero() {
		if p.Ref = n.refs[p.Key]; p.Ref.IsZero() {
			p.Ref, n.fresh = tree.DraftRef(len(n.fresh)), append(n.fresh, plain)
			n.refs[p.Key] = p.Ref
		}
	}
	return p
}

// draft returns what a client would send, the root last.
func (n *nights) draft() (nodes [][]byte, keys []byte) {
	n.drafts, n.fresh, n.unkept = nil, nil, maps.Clone(n.nodes)
	n.refs, n.drafted = map[vault.ChunkKey]vault.Ref{}, map[vault.ChunkKey]vault.Ref{}
	builder := tree.NewBuilder(n)
	err := builder.Add(&tree.Entry{Kind: tree.Dir})
	for _, path := range slices.Sorted(maps.Keys(n.files)) {
		w, e := tree.NewContentWriter(n), tree.Entry{Path: path, Kind: tree.File}
		for i := 0; i < len(n.files[path]) && err == nil; i++ {
			plain := n.files[path][i]
			if first, second, split := strings.Cut(plain, "|"); split {
				err = w.AddSplit(n.codec.Key([]byte(plain)), []vault.Pointer{n.pointer(path, first), n.pointer(path, "|"+second)})
			} else {
				err = w.Add(tree.Extent{Pointer: n.pointer(path, plain), Length: int64(len(plain))})
			}
		}
		if err == nil {
			e.Content, e.Size, err = w.Finish()
		}
		if err == nil {
			err = builder.Add(&e)
		}
	}
	require.NoError(n.t, err)
	root, err := builder.Finish()
	require.NoError(n.t, err)
	for _, plain := range n.fresh {
		keys = append(keys, new(n.codec.Key([]byte(plain)))[:]...)
	}
	return append(n.drafts, root), keys
}

// replaced returns the parent's nodes that the draft has not kept. A careless client leaves some out, and alters others.
func (n *nights) replaced(careless bool) (nodes [][]byte) {
	for _, ref := range slices.SortedFunc(maps.Values(n.unkept), vault.Ref.Compare) {
		switch raw := slices.Clone(n.stored[ref]); {
		case !careless || n.rng.IntN(2) == 0:
			nodes = append(nodes, raw)
		case n.rng.IntN(2) == 0:
			raw[len(raw)-2]++
			nodes = append(nodes, raw)
		}
	}
	return nodes
}

func (n *nights) newRef() vault.Ref {
	n.slots++
	return vault.Ref{Pack: vault.NewPackID(0, 1, uint64(n.slots/500)), Slot: uint16(n.slots % 500)}
}

// place gives out refs as a group would. The index has forgotten some chunks.
func (n *nights) place(nodes int) (chunkRefs, nodeRefs []vault.Ref) {
	for _, plain := range n.fresh {
		key := n.codec.Key([]byte(plain))
		if n.index[key].IsZero() || n.rng.IntN(10) == 0 {
			n.index[key] = n.newRef()
		}
		chunkRefs, n.stored[n.index[key]] = append(chunkRefs, n.index[key]), []byte(plain)
	}
	for range nodes {
		nodeRefs = append(nodeRefs, n.newRef())
	}
	return chunkRefs, nodeRefs
}

func (n *nights) fetch(_ context.Context, pointers []vault.Pointer) (plains [][]byte, _ error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range pointers {
		if n.fetched++; n.codec.Key(n.stored[p.Ref]) != p.Key {
			return nil, vault.Damaged
		}
		plains = append(plains, n.stored[p.Ref])
	}
	return plains, nil
}

// save makes a backup, checks all that was worked out for it against whole surveys, and returns how many nodes that read.
func (n *nights) save(careless bool) (reads int) {
	t, ctx := n.t, n.t.Context()
	nodes, keys := n.draft()
	d, err := tree.ParseDraft(nodes, keys)
	require.NoError(t, err)
	d.Prove(n.earlier.Root, n.replaced(careless), n.codec.Key)
	before := tree.Surveyed{Root: n.earlier.Root, Refs: n.earlier.Refs.Clone(), Fetch: n.fetch}
	n.fetched = 0
	sound, err := d.Survey(ctx, nil, n.earlier, n.fetch)
	require.NoError(t, err)
	var baseline tree.Baseline
	if lent := before; before.Root.Size > 0 {
		d.Lend(&lent)
		baseline, err = sound.BaselineOf(ctx, lent)
		require.NoError(t, err)
	}
	reads = n.fetched

	var done tree.Completed
	var refs refset.Set
	for range 2 { // as after a lost race
		chunkRefs, nodeRefs := n.place(d.Len())
		done, err = d.Complete(chunkRefs, nodeRefs, n.codec.Key)
		require.NoError(t, err)
		refs = refset.Of(slices.Concat(chunkRefs, nodeRefs)...)
		refs.Merge(d.Refs)
	}
	for i, p := range done.Pointers {
		n.stored[p.Ref], n.index[p.Key] = done.Plain[i], p.Ref
	}
	root := done.Pointers[d.Len()-1]
	got := tree.Summary{Refs: refs, Repeats: done.Repeats, Files: d.Files, LogicalBytes: d.LogicalBytes}
	want, err := tree.Survey(ctx, root, n.fetch)
	require.NoError(t, err)
	require.Equal(t, encoded(want), encoded(got))
	require.Equal(t, [2]uint64{want.Files, want.LogicalBytes}, [2]uint64{got.Files, got.LogicalBytes})
	require.Equal(t, n.readBack(root).Encode(), refs.Encode(), "a plain reader reaches the same")
	if before.Root.Size > 0 {
		wantNew, err := tree.Surveyed{Root: root, Refs: refs, Fetch: n.fetch}.NewSince(ctx, before)
		require.NoError(t, err)
		gotNew, err := d.NewBeyond(baseline)
		require.NoError(t, err)
		require.Equal(t, wantNew, gotNew)
	}
	n.earlier = tree.Earlier{Root: root, Summary: stored(t, got)}
	return reads
}

// readBack checks the files' bytes, notes what the next draft can inherit, and returns every ref that it has met.
func (n *nights) readBack(root vault.Pointer) refset.Set {
	var noting sync.Mutex
	met, files := refset.Set{}, map[string]string{}
	n.chunks, n.nodes = map[string]map[vault.ChunkKey]vault.Ref{}, map[vault.ChunkKey]vault.Ref{}
	fetch := func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
		noting.Lock()
		defer noting.Unlock()
		for _, p := range pointers {
			n.nodes[p.Key] = p.Ref
			met.Add(p.Ref)
		}
		return n.fetch(ctx, pointers)
	}
	entries, err := readAll(root, fetch)
	require.NoError(n.t, err)
	for _, e := range entries[1:] {
		var data []byte
		n.chunks[e.Path] = map[vault.ChunkKey]vault.Ref{}
		for x, err := range e.Content.All(n.t.Context(), fetch) {
			if err != nil {
				n.t.Fatal(err)
			}
			data, n.chunks[e.Path][x.Key] = append(data, n.stored[x.Ref]...), x.Ref
			met.Add(x.Ref)
		}
		files[e.Path] = string(data)
	}
	require.Len(n.t, files, len(n.files))
	for path, chunks := range n.files {
		if files[path] != strings.Join(chunks, "") {
			n.t.Fatalf("%s has other bytes", path)
		}
	}
	return met
}

func TestR2_ADraftsDifferenceIsAlwaysWhatAWholeSurveyFinds(t *testing.T) {
	for seed := range uint64(*draftSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			n := newNights(t, seed)
			n.save(false)
			for range 12 {
				if n.change(); n.rng.IntN(6) == 0 {
					n.earlier.Repeats = nil
				}
				n.save(n.rng.IntN(3) == 0)
			}
		})
	}
}

func TestADraftThatBringsWhatItReplacesNeedsNoRead(t *testing.T) {
	n := newNights(t, 2)
	n.save(false)
	edit := func(night string) {
		paths := slices.Sorted(maps.Keys(n.files))
		n.files[paths[7]], n.files[paths[2000]] = []string{night}, []string{night, night}
	}
	edit("first")
	require.Zero(t, n.save(false))
	require.Less(t, len(n.drafts), len(n.nodes)-2, "some leaves were kept")
	edit("second")
	n.earlier.Repeats = nil
	require.Equal(t, len(n.nodes)-len(n.drafts)-1, n.save(false), "without the parent's counts, each kept node is read")
}

// A client that could pass its own bytes off as a stored node would choose the refs that the backup is thought to reach.
func TestR4_ANodeIsTakenOnlyWhereTheParentsKeysLeadToIt(t *testing.T) {
	n := newNights(t, 2)
	n.save(false)
	n.nodes = nil
	nodes, _ := n.draft()
	leaf := nodes[0]
	other := slices.Clone(leaf)
	other[len(other)-2]++
	for ref, raw := range n.stored {
		if slices.Equal(raw, leaf) {
			n.nodes = map[vault.ChunkKey]vault.Ref{n.codec.Key(leaf): ref}
			n.stored[ref] = other // so only the client's word says what is there
		}
	}
	nodes, keys := n.draft()
	d, err := tree.ParseDraft(nodes, keys)
	require.NoError(t, err)
	d.Prove(n.earlier.Root, [][]byte{leaf}, n.codec.Key)
	_, err = d.Survey(t.Context(), nil, tree.Earlier{}, n.fetch)
	require.ErrorIs(t, err, vault.Damaged)

	d.Prove(n.earlier.Root, [][]byte{leaf, n.stored[n.earlier.Root.Ref]}, n.codec.Key)
	_, err = d.Survey(t.Context(), nil, tree.Earlier{}, n.fetch)
	require.NoError(t, err, "with the root, the keys do lead there")
}
