package recovery

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestOneRecoveryAtATimeHasASourceAndTellsThoseThatBeganLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, id := t.TempDir(), vault.NewBackupID(0, 0, 1, 7)
		begin := func(name string) *Journal {
			j := OpenJournal(filepath.Join(folder, name))
			j.Share(folder, new(Plan), true)
			j.Want("place")
			return j
		}
		part := begin("part")
		release, err := part.Claim(t.Context(), "place")
		require.NoError(t, err)

		all := begin("all")
		waiting, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		_, err = all.Claim(waiting, "place")
		require.ErrorIs(t, err, context.DeadlineExceeded)

		part.NoteDone(id, "place")
		release()
		require.NoError(t, part.Close(true))
		all.Want("place") // as a second try does that read the journal too early
		release, err = all.Claim(t.Context(), "place")
		require.NoError(t, err)
		release()
		told, _ := all.Get("place")
		require.Equal(t, Record{id, Done}, told)
		require.NoError(t, all.Close(true))
	})
}
