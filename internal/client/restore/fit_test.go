//go:build linux

package restore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// madeOf gives every backup the manifest of one whose top was named, or else holds the named paths.
func (g *gateways) madeOf(top string, named ...string) *api.Coverage {
	manifest := &api.Manifest{Coverage: &api.Coverage{TopBytes: uint32(len(top))}}
	for _, name := range named {
		manifest.Paths = append(manifest.Paths, []byte(top+"/"+name))
	}
	if named == nil {
		manifest.Paths = [][]byte{[]byte(top)}
	}
	g.manifest.Store(manifest)
	return manifest.Coverage
}

func TestADestinationThatDoesNotFitTheTopIsRefused(t *testing.T) {
	g, root, mounted, bare := newGateways(t), t.TempDir(), t.TempDir(), t.TempDir()
	home := root + "/home"
	g.madeOf(home)
	id := g.save(folder("ana", 0o700), g.file("ana/notes", []byte("saved")))
	for _, machine := range []string{root, mounted} {
		write(t, machine, map[string]string{"etc/fstab": "x", "home/ana/notes": "today", "home/new": ""})
	}
	write(t, bare, map[string]string{"etc/fstab": "x"})
	restore := func(dest string, options client.RestoreOptions, paths ...string) error {
		options.Paths = paths
		_, err := g.client("").Restore(t.Context(), id, dest, options)
		return err
	}
	overwrite, remove := client.RestoreOptions{Overwrite: true}, client.RestoreOptions{Delete: true}
	for _, c := range []struct {
		dest, meant string
		options     client.RestoreOptions
		paths       []string
	}{
		{root, home, remove, []string{home}},
		{root, home, overwrite, []string{home}},
		{root, home, overwrite, []string{home + "/ana"}},
		{root, home, overwrite, []string{"/ana"}}, // it is not the source's own, and would be taken from the top
		{root, home, remove, nil},
		{root, home, overwrite, nil},
		{mounted, mounted + "/home", remove, []string{home}},
		{mounted, mounted + "/home", remove, nil},
		{bare, bare + home, remove, []string{home}},
		{home + "/ana", home, remove, nil},
		{home + "/ana", home, overwrite, []string{home + "/ana/notes"}},
	} {
		for _, c.options.DryRun = range []bool{true, false} {
			before, was := contents(t, c.dest), statOf(t, c.dest)
			require.ErrorContains(t, restore(c.dest, c.options, c.paths...), fmt.Sprintf("restore to %q instead", c.meant), c)
			require.Equal(t, before, contents(t, c.dest))
			require.Equal(t, was.Ctim, statOf(t, c.dest).Ctim)
		}
	}
	for _, dest := range []string{home, mounted + "/home", t.TempDir()} {
		for range 2 {
			require.NoError(t, restore(dest, remove, home))
			require.Equal(t, map[string]string{"ana": "/", "ana/notes": "saved"}, contents(t, dest))
		}
	}
	require.NoError(t, restore(root, overwrite, "ana/notes"))
}

func TestAFolderThatTheBackupLeftOutIsNotRolledBackToItsTop(t *testing.T) {
	g, top := newGateways(t), t.TempDir()
	g.madeOf(top).Exclude = raw("./db", "./spool/*", "./copy")
	id := g.save(folder("spool", 0o755), folder("www", 0o755), g.file("www/page", []byte("saved")))
	write(t, top, map[string]string{"db/rows": "only here", "spool/mail": "only here", "copy/www/page": "old", "copy/new": ""})
	for name, refused := range map[string]bool{"db": true, "spool": true, "copy": false} {
		before := contents(t, top)
		_, err := g.client("").Restore(t.Context(), id, top+"/"+name, client.RestoreOptions{Delete: true})
		if refused {
			require.ErrorContains(t, err, "does not fit")
			require.Equal(t, before, contents(t, top))
		} else {
			require.NoError(t, err)
		}
	}
}

func TestAnAbsolutePathInTheTopIsNeverTakenForARelativeOne(t *testing.T) {
	g := newGateways(t)
	g.madeOf("/srv")
	id := g.save(folder("etc", 0o755), g.file("etc/passwd", nil), folder("srv", 0o755), g.file("srv/x", nil))
	for path, want := range map[string]error{"/etc/passwd": nil, "/srv/x": client.NotFound, "/srv/etc/passwd": nil, "/": nil} {
		_, err := restoreTo(t, g.client(""), id, client.RestoreOptions{ReadOptions: client.ReadOptions{Paths: []string{path}}})
		require.ErrorIs(t, err, want, path)
	}
}
