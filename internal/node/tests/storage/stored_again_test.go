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

func TestAnErasureWipesTheCopyThatAnExpiredBackupLeft(t *testing.T) {
	const interval = 10 * time.Second
	shorten := func(m *site.Map) { m.Settings.CompactionDeadline = int64(4 * interval) }
	for name, powerFails := range map[string]bool{"undisturbed": false, "power fails": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteeredMap(t, 1, shorten, func(t *testing.T, s *nodetest.Steered) {
				ctx, admin, note := t.Context(), s.Client(""), nodetest.NoiseBytes(199, 900)
				save := func(files int, keep time.Duration) client.BackupID { // the hundredth file is the note
					saved, err := admin.Backup(ctx, client.FromFS(nodetest.Archive{Files: files, FileBytes: len(note)}),
						client.BackupOptions{Source: "ward", Keep: client.Span{Duration: keep}})
					require.NoError(t, err)
					return saved.ID
				}
				key := chunk.NewCodec(s.Machines[0].Config.DedupSecret).Key(note)
				traces := func() (files []string) {
					for _, m := range s.Machines {
						files = append(files, filesWith(t, m.Disk, "/data/shards", key.ID())...)
					}
					return files
				}
				save(100, interval)
				kept := save(99, 0)
				time.Sleep(12 * interval)
				require.NotEmpty(t, traces(), "what has only expired may wait")

				_, err := admin.Erase(ctx, save(100, 0))
				require.NoError(t, err)
				if powerFails {
					s.Halt(s.Machines)
					s.Boot(s.Machines)
					s.Healthy()
				}
				for began := time.Now(); len(traces()) > 0; time.Sleep(interval) {
					require.Less(t, time.Since(began), 30*interval, "still on the disks")
				}
				require.NoError(t, s.ReadAt("west", kept))
			})
		})
	}
}
