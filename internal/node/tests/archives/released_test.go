package archives

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// The release wrote it, with testdata/make-archive. Never write it again.
func TestR31_AnArchiveOfRelease080VerifiesRestoresAndImports(t *testing.T) {
	top := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), "tar", "-C", top, "-xf", "testdata/archive-0.8.0.tar.gz").Run())
	key, err := client.ReadArchiveKey(filepath.Join(top, "vault.key"))
	require.NoError(t, err)
	want := map[string]map[string]string{
		"ward":    {"patients/4471/chart": "chart of 4471\n", "patients/4472/chart": "chart of 4472\n"},
		"records": {"patients/4472/chart": "chart of 4472\n"},
		"db":      {"wal-1": "segment 1\n"},
		"s3:db-1": {"db.sql": "a dump\n"},
	}
	contentsOf := func(t *testing.T, dir string) map[string]string {
		contents := map[string]string{}
		for _, path := range filesIn(t, dir) {
			raw, err := os.ReadFile(filepath.Join(dir, path))
			require.NoError(t, err)
			contents[path] = string(raw)
		}
		return contents
	}

	folder, err := client.OpenArchive(filepath.Join(top, "jan"), key)
	require.NoError(t, err)
	defer folder.Close()
	require.NoError(t, errOf(folder.Verify(t.Context(), nil)))
	listed := nodetest.Collect(t, folder.List())
	require.Len(t, listed, len(want))
	for _, l := range listed {
		dest := t.TempDir()
		_, _, err := folder.Restore(t.Context(), l.ID.String(), dest, client.RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, want[l.Source], contentsOf(t, dest))
	}

	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(folder.Created.Add(time.Hour)))
		c := nodetest.NewCluster(t)
		defer c.Close()
		o := office{Office: nodetest.Office{T: t, Client: c.Client(""), Cluster: c, Ctx: t.Context()}, key: key}
		require.NoError(t, o.WaitHealthy(o.Ctx, nodetest.Patience))
		moved := o.imported(filepath.Join(top, "jan"))
		for _, was := range listed {
			is, dest := o.listing(moved[was.ID]), t.TempDir()
			require.Equal(t, []time.Time{was.Created, was.LockedUntil}, []time.Time{is.Created, is.LockedUntil})
			require.Len(t, is.Holds, len(was.Holds))
			require.NoError(t, errOf(o.Restore(o.Ctx, is.ID, dest, client.RestoreOptions{})))
			require.Equal(t, want[was.Source], contentsOf(t, dest))
		}
	})
}
