//go:build linux

package restore_test

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// saveFiles stores files that each hold the word "saved", with the folders that lead to them.
func (g *gateways) saveFiles(top tree.Entry, paths ...string) vault.BackupID {
	entries := map[string]tree.Entry{}
	for _, name := range paths {
		entries[name] = g.file(name, []byte("saved"))
		for above := path.Dir(name); above != "."; above = path.Dir(above) {
			entries[above] = folder(above, 0o755)
		}
	}
	return g.saveUnder(top, slices.Collect(maps.Values(entries))...)
}

func TestCH1_AnAbsoluteExcludeMatchesUnderAnyTop(t *testing.T) {
	g := newGateways(t)
	for _, c := range []struct {
		named       []string
		top         string
		file, other string
		patterns    []string
	}{
		{[]string{"/opt", "/srv"}, "", "srv/up/a", "opt/b", []string{"/srv/up", "/srv/*/a", "//srv/up/", "/srv"}},
		{[]string{"/"}, "", "srv/up/a", "opt/b", []string{"/srv/up"}},
		{[]string{"/srv"}, "/srv", "up/a", "b", []string{"/srv/up", "/*/up/a"}},
		{[]string{"/srv/a"}, "/srv", "a", "", []string{"/srv/a"}},
		{[]string{`C:\Data`}, "C:/Data", "Ann/a", "b", []string{`C:\Data\Ann`, `c:/data/ann`, `/C:/Data/Ann`, `ann\a`}},
		{[]string{`C:\Data`, `D:\Docs`}, "", "C:/Data/a", "D:/Docs/a", []string{`C:\Data\a`, `\\?\C:\Data`, `C:\`}},
		{[]string{`\\files\share\x`}, "//files/share/x", "Ann/a", "b", []string{`\\files\share\x\Ann`}},
	} {
		g.manifest.Store(&api.Manifest{Paths: raw(c.named...), Coverage: &api.Coverage{TopBytes: uint32(len(c.top))}})
		others := strings.Fields(c.other)
		id := g.saveFiles(*tree.ImpliedFolder(""), append(others, c.file)...)
		for _, pattern := range c.patterns {
			read, unmatched := []string{}, []string{}
			options := client.ReadOptions{
				Exclude:   []string{pattern, "/nowhere", "www"},
				Unmatched: func(pattern string) { unmatched = append(unmatched, pattern) },
			}
			require.NoError(t, g.client("").Read(t.Context(), id, options, func(e *client.Entry, _ io.Reader) error {
				if e.Kind == client.File {
					read = append(read, e.Path)
				}
				return nil
			}))
			require.Equal(t, others, read, "%s of %s", pattern, c.named)
			require.Equal(t, []string{"/nowhere", "www"}, unmatched)
		}
	}
}

func TestCH1_APatternTakesBackPartOfAnExcludedTop(t *testing.T) {
	g := newGateways(t)
	g.manifest.Store(&api.Manifest{Paths: raw("/srv/www"), Coverage: &api.Coverage{TopBytes: 8}})
	id := g.saveFiles(folder("", 0o755), "a", "b")
	for _, patterns := range [][]string{{"/srv/www/**", "!a"}, {"/srv/www/*", "!/srv/www/a"}, {"/*", "!/srv", "b"}} {
		options := client.RestoreOptions{ReadOptions: client.ReadOptions{Exclude: patterns}}
		dest, err := restoreTo(t, g.client(""), id, options)
		require.NoError(t, err)
		require.Equal(t, map[string]string{"a": "saved"}, contents(t, dest), patterns)
	}
}

// drawFiles returns some paths of which none lies in another. The same name may be a file in one draw and a folder in the next.
func drawFiles(random *rand.Rand) (files []string) {
	for range 12 {
		name := []string{"opt", "srv"}[random.IntN(2)]
		for range 1 + random.IntN(3) {
			name += "/" + string(rune('a'+random.IntN(3)))
		}
		meets := func(other string) bool { return tree.Within(name, other) || tree.Within(other, name) }
		if !slices.ContainsFunc(files, meets) {
			files = append(files, name)
		}
	}
	return files
}

// stateOf describes all that a change to a path would show in.
func stateOf(t *testing.T, dest string, wanted func(path string) bool) map[string]string {
	state := map[string]string{}
	for name, content := range contents(t, dest) {
		if wanted(name) {
			stat := statOf(t, dest+"/"+name)
			state[name] = fmt.Sprint(content, stat.Ino, stat.Mode, stat.Mtim, stat.Ctim)
		}
	}
	return state
}

// The model knows nothing of patterns: it draws the places to spare, and then writes each in one of the ways that a user may.
func TestCH1_ARollbackTouchesNothingThatWasExcluded(t *testing.T) {
	g := newGateways(t)
	c, finished := g.client(""), 0
	const seeds = 150
	for seed := range uint64(seeds) {
		random, dest := rand.New(rand.NewPCG(seed, 1)), t.TempDir()
		top := []string{"", "/data", dest, "C:/Data"}[random.IntN(4)]
		g.manifest.Store(&api.Manifest{
			Paths: raw(top+"/opt", top+"/srv"), Coverage: &api.Coverage{TopBytes: uint32(len(top)), Rules: 3},
		})
		saved, live := drawFiles(random), drawFiles(random)
		id := g.saveFiles(*tree.ImpliedFolder(""), saved...)
		for _, name := range live {
			write(t, dest, map[string]string{name: "live"})
		}
		options := client.RestoreOptions{Overwrite: true, Delete: random.IntN(4) > 0, AnyFolder: true}
		var places []string
		for range 1 + random.IntN(3) {
			names := strings.Split(slices.Concat(saved, live)[random.IntN(len(saved)+len(live))], "/")
			place := strings.Join(names[:1+random.IntN(len(names))], "/")
			places = append(places, place)
			options.Exclude = append(options.Exclude, []string{".", top, dest}[random.IntN(3)]+"/"+place)
		}
		isExcluded := func(name string) bool {
			return slices.ContainsFunc(places, func(place string) bool { return tree.Within(name, place) })
		}

		before := stateOf(t, dest, isExcluded)
		_, err := c.Restore(t.Context(), id, dest, options)
		require.Equal(t, before, stateOf(t, dest, isExcluded), "seed %d: %q under %q", seed, options.Exclude, top)
		if err != nil { // a folder with something to spare stands where the backup has a file
			require.ErrorIs(t, err, client.ErrPathsMissed, "seed %d", seed)
			continue
		}
		finished++
		for _, name := range slices.DeleteFunc(saved, isExcluded) {
			content, err := os.ReadFile(dest + "/" + name)
			require.NoError(t, err, "seed %d", seed)
			require.Equal(t, "saved", string(content), "seed %d: %s", seed, name)
		}
	}
	require.Greater(t, finished, seeds/2)
}

func TestTR5_AnExcludeOfTheTopLeavesNothingOutAndStopsARollback(t *testing.T) {
	g := newGateways(t)
	g.manifest.Store(&api.Manifest{Paths: raw("/srv/www"), Coverage: &api.Coverage{TopBytes: 8}})
	id := g.saveFiles(folder("", 0o755), "a")
	for _, pattern := range []string{"/srv/www", "/srv", "/srv/www/", "/s*"} {
		var unmatched []string
		options := client.RestoreOptions{ReadOptions: client.ReadOptions{
			Exclude: []string{pattern}, Unmatched: func(pattern string) { unmatched = append(unmatched, pattern) },
		}}
		dest, err := restoreTo(t, g.client(""), id, options)
		require.NoError(t, err)
		require.Equal(t, map[string]string{"a": "saved"}, contents(t, dest), pattern)
		require.Equal(t, options.Exclude, unmatched)

		write(t, dest, map[string]string{"a": "live"})
		options.Overwrite = true
		_, err = g.client("").Restore(t.Context(), id, dest, options)
		require.ErrorIs(t, err, client.Invalid, pattern)
		require.Equal(t, map[string]string{"a": "live"}, contents(t, dest), pattern)
	}
}

func TestTR2_ARollbackPlacesAnAbsoluteExcludeOrRefusesIt(t *testing.T) {
	g := newGateways(t)
	g.manifest.Store(&api.Manifest{Paths: raw("/srv"), Coverage: &api.Coverage{TopBytes: 4, Rules: 3}})
	id := g.saveFiles(folder("", 0o755), "app", "up/a")
	for _, c := range []struct {
		dest, pattern string
		refused       bool
	}{
		{"/mnt//disk1", "/mnt//disk1/up", false},
		{"/mnt/disk1", "/mnt/disk*/up/", false},
		{"/mnt/disk1", "/**/disk1/up", false},
		{"/mnt/disk1", "/mnt/other/../disk{1,2}/up/*", false},
		{"/www", "/mnt/disk1/up", false},
		{"/www", "/w*/up", false},
		{"/mnt/disk1", "/www/up", false},
		{"/mnt/disk1", "/www/u*", false},
		{"/mnt/disk1", "/mnt/disk2/up", true},
		{"/mnt/disk1", "/w*/up", false},
		{"/mnt/disk1", "/mnt/disk1", true},
		{"/mnt/disk1", "/mnt/**", true},
	} {
		base := t.TempDir()
		want := map[string]string{"app": "live", "up/a": "live", "up/new": "live"}
		write(t, base+"/mnt/disk1", want)
		require.NoError(t, os.Symlink("mnt/disk1", base+"/www"))
		options := client.RestoreOptions{Delete: true, AnyFolder: true}
		options.Exclude = []string{base + c.pattern, "!/elsewhere"}
		if _, err := g.client("").Restore(t.Context(), id, base+c.dest, options); c.refused {
			require.ErrorIs(t, err, client.Invalid, c)
		} else {
			require.NoError(t, err, c)
			want["app"] = "saved"
		}
		got := contents(t, base+"/mnt/disk1")
		delete(got, "up")
		require.Equal(t, want, got, c)
	}
}

// liveApp is a deployment whose release 5 was saved. current leads to the given release, and /live to its uploads.
func liveApp(t *testing.T, g *gateways, top, release string) (id vault.BackupID, base string) {
	g.manifest.Store(&api.Manifest{
		Paths: raw(cmp.Or(top, "/")), Coverage: &api.Coverage{TopBytes: uint32(len(top)), Rules: 3},
	})
	id = g.saveUnder(folder("", 0o755), tree.Entry{Path: "current", Kind: tree.Symlink, Target: "rel/5"},
		folder("rel", 0o755), folder("rel/5", 0o755), g.file("rel/5/code", []byte("saved")),
		folder("rel/5/up", 0o755), g.file("rel/5/up/a", []byte("saved")),
		tree.Entry{Path: "later", Kind: tree.Symlink, Target: "../app/./current"},
		tree.Entry{Path: "uploads", Kind: tree.Symlink, Target: "current/up"})
	base = t.TempDir()
	write(t, base+"/app/rel/"+release, map[string]string{"code": "live", "up/a": "live", "up/new": "live"})
	for link, target := range map[string]string{
		"app/current": "rel/" + release, "app/later": "../app/./current", "app/loop": "loop",
		"app/uploads": "current/up", "www": base + "/app", "live": "www/current/up",
	} {
		require.NoError(t, os.Symlink(target, base+"/"+link))
	}
	return id, base
}

// requireSparesUploads rolls back twice, as after a stop, with a pattern in which @ stands for base.
func requireSparesUploads(t *testing.T, g *gateways, id vault.BackupID, base, pattern string) {
	options := client.RestoreOptions{Delete: true, AnyFolder: true}
	options.Exclude = []string{strings.ReplaceAll(pattern, "@", base)}
	for range 2 {
		_, err := g.client("").Restore(t.Context(), id, base+"/app", options)
		require.NoError(t, err, pattern)
		got := contents(t, base+"/app/rel/5")
		delete(got, "up")
		require.Equal(t, map[string]string{"code": "saved", "up/a": "live", "up/new": "live"}, got, pattern)
	}
}

func TestTR2_ARollbackSparesWhatAnExcludeReachesThroughSymlinks(t *testing.T) {
	g := newGateways(t)
	for _, top := range []string{"/srv", ""} {
		for _, pattern := range []string{
			"@/app/current/up", "@/app/current/up/*", "@/app/*/up/", "@/app/later/up", "@/app/uploads", "@/live",
			"@/w*/current/up", "@/w*/rel/5/up", "./current/up", "current/up", top + "/current/up",
		} {
			id, base := liveApp(t, g, top, "5")
			requireSparesUploads(t, g, id, base, pattern)
		}
	}
}

func TestTR2_ARollbackSparesWhatAnExcludeReachesThroughABindMount(t *testing.T) {
	g := newGateways(t)
	for bound, pattern := range map[string]string{
		"app": "@/bound/rel/5/up", "app/rel": "@/b*/5/up", "app/rel/5/up": "@/bound", ".": "@/bound/app/later/up",
	} {
		id, base := liveApp(t, g, "", "5")
		require.NoError(t, os.Mkdir(base+"/bound", 0o755))
		if syscall.Mount(base+"/"+bound, base+"/bound", "", syscall.MS_BIND, "") != nil {
			t.Skip("this user may not mount")
		}
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(base+"/bound", 0)) })
		requireSparesUploads(t, g, id, base, pattern)
	}
}

func TestTR2_ARollbackChangesNoSymlinkThatAnExcludePassesThrough(t *testing.T) {
	g := newGateways(t)
	id, base := liveApp(t, g, "/srv", "6")
	before := contents(t, base)
	options := client.RestoreOptions{Delete: true, AnyFolder: true}
	options.Exclude = []string{base + "/app/current/up"}
	_, err := g.client("").Restore(t.Context(), id, base+"/app", options)
	require.ErrorIs(t, err, client.Invalid)
	require.ErrorContains(t, err, "/app/rel/6/up")
	require.Equal(t, before, contents(t, base))

	options.Exclude = []string{base + "/app/rel/6/up"}
	_, err = g.client("").Restore(t.Context(), id, base+"/app", options)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "live", "new": "live"}, contents(t, base+"/app/rel/6/up"))
	require.Equal(t, map[string]string{"a": "saved"}, contents(t, base+"/app/current/up"))
}
