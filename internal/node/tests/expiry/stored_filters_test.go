package expiry_test

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestR17_RecordsWithoutFiltersAreThinnedByWhatTheirManifestsExclude(t *testing.T) {
	withDumps(t, vault.GuardLevel-1, func(t *testing.T, d dumps) {
		top := t.TempDir()
		require.NoError(t, os.CopyFS(top, fstest.MapFS{"archive": {}, "rota": {}}))
		save := func(exclude ...string) client.BackupID {
			options := ofJob("files")
			options.Exclude = exclude
			saved, err := d.Client("east").Backup(d.Ctx, client.Paths(top), options)
			require.NoError(t, err)
			return saved.ID
		}
		ids := []client.BackupID{save("*.tmp"), save("*.tmp"), save("*.tmp"), save("*.tmp", "archive")}
		left, _ := d.thinned()
		require.Equal(t, ids, left)

		d.finishUpgrade()
		d.awaitJob(ids[3], "files")
		edited := save("*.tmp", "archive")
		left, locked := d.thinned()
		require.Equal(t, []client.BackupID{ids[0], ids[2], edited}, left)
		require.Equal(t, ids[:1], locked)

		restored := save("*.tmp")
		left, _ = d.thinned()
		require.Equal(t, []client.BackupID{ids[0], restored}, left)
	})
}
