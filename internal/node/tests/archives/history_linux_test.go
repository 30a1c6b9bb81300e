package archives

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAR9_TodaysMountsHideNothingOfADatedCopy(t *testing.T) {
	inOffice(t, func(o office) {
		copied := nodetest.Folder(o.Office, "proc/chart", "rota") // every machine has a mount at /proc
		dated := client.BackupOptions{Source: "ward", Taken: time.Now().AddDate(-1, 0, 0)}
		id, dest := o.Save(client.SnapshotAs(copied, "/"), dated), o.TempDir()
		require.NoError(o, errOf(o.Restore(o.Ctx, id, dest, client.RestoreOptions{})))
		require.Equal(o, []string{"proc/chart", "rota"}, filesIn(o.T, dest))
	})
}
