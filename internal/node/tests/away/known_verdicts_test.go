package away_test

import (
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// serverWithShare has one file of its own, and a folder of charts that cannot be read if there are none.
type serverWithShare struct{ share charts }

func (s serverWithShare) ReadDir(folder string) ([]client.FileInfo, error) {
	if folder != "share" {
		own, err := chartsFrom(9000, 1).ReadDir(folder)
		return append(own, client.FileInfo{Name: "share", Mode: fs.ModeDir | 0o755}), err
	}
	if s.share == nil {
		return nil, fs.ErrPermission
	}
	return s.share.ReadDir(folder)
}

func (s serverWithShare) Open(file string) (io.ReaderAt, error) {
	if folder, name := path.Split(file); folder != "" {
		return s.share.Open(name)
	}
	return chartsFrom(9000, 1).Open(file)
}

func TestKnownBug_E13_AnIncompleteBackupInBetweenHidesAnAttack(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		c.save("east", client.FromFS(serverWithShare{chartsFrom(0, 200)}))
		_, err := c.Client("east").Backup(c.ctx, client.FromFS(serverWithShare{}), ofWard)
		require.ErrorIs(t, err, client.Incomplete)
		attack := c.save("east", client.FromFS(serverWithShare{chartsFrom(1000, 200)}))
		knowntest.Expect(t, attack.Unusual, "a backup whose files were nearly all replaced is marked as unusual")
	})
}

func TestKnownBug_E14_ABackupWithAnExcludeHidesAnAttackOnWhatItLeftOut(t *testing.T) {
	srv := t.TempDir()
	withSites(t, 1, func(t *testing.T, c twoSites) {
		chartsFrom(9000, 1).writeTo(t, srv)
		chartsFrom(0, 200).writeTo(t, filepath.Join(srv, "archive"))
		c.save("east", client.Paths(srv))
		quick := ofWard
		quick.Exclude = []string{"archive"}
		_, err := c.Client("east").Backup(c.ctx, client.Paths(srv), quick)
		require.NoError(t, err)
		chartsFrom(1000, 200).writeTo(t, filepath.Join(srv, "archive"))
		knowntest.Expect(t, c.save("east", client.Paths(srv)).Unusual, "a backup whose files were nearly all replaced is marked as unusual")
	})
}

func TestKnownBug_E16_AnAcceptedEmptyFolderIsRefusedAfterAnotherJob(t *testing.T) {
	spool, etc := t.TempDir(), t.TempDir()
	withSites(t, 1, func(t *testing.T, c twoSites) {
		chartsFrom(0, 1).writeTo(t, spool)
		chartsFrom(1, 1).writeTo(t, etc)
		c.save("east", client.Paths(spool))
		require.NoError(t, os.Remove(filepath.Join(spool, "0")))
		_, err := c.Client("east").Backup(c.ctx, client.Paths(spool), client.BackupOptions{Source: "ward", AllowEmpty: true})
		require.NoError(t, err)
		c.save("east", client.Paths(etc))
		if _, err = c.Client("east").Backup(c.ctx, client.Paths(spool), ofWard); err != nil {
			require.ErrorContains(t, err, "empty")
		}
		knowntest.Expect(t, err == nil, "a folder whose emptiness was accepted is saved")
	})
}
