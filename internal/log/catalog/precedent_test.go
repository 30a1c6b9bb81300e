package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func (w *world) judged(size uint64) (id vault.BackupID, shrunkFrom uint64) {
	u := w.begin(east, &Upload{Source: "db"})
	commit := w.commitCommands(u, 1, refsOf(1))[0]
	b := commit.GetCommit().Backup
	b.LogicalBytes = size
	require.NoError(w, PrecedentIn(w.at(east), OfSeries("db", 0)).Judge(b, false, false))
	w.do(east, commit)
	w.carry(u.ID())
	return u.ID(), GetBackup(w.at(west), u.ID()).Listing().ShrunkFrom
}

func TestR17_ABackupHasShrunkUnderHalfTheLastThatHadNot(t *testing.T) {
	w := newWorld(t)
	expect := func(size, from uint64) vault.BackupID {
		t.Helper()
		id, got := w.judged(size)
		require.Equal(t, from, got)
		return id
	}
	expect(1001, 0)
	expect(500, 1001)
	expect(400, 1001)
	expect(501, 0)
	mistake := expect(9000, 0)
	expect(600, 9000)
	require.Zero(t, w.erase(mistake))
	shrunk := expect(200, 501)

	redacted, in := w.swap(shrunk, refsOf(1))
	require.Zero(t, w.change(shrunk, in))
	require.NotNil(t, GetBackup(w.at(east), redacted).ShrunkFrom, "a redaction does not mend a bad backup")

	w.pass(31 * 24 * time.Hour)
	w.date -= (24 * time.Hour).Milliseconds() // the countdown has run out, and the date is at its limit
	expect(200, 501)
	w.date++
	whole := expect(200, 0)
	redacted, in = w.swap(whole, refsOf(1))
	in.Copy.LogicalBytes = 10
	require.Zero(t, w.change(whole, in))
	require.Nil(t, GetBackup(w.at(east), redacted).ShrunkFrom)
	expect(10, 0)
}

func TestR17_AnEmptyStreamIsRefusedWhateverItsName(t *testing.T) {
	full, empty := &Precedent{Files: 1, LogicalBytes: 9}, &Precedent{Files: 1}
	require.ErrorIs(t, full.Judge(&Backup{Files: 1}, true, false), vault.Failed)
	require.ErrorIs(t, empty.Judge(&Backup{}, false, false), vault.Failed)
	require.NoError(t, full.Judge(&Backup{Files: 1}, true, true))
	require.NoError(t, full.Judge(&Backup{Files: 1}, false, false), "a folder with an empty file has only shrunk")
	require.NoError(t, empty.Judge(&Backup{Files: 1}, true, false))
	require.NoError(t, (*Precedent)(nil).Judge(&Backup{}, false, false))
}

func TestAHoldOnASourceStopsEveryRemovalAtEitherSite(t *testing.T) {
	w := newWorld(t)
	set := func(s vault.Site, revision uint64, holds ...*api.Hold) {
		w.do(s, &Command{Op: &Command_SourceHolds{SourceHolds: &SourceHolds{Revision: revision, Holds: holds}}})
	}
	set(west, 1, &api.Hold{Name: "inquest", Sources: "d*"})
	later, other := w.backup(east, &Upload{Source: "db", Keep: span(time.Second)}, refsOf(1)), w.backup(east, laptop(), refsOf(2))
	w.pass(time.Minute)
	_, redaction := w.swap(later, refsOf(1))
	for _, in := range []*Intent{w.intent(Action_ERASE), w.intent(Action_EXPIRE), redaction} {
		require.Equal(t, vault.Locked, w.change(later, in))
	}
	informed := w.intent(Action_ERASE)
	informed.HoldsRevision = 1
	require.Equal(t, vault.Unavailable, w.change(other, informed), "a cell that lacks the latest holds removes nothing")
	require.Zero(t, w.erase(other))

	set(west, 2)
	w.replay()
	require.Zero(t, w.change(later, w.intent(Action_EXPIRE)))
}
