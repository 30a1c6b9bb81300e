package histories_test

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF122_ACopyKeepsNothingThatAnotherHistoryErased(t *testing.T) {
	// Each history redacts a file, or with none erases the backup.
	for name, one := range map[string]struct {
		first, second string
		left          []string
	}{
		"the copy returns":    {"ann", "", nil},
		"the erasure returns": {"", "ann", nil},
		"two redactions":      {"ann", "bob", []string{"rota", "rota"}},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, top := t.Context(), t.TempDir()
				require.NoError(t, os.CopyFS(top, fstest.MapFS{"ann": {}, "bob/scan": {}, "rota": {}}))
				saved, err := s.Client("east").Backup(ctx, client.Paths(top), client.BackupOptions{Source: "ward"})
				require.NoError(t, err)
				removes := func(path string) func() {
					return func() {
						if path == "" {
							_, err = s.Client("").Erase(ctx, saved.ID)
						} else {
							_, _, err = s.Client("").Redact(ctx, saved.ID, []string{path})
						}
						require.NoError(t, err)
					}
				}
				partHistories(s, removes(one.first), removes(one.second))
				time.Sleep(time.Minute)
				for _, site := range nodetest.SiteNames {
					var left []string
					for _, b := range nodetest.Collect(t, s.Client(site).List(ctx, "ward")) {
						dest := t.TempDir()
						_, err := s.Client(site).Restore(ctx, b.ID, dest, client.RestoreOptions{})
						require.NoError(t, err)
						names, err := fs.Glob(os.DirFS(dest), "*")
						require.NoError(t, err)
						left = append(left, names...)
					}
					require.Equal(t, one.left, left, site)
				}
			})
		})
	}
}

func TestKnownBug_F122a_AnErasedCopyComesBackAsTheOtherHistorys(t *testing.T) {
	var left int
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, id := t.Context(), saveChart(s)
		redact := func() client.BackupID {
			copied, _, err := s.Client("").Redact(ctx, id, []string{"chart"})
			require.NoError(t, err)
			return copied.ID
		}
		partHistories(s, func() {
			_, err := s.Client("").Erase(ctx, redact())
			require.NoError(t, err)
		}, func() { redact() })
		left = len(nodetest.Collect(t, s.Client("").List(ctx, "ward")))
	})
	knowntest.Expect(t, left == 0, "no copy outlives the erasure of another copy of its backup")
}
