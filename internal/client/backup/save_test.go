package backup

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestASmallBackupMakesTwoCalls(t *testing.T) {
	g, f, kept := newGateway(t, 1024), newFolder(30, 4000), &memoryCache{}
	g.takesSaves = true
	backUp := func() *Result {
		job := g.job()
		job.Tree, job.Cache = source.Virtual(f), kept
		g.reset()
		result, err := Run(t.Context(), job)
		require.NoError(t, err)
		g.requireFiles(f.data)
		return result
	}
	backUp()
	require.Equal(t, twoCalls, g.calls)
	require.Zero(t, backUp().SentBytes)
	require.Equal(t, twoCalls, g.calls)
	f.write(f.infos[3].Name, "changed")
	backUp()
	require.Equal(t, twoCalls, g.calls)
	require.Equal(t, 1, g.put)

	kept = &memoryCache{}
	require.Zero(t, backUp().SentBytes, "a lost cache costs one call")
	require.Equal(t, []string{api.Hello.Name, api.Hello.Name, api.Save.Name}, g.calls)
}

// machine is a source that keeps its cache, and has made its first backup.
type machine struct {
	*gateway
	*folder
	cache *memoryCache
}

func newMachine(t *testing.T, f *folder) *machine {
	m := &machine{newGateway(t, 1024), f, &memoryCache{}}
	m.takesSaves = true
	m.night()
	return m
}

func (m *machine) night() *Result {
	m.t.Helper()
	job := m.job()
	job.Tree, job.Cache = source.Virtual(m.folder), m.cache
	m.reset()
	m.folder.opened.Store(0)
	result, err := Run(m.t.Context(), job)
	require.NoError(m.t, err)
	m.requireFiles(m.data)
	require.Empty(m.t, m.uploads)
	return result
}

// edit gives some files new bytes.
func (m *machine) edit(size int, files ...int) {
	for _, i := range files {
		m.write(m.infos[i].Name, randomText(byte(10+len(m.backups)), size*len(files)+i)[i:][:size])
	}
}

var twoCalls = []string{api.Hello.Name, api.Save.Name}

func TestATreeOfAnySizeWithFewChangesMakesTwoCalls(t *testing.T) {
	f := newFolder(30_000, 10) // more than the walk may be ahead of the tree
	f.write("long", randomText(2, 2<<20))
	m := newMachine(t, f)
	for range 2 {
		m.edit(100, 5, 15_000, 29_000)
		m.night()
		require.Equal(t, twoCalls, m.calls)
		require.Equal(t, []int{3, 4, 4}, []int{m.put, m.drafts, m.replaced}, "three chunks, and their leaves and the root of both trees")
	}
	require.Zero(t, m.night().SentBytes)
	require.Equal(t, twoCalls, m.calls)
}

func TestABackupThatOutgrowsItsSaveReadsNothingTwice(t *testing.T) {
	for name, c := range map[string]struct {
		files  int
		change func(*machine)
		opened int64
	}{
		"many bytes":           {3000, func(m *machine) { m.edit(1<<20, 1, 1500, 2900) }, 3},
		"many bytes come late": {30_000, func(m *machine) { m.edit(100, 1); m.edit(3<<20, 29_000) }, 2},
		"many nodes": {50_000, func(m *machine) {
			for i := 0; i < len(m.infos); i += 200 {
				m.edit(10, i)
			}
		}, 250},
		"a lost cache": {3000, func(m *machine) { m.edit(100, 1); m.cache = &memoryCache{} }, 1},
		"a refusal": {3000, func(m *machine) {
			m.edit(100, 1, 2900)
			m.around = func(_ context.Context, _ vault.NodeID, method string, serve func() error) error {
				if method == api.Save.Name {
					return vault.Stale
				}
				return serve()
			}
		}, 2},
		"an older level": {3000, func(m *machine) { m.edit(100, 1); m.layout.Settings.FormatLevel = uint32(vault.GuardLevel) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, newFolder(c.files, 10))
			c.change(m)
			m.night()
			require.Equal(t, []int{1, 1, 0}, []int{m.count(api.Begin.Name), m.count(api.Commit.Name), m.count(api.Save.Name)})
			require.Equal(t, c.opened, m.folder.opened.Load())
			m.night()
			require.Zero(t, m.count(api.Read.Name), "the new nodes are in the cache")
		})
	}
}

func TestR3_ABackupStartsAgainIfItsUploadPinsAnotherParent(t *testing.T) {
	m := newMachine(t, newFolder(3000, 10))
	m.edit(100, 1)
	m.night()
	m.edit(1<<20, 1, 2, 3)
	m.around = func(_ context.Context, _ vault.NodeID, method string, serve func() error) error {
		if method == api.Begin.Name {
			m.locked(func() { m.backups = m.backups[:1] })
		}
		return serve()
	}
	m.night()
	require.Equal(t, []int{2, 1}, []int{m.count(api.Begin.Name), m.count(api.Commit.Name)})
}

func TestATreeThatShrinksToItsFirstLeafIsNotTakenForItsParent(t *testing.T) {
	m := newMachine(t, newFolder(3000, 10))
	var first []vault.Pointer
	last := m.backups[0].root
	reader := tree.NewReader(t.Context(), last, func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
		first = append(first, pointers...)
		return m.fetch(ctx, pointers)
	})
	_, err := reader.Next()
	require.NoError(t, err)
	leaf, err := tree.Survey(t.Context(), first[1], m.fetch)
	require.NoError(t, err)
	for _, gone := range m.infos[leaf.Files:] {
		delete(m.data, gone.Name)
	}
	m.infos = m.infos[:leaf.Files]
	m.night()
	require.Equal(t, first[1].Key, m.backups[1].root.Key)
}

func TestEachSetbackHasItsRemedies(t *testing.T) {
	for name, c := range map[string]struct {
		refused []string
		kind    vault.Kind
		// parents says for each Begin whether it asks for one.
		parents []bool
	}{
		"a refused Hello":                {[]string{api.Hello.Name, api.Commit.Name}, vault.Stale, []bool{true, true, false}},
		"a refused Save, and its upload": {[]string{api.Save.Name, api.Commit.Name}, vault.Stale, []bool{true, false}},
		"a lost parent":                  {[]string{api.Save.Name, api.Commit.Name}, vault.Damaged, []bool{false}},
		"no room":                        {[]string{api.Save.Name}, vault.Full, nil},
	} {
		m := newMachine(t, newFolder(30, 10))
		m.edit(100, 1)
		m.around = func(_ context.Context, _ vault.NodeID, method string, serve func() error) error {
			if slices.Contains(c.refused, method) {
				return c.kind
			}
			return serve()
		}
		m.parentsAsked = nil
		_, err := m.tryFolder(m.folder)
		require.ErrorIs(t, err, c.kind, name)
		require.Equal(t, c.parents, m.parentsAsked, name)
	}
}
