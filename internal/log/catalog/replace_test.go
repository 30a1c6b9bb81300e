package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func replacing(id vault.BackupID) *Upload {
	return &Upload{Source: "db", Replaces: &Replaces{Original: id[:], Tag: []byte("paths")}}
}

func (w *world) redaction(replacement vault.BackupID) *Intent {
	in := w.intent(Action_ERASE)
	in.Redacts, in.Replacement = true, replacement[:]
	return in
}

func TestAReplacementKeepsItsOriginalsPlaceAndEachSitesCountdown(t *testing.T) {
	w := newWorld(t)
	original := w.backup(east, &Upload{Source: "db", Keep: span(time.Hour)}, refsOf(1, 2))
	w.pass(40*time.Minute, east)
	newer := w.backup(west, &Upload{Source: "db"}, refsOf(3))
	replacement := w.backup(east, replacing(original), refsOf(1))
	require.Zero(t, w.change(original, w.redaction(replacement)))
	w.replay()
	for s, left := range []time.Duration{20 * time.Minute, time.Hour} {
		r := w.at(vault.Site(s))
		require.Equal(t, []vault.BackupID{replacement, newer}, slices.Collect(Listed(r, "db", nil)))
		require.Equal(t, newer, Newest(r, "db").ID())
		require.Equal(t, dawn, GetBackup(r, replacement).Created)
		require.Equal(t, left, GetBackup(r, replacement).Keep.left(r, Now(r)))
		require.Equal(t, refsOf(1, 3), w.roots(vault.Site(s)))
	}
}

func TestARedactionNeverErasesTheOnlyCopy(t *testing.T) {
	w := newWorld(t)
	original, unrelated := w.backup(east, &Upload{Source: "db"}, refsOf(1, 2)), w.backup(east, laptop(), refsOf(3))
	first, rival := w.begin(east, replacing(original)), w.begin(east, replacing(original))
	w.do(east, w.commitCommands(first, 1, refsOf(1))...)
	_, err := w.try(east, w.commitCommands(rival, 1, refsOf(1))...)
	require.ErrorIs(t, err, vault.Busy, "one copy is enough")

	require.Equal(t, vault.Failed, w.change(original, w.redaction(first.ID())), "the twin does not hold the copy yet")
	require.Equal(t, vault.Failed, w.change(original, w.redaction(unrelated)))
	w.carry(first.ID())
	require.Zero(t, w.erase(first.ID()))
	require.Equal(t, vault.Failed, w.change(original, w.redaction(first.ID())))
	require.Equal(t, atBoth, w.exists(original))

	require.Zero(t, w.erase(original))
	_, err = w.try(east, w.commitCommands(rival, 1, refsOf(1))...)
	require.ErrorIs(t, err, vault.NotFound, "nor does it bring an erased backup's files back")
}

func TestR17_APolicyNeverExpiresWhatHasBecomeTheNewest(t *testing.T) {
	w := newWorld(t)
	older, newer := w.backup(east, laptop(), refsOf(1)), w.backup(west, laptop(), refsOf(2))
	w.pass(time.Hour)
	planned := w.intent(Action_EXPIRE)
	planned.Age = NewPeriod(dawn, span(time.Minute))
	require.Zero(t, w.erase(newer))
	require.Equal(t, vault.Locked, w.change(older, planned))
}
