package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestClosingACaseWipesTheChunksOfItsExpiredBackups(t *testing.T) {
	const interval = 10 * time.Second
	shorten := func(m *site.Map) { m.Settings.CompactionDeadline = int64(4 * interval) }
	for name, powerFails := range map[string]bool{"undisturbed": false, "power fails": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteeredMap(t, 1, shorten, func(t *testing.T, s *nodetest.Steered) {
				ctx, admin, note := t.Context(), s.Client(""), nodetest.NoiseBytes(199, 900)
				files := nodetest.Archive{Files: 100, FileBytes: len(note)} // the last is the note
				_, err := admin.Backup(ctx, client.FromFS(files), client.BackupOptions{Source: "ward", Keep: client.Span{Duration: interval}})
				require.NoError(t, err)
				opened, err := admin.OpenCase(ctx, "DSR", []string{"199"}, []string{"ward"}, time.Time{})
				require.NoError(t, err)
				files.Files--
				kept, err := admin.Backup(ctx, client.FromFS(files), client.BackupOptions{Source: "ward"})
				require.NoError(t, err)
				key := chunk.NewCodec(s.Machines[0].Config.DedupSecret).Key(note)
				traces := func() (files []string) {
					for _, m := range s.Machines {
						files = append(files, filesWith(t, m.Disk, "/data/shards", key.ID())...)
					}
					return files
				}
				time.Sleep(12 * interval)
				require.NotEmpty(t, traces(), "what has only expired may wait")

				require.NoError(t, admin.CloseCase(ctx, opened))
				if powerFails {
					s.Halt(s.Machines)
					s.Boot(s.Machines)
					s.Healthy()
				}
				for began := time.Now(); len(traces()) > 0; time.Sleep(interval) {
					require.Less(t, time.Since(began), 30*interval, "still on the disks")
				}
				require.NoError(t, s.ReadAt("west", kept.ID))
			})
		})
	}
}
