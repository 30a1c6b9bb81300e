package browsing_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// inSplittingOffice has a cluster whose chunks are large enough to be split.
func inSplittingOffice(t *testing.T, run func(o nodetest.Office)) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewClusterOf(t, nodetest.Shape{ChunkSize: 32 << 10})
		defer c.Close()
		o := nodetest.Office{T: t, Client: c.Client(""), Cluster: c, Ctx: t.Context()}
		require.NoError(t, o.WaitHealthy(o.Ctx, nodetest.Patience))
		run(o)
	})
}

func editInPlace(content []byte) {
	for at := 100; at < len(content); at += 200 << 10 {
		content[at]++
	}
}

func modified(o nodetest.Office, from, to client.BackupID) (differs bool) {
	require.NoError(o, o.Diff(o.Ctx, from, to, func(change client.Change) error {
		differs = differs || change.Content
		return nil
	}))
	return differs
}

func TestSplitChunksOutliveTheBackupsThatMadeThem(t *testing.T) {
	inSplittingOffice(t, func(o nodetest.Office) {
		content := nodetest.NoiseBytes(1, 4<<20)
		var ids []client.BackupID
		for range 3 {
			editInPlace(content)
			ids = append(ids, saveImage(o, content))
		}
		require.True(o, modified(o, ids[1], ids[2]))
		for _, id := range ids[:2] {
			_, err := o.Erase(o.Ctx, id)
			require.NoError(o, err)
		}
		_, err := o.GC(o.Ctx)
		require.NoError(o, err)
		require.Zero(o, o.Cluster.Damaged(true))
		for _, site := range nodetest.SiteNames {
			require.True(o, string(content) == nodetest.ContentsOf(o.T, o.Cluster.Client(site), ids[2])["disk"])
		}
		backup := open(o, ids[2])
		defer backup.Close()
		file, err := backup.OpenFile("disk")
		require.NoError(o, err)
		got := make([]byte, 500<<10)
		_, err = file.ReadAt(got, 1<<20)
		require.NoError(o, err)
		require.True(o, bytes.HasPrefix(content[1<<20:], got))

		// A stream that is saved once is never split, and is still found equal.
		whole := o.Save(client.Stream("disk", bytes.NewReader(content)), client.BackupOptions{Source: "other", Once: true})
		require.False(o, modified(o, ids[2], whole))
		require.Equal(o, ids[2], o.Save(client.Stream("disk", bytes.NewReader(content)), client.BackupOptions{Source: "vm", Once: true}))
	})
}

func TestASplitFileIsRolledBackAndMayGainALink(t *testing.T) {
	top, content := t.TempDir(), nodetest.NoiseBytes(1, 4<<20)
	path := filepath.Join(top, "db")
	inSplittingOffice(t, func(o nodetest.Office) {
		save := func() (id client.BackupID, levels int) {
			id = o.Save(client.Paths(top), client.BackupOptions{Source: "db", Reread: true})
			require.NoError(o, o.Walk(o.Ctx, id, "", func(e *client.Entry) error {
				levels += e.Content.Level
				return nil
			}))
			return id, levels
		}
		write(t, path, content)
		save()
		editInPlace(content)
		write(t, path, content)
		id, levels := save()
		require.Equal(o, 1, levels, "split chunks need a node of extents")

		later := bytes.Clone(content)
		editInPlace(later)
		write(t, path, later)
		_, err := o.Restore(o.Ctx, id, top, client.RestoreOptions{Overwrite: true})
		require.NoError(o, err)
		restored, err := os.ReadFile(path)
		require.NoError(o, err)
		require.True(o, bytes.Equal(content, restored))

		require.NoError(o, os.Link(path, path+"-link"))
		linked, err := o.Backup(o.Ctx, client.Paths(top), client.BackupOptions{Source: "db", Reread: true})
		require.NoError(o, err)
		require.Less(o, linked.NewBytes, uint64(8<<10), "a second name stores no chunk again")
		target := filepath.Join(t.TempDir(), "restored")
		_, err = o.Restore(o.Ctx, linked.ID, target, client.RestoreOptions{})
		require.NoError(o, err)
		first, err := os.Stat(filepath.Join(target, "db"))
		require.NoError(o, err)
		second, err := os.Stat(filepath.Join(target, "db-link"))
		require.NoError(o, err)
		require.True(o, os.SameFile(first, second))
	})
}
