package catalog

import (
	"bytes"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
)

// A loss of power in a busy night leaves a range of hundreds of thousands of records unlike in a few, and the cell is
// closed until it has found those. So each site reads its records in one scan, and looks up only the few that differ or
// have a change under way. A look-up of each takes three times as long.

// Summaries returns those of up to limit backups and tombstones from the start of a span.
func Summaries(r rsm.Reader, span tally.Span, limit int) (summaries []byte) {
	unsettled := unsettledIn(r, span)
	for k, record := range r.Scan(span.Keys(backupTable.key())) {
		switch id := idAtEnd(k); {
		case !unsettled[id]:
			summaries = appendSettled(summaries, id, record)
		case GetIntent(r, id).GetAction() == Action_COMMIT_GROUP:
			// The twin ends a group only together with its members' commits, which need what the group holds.
		default:
			b, pending := settledRecord(r, id)
			// A redacted copy that the home has yet to confirm must not outrank its abort:
			// the twin takes it back as it compares.
			summaries = standingOf(b, pending != nil || b.Replaces != nil && InDoubt(r, id)).appendSummary(summaries, id)
		}
		if len(summaries) == limit*SummarySize {
			break
		}
	}
	return summaries
}

// Unlike yields those of a page of the twin's summaries for which Behind or Missed may hold.
// It leaves out each that this site has too, with no change under way.
func Unlike(r rsm.Reader, page []byte) iter.Seq[[]byte] {
	return func(yield func(summary []byte) bool) {
		if len(page) == 0 {
			return
		}
		first, last := page[:idSize], page[len(page)-SummarySize:][:idSize]
		span := tally.Span{After: first[:idSize-1], Before: slices.Concat(last, []byte{0})}
		unsettled, rest := unsettledIn(r, span), page
		var own []byte
		for k, record := range r.Scan(span.Keys(backupTable.key())) {
			id := idAtEnd(k)
			for ; len(rest) > 0 && bytes.Compare(rest[:idSize], id[:]) < 0; rest = rest[SummarySize:] {
				if !yield(rest[:SummarySize]) {
					return
				}
			}
			if own = appendSettled(own[:0], id, record); !unsettled[id] && bytes.HasPrefix(rest, own) {
				rest = rest[SummarySize:]
			}
		}
		slices.Chunk(rest, SummarySize)(yield)
	}
}

// unsettledIn returns the IDs whose summaries depend on more than their records: those with an intent or a doubt.
func unsettledIn(r rsm.Reader, span tally.Span) map[vault.BackupID]bool {
	ids := map[vault.BackupID]bool{}
	for _, t := range []table{intentTable, doubtTable} {
		for k := range r.Scan(span.Keys(t.key())) {
			ids[idAtEnd(k)] = true
		}
	}
	return ids
}

func appendSettled(summaries []byte, id vault.BackupID, record []byte) []byte {
	return standingOf(decode[Backup](record), false).appendSummary(summaries, id)
}
