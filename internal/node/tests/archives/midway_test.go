package archives

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAR15_AnImportThatStopsMidwaySaysSoAndKeepsItsWarnings(t *testing.T) {
	inOffice(t, func(o office) {
		o.Save(nodetest.Noise(1, 1<<20), from("db"))
		o.written("jan", true)
		o.Save(nodetest.Noise(2, 1<<20), from("db"))
		move, _ := o.written("move", true)
		made, err := o.tryImport(move)
		require.NoError(o, err)
		require.Empty(o, made.Others, "the writer knows of all its archives")

		o.elsewhere(func(there office) {
			require.NoError(o, there.SetQuota(o.Ctx, client.Quota{Sources: "db", Bytes: 3 << 19}))
			require.Equal(o, client.Unknown, client.KindOf(errOf(there.tryImport(move))))
			require.Len(o, there.all("db"), 1)
			require.NoError(o, there.SetQuota(o.Ctx, client.Quota{Sources: "db", Bytes: 1 << 30}))
			made, err := there.tryImport(move)
			require.NoError(o, err)
			require.Equal(o, []string{"jan"}, made.Others)
			require.Equal(o, 2, there.Actions()["import"])
		})
	})
}

func TestAR15_NeitherAPartialImportNorAFailedWritingSaysThatNothingChanged(t *testing.T) {
	inOffice(t, func(o office) {
		bucket := o.withBucket()
		bucket.enableVersioning()
		bucket.put("db.sql", "a version")
		o.Save(nodetest.Rota(), from("ward"))
		dir, _ := o.written("jan", true)
		o.elsewhere(func(there office) {
			there.withBucket()
			require.Equal(o, client.Incomplete, client.KindOf(errOf(there.tryImport(dir))))
		})

		dir = o.TempDir()
		block := func() { _ = os.Mkdir(filepath.Join(dir, "unfinished", "index.age"), 0o700) }
		_, err := o.WriteArchive(o.Ctx, "feb", dir, stopping(o.options(true), block))
		require.Equal(o, client.Unknown, client.KindOf(err))
	})
}

func TestAR15_ADatedBackupHasItsAuditEntryThoughItsClientDies(t *testing.T) {
	withSites(t, 1, func(o office, c nodetest.TwoSites) {
		ctx, die := context.WithCancel(o.Ctx)
		defer die()
		var reopenings atomic.Int32
		c.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "cases.reopen" && reopenings.Add(1) > 1 { // the first comes before the commit
				die()
				return vault.Errorf(vault.Unknown, "lost")
			}
			return h.Send()
		})
		dated := client.BackupOptions{Source: "ward", Taken: time.Now().AddDate(-1, 0, 0)}
		require.Error(o, errOf(o.Backup(ctx, nodetest.Rota(), dated)))
		time.Sleep(nodetest.SettleTime)
		o.redacted(o.all("ward")[0], "notes")
		for _, site := range nodetest.SiteNames {
			require.Equal(o, 1, c.Recorded(site, "taken"))
		}
	})
}

func TestNR2_AnImportThatItsRepeatOvertakesDoesNotSayThatNothingChanged(t *testing.T) {
	inOffice(t, func(o office) {
		for seed := range uint64(3) {
			o.Save(nodetest.Noise(seed, 1<<10), from("db"))
		}
		dir, _ := o.written("move", true)
		o.elsewhere(func(there office) {
			folder, err := client.OpenArchive(dir, o.key)
			require.NoError(o, err)
			defer folder.Close()
			var repeated error
			overtake := func(done, _ uint64) {
				if done == 1 {
					repeated = errOf(there.tryImport(dir))
				}
			}
			_, err = there.ImportArchive(o.Ctx, folder, client.ImportOptions{Progress: overtake})
			require.NoError(o, repeated)
			require.Equal(o, client.Unknown, client.KindOf(err))
			require.Len(o, there.imported(dir), 3)
			require.Len(o, there.all("db"), 3)
		})
	})
}
