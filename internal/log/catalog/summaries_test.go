package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
)

// summariesByLookUps is the plain way to Summaries, which checkTallies holds it to in every test's history.
func summariesByLookUps(r rsm.Reader, limit int) (summaries []byte) {
	for k := range rsm.ScanPrefix(r, backupTable.key()) {
		if id := idAtEnd(k); GetIntent(r, id).GetAction() != Action_COMMIT_GROUP && len(summaries) < limit*SummarySize {
			b, pending := settledRecord(r, id)
			summaries = standingOf(b, pending != nil || b.Replaces != nil && InDoubt(r, id)).appendSummary(summaries, id)
		}
	}
	return summaries
}

type countedGets struct {
	rsm.Reader
	count int
}

func (r *countedGets) Get(k []byte) []byte {
	r.count++
	return r.Reader.Get(k)
}

func TestR16_AComparisonLooksUpOnlyTheRecordsThatDiffer(t *testing.T) {
	const count = 1000
	idOf := func(n int) vault.BackupID { return vault.NewBackupID(0, 0, int64(n), 0) }
	own, twin := &machine{Writer: new(rsm.Mem), at: new(rsm.Entry)}, &machine{Writer: new(rsm.Mem), at: new(rsm.Entry)}
	lacked, older, onlyOwn, doubted := []int{0, 500, 501, count - 1}, 1, 700, 800
	for n := range count {
		if !slices.Contains(lacked, n) {
			own.putBackup(idOf(n), &Backup{Sequence: FirstSequence})
		}
		if n != onlyOwn {
			twin.putBackup(idOf(n), &Backup{Sequence: FirstSequence})
		}
	}
	twin.putBackup(idOf(older), &Backup{Sequence: FirstSequence + 1})
	own.Set(doubtTable.key().id(idOf(doubted)), commitInDoubt)

	ours, theirs := &countedGets{Reader: own.Writer}, &countedGets{Reader: twin.Writer}
	page := Summaries(theirs, tally.Span{}, count)
	for _, perPage := range []int{1, 7, count} {
		var unlike []vault.BackupID
		for some := range slices.Chunk(page, perPage*SummarySize) {
			for summary := range Unlike(ours, some) {
				unlike = append(unlike, vault.BackupID(summary))
			}
		}
		want := []vault.BackupID{idOf(0), idOf(older), idOf(500), idOf(501), idOf(doubted), idOf(count - 1)}
		require.Equal(t, want, unlike)
	}
	require.Zero(t, ours.count+theirs.count)
}
