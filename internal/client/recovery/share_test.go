package recovery

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestOneRecoveryAtATimeHasASourceAndTellsThoseThatBeganLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder, id := t.TempDir(), vault.NewBackupID(0, 0, 1, 7)
		begin := func(name string) *Journal {
			j := OpenJournal(filepath.Join(folder, name))
			j.Share(folder, new(Plan), nil, true)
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

		part.NoteDone("source", id, "place")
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

func TestAJournalThatIsToldKeepsItsAgeAndPassesOnWhatIsHalfRestored(t *testing.T) {
	folder, id := t.TempDir(), vault.NewBackupID(0, 0, 1, 7)
	begin := func(name string, learn bool) *Journal {
		j := OpenJournal(filepath.Join(folder, name))
		j.Share(folder, new(Plan), nil, learn)
		j.Want("place")
		return j
	}
	resting := begin("resting", true)
	resting.NoteDone("source", id, "place")
	require.NoError(t, resting.Close(false))
	path, yesterday := filepath.Join(folder, "resting"), time.Now().Add(-24*time.Hour).Truncate(time.Second)
	require.NoError(t, os.Chtimes(path, time.Time{}, yesterday))

	afresh := begin("afresh", false)
	afresh.NoteBegun(id, "place")
	require.NoError(t, afresh.Close(false))
	info, err := os.Stat(path)
	require.NoError(t, err)
	assert.True(t, info.ModTime().Equal(yesterday))

	for name, want := range map[string]Stage{"third": Redone, "afresh": wanted} {
		j := begin(name, true)
		found, _ := j.Get("place")
		assert.Equal(t, want, found.Stage, name)
		require.NoError(t, j.Close(false))
	}
}
