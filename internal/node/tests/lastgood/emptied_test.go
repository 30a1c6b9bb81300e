package lastgood_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func accept(c nodetest.TwoSites, folder string, filter client.Filter) {
	c.T.Helper()
	_, err := c.Client("east").Backup(c.Ctx, client.Paths(folder), client.BackupOptions{Source: "ward", Filter: filter, AllowEmpty: true})
	require.NoError(c.T, err)
}

func TestR17_AJobThatExcludesEverythingAcceptsNoLossForAnother(t *testing.T) {
	for _, removed := range []string{"archive", "archive/0"} {
		t.Run(removed, func(t *testing.T) {
			srv := t.TempDir()
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				chartsFrom(0, 1).writeTo(t, filepath.Join(srv, "archive"))
				save(c, "east", client.Paths(srv))
				accept(c, srv, noArchive)
				save(c, "east", nodetest.Text("dump"))
				require.NoError(t, os.RemoveAll(filepath.Join(srv, removed)))
				for _, options := range []client.BackupOptions{ofWard, {Source: "ward", BytesPerSecond: 1 << 30}} { // without an upload, and with one
					_, err := c.Client("east").Backup(c.Ctx, client.Paths(srv), options)
					require.ErrorIs(t, err, client.Failed)
					require.ErrorContains(t, err, "--allow-empty")
				}
				saveWithout(c, srv, noArchive)
				accept(c, srv, client.Filter{})
				saveWithout(c, srv, noArchive)
				save(c, "east", client.Paths(srv))
			})
		})
	}
}

func TestR17_AJobThatExcludesAFoldersContentsHidesNotThatItIsEmptied(t *testing.T) {
	etc, srv := t.TempDir(), t.TempDir()
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		chartsFrom(0, 9).writeTo(t, etc)
		chartsFrom(9, 1).writeTo(t, filepath.Join(srv, "archive"))
		save(c, "east", client.Paths(etc, srv))
		_, err := c.Client("east").Backup(c.Ctx, client.Paths(etc, srv), client.BackupOptions{Source: "ward", Filter: noArchive})
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(filepath.Join(srv, "archive")))
		_, err = c.Client("east").Backup(c.Ctx, client.Paths(etc, srv), ofWard)
		require.ErrorContains(t, err, srv+" is empty")
	})
}

func TestR17_EachJobAcceptsTheLossOfItsOwnFiles(t *testing.T) {
	srv := t.TempDir()
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		chartsFrom(0, 1).writeTo(t, srv)
		save(c, "east", client.Paths(srv))
		saveWithout(c, srv, noArchive)
		require.NoError(t, os.Remove(filepath.Join(srv, "0")))
		accept(c, srv, noArchive)
		saveWithout(c, srv, noArchive)
		_, err := c.Client("east").Backup(c.Ctx, client.Paths(srv), ofWard)
		require.ErrorContains(t, err, "--allow-empty")
		accept(c, srv, client.Filter{})
		save(c, "east", client.Paths(srv))
	})
}
