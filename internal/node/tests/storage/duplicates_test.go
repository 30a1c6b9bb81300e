package storage_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestLaterBackupsConvergeOnOneCopyOfWhatAFaultStoredTwice(t *testing.T) {
	const size = 6 << 20 // long enough for its list of chunks to be stored apart
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "data"), nodetest.NoiseBytes(1, size), 0o600))
	for name, input := range map[string]func() client.Input{
		"a stream":          func() client.Input { return nodetest.Noise(1, size) },
		"an unchanged file": func() client.Input { return client.Paths(dir) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC))) // after the file was written
				c := nodetest.NewClusterOf(t, nodetest.Shape{Mount: withoutStandby})
				defer c.Close()
				time.Sleep(nodetest.SettleTime)
				admin := c.Client("")
				save := func(source string) *client.BackupResult {
					saved, err := admin.Backup(t.Context(), input(), client.BackupOptions{Source: source})
					require.NoError(t, err)
					return saved
				}
				collect := func() (duplicates, chunkBytes uint64) {
					_, err := admin.GC(t.Context())
					require.NoError(t, err)
					status, err := admin.Status(t.Context())
					require.NoError(t, err)
					require.Equal(t, status.Sites[0].DuplicateChunks, status.Sites[1].DuplicateChunks)
					return status.Sites[0].DuplicateChunks, status.Sites[0].ChunkBytes
				}
				// Packs this small have no table that could stand in for the index.
				for piece := range slices.Chunk(nodetest.NoiseBytes(1, size)[:4<<20], 48<<10) {
					_, err := admin.Backup(t.Context(), client.Stream("piece", bytes.NewReader(piece)), client.BackupOptions{Source: "pieces"})
					require.NoError(t, err)
				}
				save("first")
				time.Sleep(time.Minute) // until the hubs have forgotten it
				_, once := collect()

				// Both copies of a part of the index are down.
				down := slices.Concat(c.Site(0)[6:], c.Site(1)[6:])
				c.CutPower(down, 100, rand.New(rand.NewPCG(1, 1)))
				time.Sleep(5 * time.Second)
				faulty := save("second")
				c.Start(down)
				time.Sleep(time.Minute)
				duplicates, twice := collect()
				require.Greater(t, duplicates, uint64(20))

				later := save("second")
				require.Less(t, later.SentBytes, uint64(size/50), "only its tree is new")
				_, err := admin.Erase(t.Context(), faulty.ID)
				require.NoError(t, err)
				duplicates, after := collect()
				require.Zero(t, duplicates)
				require.Less(t, after, once+(twice-once)/10)
				for _, at := range nodetest.SiteNames {
					require.Equal(t, nodetest.ContentsOf(t, c.Client(at), later.ID), nodetest.ContentsOf(t, c.Client(at), save("first").ID))
				}
			})
		})
	}
}
