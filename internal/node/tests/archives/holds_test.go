package archives

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAR10_AnArchiveOfALockedBackupLeavesItsCaseRetained(t *testing.T) {
	inOffice(t, func(o office) {
		o.Save(nodetest.Rota(), client.BackupOptions{Source: "ward", Lock: span(o.T, "60s")})
		o.Opened("DSR-1", "notes")
		o.written("jan", false)
		standing := func() *client.Case {
			require.NoError(o, o.ReviewCase(o.Ctx, "DSR-1"))
			c, err := o.Case(o.Ctx, "DSR-1")
			require.NoError(o, err)
			return c
		}
		require.Equal(o, "retained", standing().State())
		require.Empty(o, standing().Archives)
		time.Sleep(2 * time.Minute)
		require.Equal(o, "overdue", standing().State())
		require.Equal(o, []string{"jan"}, standing().Archives)
	})
}

func TestAR10_AnArchiveTakesNothingThatOnlyAnotherKeeps(t *testing.T) {
	inOffice(t, func(o office) {
		bucket := o.withBucket()
		overwritten := bucket.put("db.sql", "overwritten")
		segment := func(name string, lock client.Span) client.BackupID {
			options := client.BackupOptions{Source: "db", Once: true, Keep: span(o.T, "20s"), Lock: lock}
			return o.Save(nodetest.Text(name), options)
		}
		ended, held, locked := segment("1", client.Span{}), segment("2", client.Span{}), segment("3", span(o.T, "1y"))
		require.NoError(o, errOf(o.Hold(o.Ctx, held, "court", "order 7")))
		o.written("jan", false)
		present := bucket.put("db.sql", "present")
		time.Sleep(30 * time.Second)

		made, err := o.WriteArchive(o.Ctx, "feb", o.TempDir(), o.options(false))
		require.NoError(o, err)
		require.ElementsMatch(o, []client.BackupID{present, held, locked}, made.IDs)
		require.Len(o, made.LeftOut, 2)
		leftOut := []client.BackupID{made.LeftOut[0].ID, made.LeftOut[1].ID}
		require.ElementsMatch(o, []client.BackupID{overwritten, ended}, leftOut)
	})
}
