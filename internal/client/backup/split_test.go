package backup

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

const pageBytes = 4 << 10

// database is a file whose hot pages are written every night.
type database struct {
	*gateway
	folder *folder
	data   []byte
	hot    []int
	random *rand.ChaCha8
}

func newDatabase(t *testing.T, level vault.Level) *database {
	d := &database{gateway: newGateway(t, 64<<10), folder: newFolder(0, 0), data: []byte(randomText(1, 8<<20)), random: rand.NewChaCha8([32]byte{2})}
	d.layout.Settings.FormatLevel = uint32(level)
	d.hot = rand.New(d.random).Perm(len(d.data) / pageBytes)[:40]
	return d
}

func (d *database) night() *Result {
	for _, page := range d.hot {
		_, _ = d.random.Read(d.data[page*pageBytes:][:100])
	}
	d.folder.write("db", string(d.data))
	return d.backUp(d.folder)
}

// chunksOf returns where the chunks of a file in the last backup end, and how many are split.
func (g *gateway) chunksOf(path string) (ends []int, split int) {
	end := 0
	for x, err := range g.entries()[path].Content.Chunks(g.t.Context(), g.fetch) {
		require.NoError(g.t, err)
		end += int(x.Length)
		ends = append(ends, end)
		if x.IsSplit() {
			split++
		}
	}
	return ends, split
}

func TestAnEditThatRecursCostsOneFragment(t *testing.T) {
	for _, losesRaces := range []bool{false, true} {
		d := newDatabase(t, vault.SplitLevel)
		d.losesRaces = losesRaces
		d.night()
		d.night()
		require.Less(t, int(d.night().SentBytes), len(d.hot)*10<<10)
		ends, split := d.chunksOf("db")
		require.Equal(t, d.serialEnds(string(d.data)), ends)
		require.LessOrEqual(t, split, len(d.hot))

		d.hot = nil
		require.Less(t, int(d.night().SentBytes), 1<<10)
		require.Zero(t, d.queried, "an unchanged split chunk is known by its key")
	}
}

func TestKnownBug_F335_APageThatIsRewrittenWholeCostsMoreThanItsFragment(t *testing.T) {
	d := newDatabase(t, vault.SplitLevel)
	var sentBytes int
	for range 3 {
		for _, page := range d.hot {
			_, _ = d.random.Read(d.data[page*pageBytes:][:pageBytes])
		}
		sentBytes = int(d.night().SentBytes)
	}
	t.Logf("the second edit sent %d KiB", sentBytes>>10)
	knowntest.Expect(t, sentBytes < len(d.hot)*10<<10, "each later edit costs only the fragments that it touches")
}

func TestR15_ASplitChunkReachesNoByteThatWasOverwritten(t *testing.T) {
	d := newDatabase(t, vault.SplitLevel)
	d.night()
	for range 2 {
		old := bytes.Clone(d.data)
		d.night()
		reached := d.backups[len(d.backups)-1].summary.Refs
		for _, key := range d.keys {
			if ref := d.index[key.ID()]; reached.Has(ref) {
				plain, err := d.codec.Open(nil, &key, d.sealed[ref])
				require.NoError(t, err)
				for _, page := range d.hot {
					require.False(t, bytes.Contains(plain, old[page*pageBytes:][:16]))
				}
			}
		}
	}
}

func TestACopyOfASplitFileFindsItsFragments(t *testing.T) {
	d := newDatabase(t, vault.SplitLevel)
	d.night()
	d.night()
	d.folder.write("moved", string(d.data))
	require.Less(t, int(d.backUp(d.folder).SentBytes), 1<<10)

	// Now no chunk is stored whole, so only the probes show that the data is known.
	d.hot = nil
	for at := 0; at < len(d.data); at += 30 << 10 {
		d.data[at]++
	}
	d.night()
	d.backups = nil
	result, err := d.stream(t.Context(), bytes.NewReader(d.data))
	require.NoError(t, err)
	require.Less(t, int(result.SentBytes), 1<<10)
	d.requireFiles(map[string]string{"dump": string(d.data)})
}

func TestAnEditedChunkThatTheClusterHasIsNotSplit(t *testing.T) {
	d := newDatabase(t, vault.SplitLevel)
	d.folder.write("clone", string(d.data))
	d.night()
	d.folder.write("clone", string(d.data))
	require.Less(t, int(d.backUp(d.folder).SentBytes), 20<<10)
	require.Zero(t, d.count(api.Put.Name))
}

func TestASecondCopyOfAFragmentIsNotInherited(t *testing.T) {
	d := newDatabase(t, vault.SplitLevel)
	d.night()
	d.night()
	extents := d.extents(d.entries()["db"])
	fragment := extents[slices.IndexFunc(extents, func(x tree.Extent) bool { return x.Length == 2*pageBytes })]
	first := vault.Ref{Pack: vault.NewPackID(0, 2, 0)}
	d.index[fragment.Key.ID()], d.sealed[first] = first, d.sealed[fragment.Ref]
	d.duplicates = refset.Of(fragment.Ref).Encode()

	d.backUp(d.folder)
	reached := d.backups[len(d.backups)-1].summary.Refs
	require.True(t, reached.Has(first))
	require.False(t, reached.Has(fragment.Ref))
}

func TestAFileThatIsMostlyRewrittenInLongRunsIsNotSplit(t *testing.T) {
	d := newDatabase(t, vault.SplitLevel)
	d.hot = []int{500, 600}
	d.night()
	_, _ = d.random.Read(d.data[:1<<20])
	d.night()
	_, split := d.chunksOf("db")
	require.Zero(t, split)
}

func TestSomeFilesHoldNoSplitChunks(t *testing.T) {
	d := newDatabase(t, vault.FirstLevel)
	d.night()
	d.night()
	_, split := d.chunksOf("db")
	require.Zero(t, split, "the cluster's level does not allow them")

	d = newDatabase(t, vault.SplitLevel)
	d.night()
	d.night()
	d.hot = nil
	d.data[50<<10]++
	d.folder.write("head", string(d.data[:1<<20]))
	d.night()
	_, split = d.chunksOf("head")
	require.Zero(t, split, "it is small")
}
