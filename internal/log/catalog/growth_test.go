package catalog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
)

func (w *world) tableBytes() map[table]int {
	sizes := map[table]int{}
	for k, value := range w.at(east).Scan(nil, rsm.PrefixEnd(table(0xff).key())) {
		sizes[table(k[1])] += len(k) + len(value)
	}
	delete(sizes, tickTable) // a ring
	return sizes
}

// docs/sizing.md works from these limits.
func TestWhatAnEndedBackupLeavesBehindIsSmallAndKnown(t *testing.T) {
	const count, source = 200, "laptop-12345.example.org"
	expire := func(w *world, lock time.Duration) {
		id := w.backup(east, &Upload{Source: source, Keep: span(time.Minute), Lock: span(lock)}, refsOf(1, 2))
		w.pass(2 * time.Minute)
		in := w.intent(Action_EXPIRE)
		in.Request, in.By, in.Sequence = nil, "retention", FirstSequence+1
		w.do(east, intendCommand(id, in, in.Sequence))
		w.carry(id)
		w.do(east, &Command{Id: id[:], Op: &Command_Finish{Finish: &Finish{}}})
		require.Equal(w, atNeither, w.exists(id))
	}
	for name, c := range map[string]struct {
		end    func(*world)
		limits map[table]int
	}{
		"expired":            {func(w *world) { expire(w, 0) }, map[table]int{backupTable: 25, auditTable: 125}},
		"locked and expired": {func(w *world) { expire(w, time.Minute) }, map[table]int{backupTable: 33, auditTable: 290}},
		"erased": {func(w *world) {
			in := w.intent(Action_ERASE)
			in.Request, in.BytesGoneBy = make([]byte, RequestIDBytes), w.date
			require.Zero(w, w.change(w.backup(east, &Upload{Source: source}, refsOf(1, 2)), in))
		}, map[table]int{backupTable: 70, auditTable: 125, verdictTable: 40}},
		"failed": {func(w *world) {
			id := w.begin(east, &Upload{Source: source}).ID()
			w.do(east, &Command{Id: id[:], Op: &Command_Abort{Abort: &Abort{}}})
			w.carry(id)
		}, map[table]int{backupTable: 25}},
		"restored": {func(w *world) {
			id := w.newID(east)
			w.doRaw(east, NoteCommand(&Note{Nonce: w.serial, Event: &Event{Date: w.date, Action: "restore", By: source, Backup: id[:], Source: source}}))
		}, map[table]int{auditTable: 140, nonceTable: 11}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			after := func(backups int) map[table]int {
				for range backups {
					c.end(w)
				}
				for range lingerEpochs + 1 {
					w.doRaw(east, EpochCommand(Epoch(w.at(east))+1))
				}
				return w.tableBytes()
			}
			before := after(1)
			for which, size := range after(count) {
				each := (size - before[which]) / count
				require.LessOrEqual(t, each, c.limits[which], "table %c", which)
				if each > 0 {
					t.Logf("table %c: %d bytes", which, each)
				}
			}
		})
	}
}

// BenchmarkCompareTombstones is the work for each ID, with all state in memory, when a cell compares itself with its twin.
func BenchmarkCompareTombstones(b *testing.B) {
	const count = 200_000
	var state rsm.Mem
	for i := range uint64(count) {
		state.Set(backupTable.key().id(vault.NewBackupID(0, east, int64(i), i)), encode(&Backup{Sequence: 2, Gone: &Tombstone{}}))
	}
	for b.Loop() {
		for summary := range slices.Chunk(Summaries(&state, tally.Span{}, count), SummarySize) {
			require.False(b, Behind(&state, west, summary))
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/count, "ns/ID")
}
