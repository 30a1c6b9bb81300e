//go:build linux

package restore_test

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// generation is a backup that the real walk has made, and what a second reading of the manual expects of it.
type generation struct {
	id       vault.BackupID
	manifest *api.Manifest
	named    []string
	state    map[string]string // of the whole tree
}

const cacheTag = "Signature: 8a477f597d28d172789f06886806bc55"

// inScope reports whether the backup speaks for a path: it is under a named one, and no *.tmp or cache lies between.
func (b *generation) inScope(name string) bool {
	for ; !slices.Contains(b.named, name); name, _ = tree.Split(name) {
		above, _ := tree.Split(name)
		if name == "" || path.Ext(name) == ".tmp" || b.state[above+"/CACHEDIR.TAG"] == cacheTag && !slices.Contains(b.named, above) {
			return false
		}
	}
	return true
}

func (g *gateways) backUp(t *testing.T, top string, named []string) *generation {
	var paths []string
	for _, name := range named {
		paths = append(paths, path.Join(top, name))
	}
	disk, err := source.OpenDisk(paths, source.Filter{Exclude: []string{"*.tmp"}, ExcludeCaches: true})
	require.NoError(t, err)
	defer disk.Close()
	b, review := &generation{named: named, state: contents(t, top), manifest: &api.Manifest{Paths: raw(disk.Named()...)}}, disk.Review()
	var entries []tree.Entry
	require.NoError(t, source.Walk(t.Context(), disk, func(n *source.Node) error {
		review.Add(n)
		e := n.Entry
		if e.Kind == tree.File {
			content, err := os.ReadFile(disk.Locate(e.Path))
			require.NoError(t, err)
			e.Content = g.file(e.Path, content).Content
		}
		entries = append(entries, e)
		return n.Err
	}))
	b.manifest.Coverage = review.Finish(t.Context(), nil, 1<<16, func(path string, why error) { t.Error(path, why) })
	root, err := g.store.Build(entries)
	require.NoError(t, err)
	b.id = g.save()
	g.backups.Store(b.id, root)
	return b
}

// edit puts something new at random places, whatever stands there. It keeps the folders "x" and "y".
func edit(t *testing.T, r *rand.Rand, top string, count int) {
	for range count {
		folders := []string{""}
		for name, content := range contents(t, top) {
			if content == "/" {
				folders = append(folders, name)
			}
		}
		slices.Sort(folders)
		at := path.Join(top, folders[r.IntN(len(folders))], []string{"a", "b", "c", "a.tmp"}[r.IntN(4)])
		require.NoError(t, os.RemoveAll(at))
		switch kind := r.IntN(10); {
		case kind < 3:
			require.NoError(t, os.Mkdir(at, 0o755))
		case kind < 4:
			write(t, at, map[string]string{"CACHEDIR.TAG": cacheTag, "a/b": "cached", "b": "cached"})
		case kind < 5:
			require.NoError(t, os.Symlink(top+"/y", at))
		case kind < 9:
			require.NoError(t, os.WriteFile(at, random(byte(r.Uint32()), 1+r.IntN(20)), fs.FileMode(0o600|r.IntN(0o100))))
		}
	}
}

func TestARollbackChangesNothingOutsideTheBackupsScope(t *testing.T) {
	g, whole := newGateways(t), 0
	const seeds, generations = 12, 6
	for seed := range uint64(seeds) {
		r, top := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		write(t, top, map[string]string{"x/a/b": "b", "y/a": "a"})
		var backups []*generation
		for range generations {
			edit(t, r, top, 20)
			named, state := [][]string{{""}, {"x", "y"}}[r.IntN(2)], contents(t, top)
			for _, name := range slices.Sorted(maps.Keys(state)) {
				if state[name] == "/" && r.IntN(6) == 0 && !slices.Contains(named, name) && state[name+"/CACHEDIR.TAG"] == "" {
					named = append(named, name)
				}
			}
			backups = append(backups, g.backUp(t, top, named))
			edit(t, r, top, 8)
			b, chosen := backups[r.IntN(len(backups))], []string{"", "", "x"}[r.IntN(3)]
			if g.checkRollback(t, b, top, chosen) {
				whole++
			}
			require.False(t, t.Failed(), "seed %d", seed)
		}
	}
	require.Greater(t, whole, seeds*generations/2, "most rollbacks meet nothing that they must refuse")
}

func (g *gateways) checkRollback(t *testing.T, b *generation, top, chosen string) (whole bool) {
	g.manifest.Store(b.manifest)
	saved := map[string]bool{}
	require.NoError(t, g.client("").Walk(t.Context(), b.id, "", func(e *client.Entry) error { saved[strings.Clone(e.Path)] = true; return nil }))
	before := contents(t, top)
	_, err := g.rollBack(t, b.id, top, client.RestoreOptions{Delete: true, ReadOptions: client.ReadOptions{Paths: []string{"./" + chosen}}})
	after, names := contents(t, top), maps.Clone(before)
	maps.Copy(names, after)
	maps.Copy(names, b.state)
	for name := range names {
		was, is := before[name], after[name]
		holdsOthers := is == "/" && b.state[name] == "" && slices.ContainsFunc(slices.Collect(maps.Keys(after)), func(below string) bool {
			return tree.Within(below, name) && !b.inScope(below)
		})
		switch {
		case !tree.Within(name, chosen) || !saved[name] && !b.inScope(name):
			if is != was {
				t.Errorf("%q is outside the scope of %q, and has changed from %q to %q", name, b.named, was, is)
			}
		case is == b.state[name] || holdsOthers || err != nil && is == was:
		default:
			t.Errorf("%q was %q, is saved as %q, and is now %q (%v)", name, was, b.state[name], is, err)
		}
	}
	return err == nil
}
