//go:build linux

package restore_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func TestF1a_DeleteRemovesFilesOnlyFromTheTopOrACopyOfIt(t *testing.T) {
	g, top := newGateways(t), t.TempDir()
	g.madeOf(top, "etc", "lib")
	id := g.save(folder("etc", 0o755), g.file("etc/a", []byte("a")), g.file("etc/b", []byte("b")), g.file("etc/c", []byte("c")),
		folder("lib", 0o755), g.file("lib/index", []byte("index")))
	rollBack := func(dest string, paths ...string) error {
		_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true, ReadOptions: client.ReadOptions{Paths: paths}})
		return err
	}
	other := map[string]string{"lib/db/rows": "only here", "lib/db/log": "", "lib/index": "its own", "www/page": ""}
	rescued := t.TempDir()
	for _, dest := range []string{top + "/var", rescued} {
		write(t, dest, other)
		before := contents(t, dest)
		for _, paths := range [][]string{nil, {"lib"}} {
			require.ErrorContains(t, rollBack(dest, paths...), "does not fit")
			require.Equal(t, before, contents(t, dest))
		}
	}
	require.ErrorContains(t, rollBack(top+"/var", "."), "does not fit")
	require.NoError(t, rollBack(rescued, "."), "the user has named the top")
	require.NoFileExists(t, rescued+"/lib/db/rows")

	for name, one := range map[string]struct {
		dest  string
		files map[string]string
		paths []string
	}{
		"the top, with nothing left":     {top, map[string]string{"lib/new": ""}, nil},
		"a copy with many new files":     {rescued, map[string]string{"lib/new": "", "lib/1": "", "lib/2": "", "lib/3": "", "lib/4": ""}, nil},
		"a copy whose files all changed": {t.TempDir(), map[string]string{"etc/a": "", "etc/b": "", "etc/c": "", "lib/new": ""}, nil},
		"a spoilt folder in a copy":      {t.TempDir(), map[string]string{"etc/a": "", "etc/b": "", "etc/c": "", "lib/new": ""}, []string{"lib"}},
		"a folder with nothing to lose":  {t.TempDir(), map[string]string{"www/page": ""}, nil},
	} {
		write(t, one.dest, one.files)
		require.NoError(t, rollBack(one.dest, one.paths...), name)
		require.NoFileExists(t, one.dest+"/lib/new", name)
	}
}

func TestF1a_ACopyThatWouldLoseFarMoreThanItSharesNeedsTheUsersWord(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf("", "etc", "home") // every folder lies under this top
	id := g.save(folder("etc", 0o755), folder("home", 0o755), g.file("home/.profile", []byte("skeleton")))
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	for _, name := range "abcdefghijk" {
		write(t, dest, map[string]string{"home/" + string(name): ""})
	}
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true})
	require.ErrorContains(t, err, "give --yes")
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true, AnyFolder: true})
	require.NoError(t, err)
	require.NoFileExists(t, dest+"/home/a")
}

func TestDeleteSparesInAnotherFolderWhatItWouldInTheTop(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	coverage := g.madeOf("/srv", "app", "www")
	coverage.Exclude, coverage.LeftOut = raw("/srv/app/db", "./www/cache", "*.tmp"), raw("app/unreadable")
	id := g.save(folder("app", 0o755), folder("www", 0o755))
	write(t, dest, map[string]string{"app/db/rows": "", "app/unreadable": "", "www/cache/page": "", "www/a.tmp": "", "www/new": "", "beside": ""})
	told, err := g.rollBack(t, id, dest, client.RestoreOptions{Delete: true, AnyFolder: true})
	require.NoError(t, err)
	require.Equal(t, []string{"delete www/new", "spare app/db", "spare app/unreadable", "spare beside", "spare www/a.tmp", "spare www/cache"}, told)
}

func TestF242_ALockedFolderMayHoldAnyNumberOfFiles(t *testing.T) {
	if !asUserWhoMounts(t) {
		return
	}
	g := newGateways(t)
	g.madeOf("", "etc", "home")
	id := g.save(folder("etc", 0o755), folder("home", 0o755), g.file("home/.profile", []byte("skeleton")), folder("home/mail", 0o700))
	for _, locked := range []string{"/home/mail", "/home/thesis"} {
		for _, mode := range []os.FileMode{0, 0o400} {
			dest := t.TempDir()
			_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
			require.NoError(t, err)
			for _, name := range "abcdefghijk" {
				write(t, dest+locked, map[string]string{"drafts/" + string(name): ""})
			}
			require.NoError(t, os.Chmod(dest+locked, mode))
			_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true})
			require.ErrorContains(t, err, "give --yes")
			_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Delete: true, AnyFolder: true})
			require.NoError(t, err)
			require.NoDirExists(t, dest+locked+"/drafts")
		}
	}
}
