package catalog

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs" //nolint:depguard // the benchmark needs the real store, in memory
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/lsm"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// saveGroup takes a group with records of a usual size through all its steps.
func (w *world) saveGroup(sources []int) {
	p := w.newParty(len(sources))
	open, commit := p.opening(), p.committing()
	open.GetOpenGroup().ByLine = true
	wrap := &Wrap{Secret: p.secret(), Nodes: []uint32{1, 2, 3, 4, 5, 6}, Wrapped: make([]byte, 60)}
	for i, member := range open.GetOpenGroup().Members {
		member.Source = fmt.Sprint("laptop-1-", sources[i])
		last := Newest(w.at(east), member.Source)
		member.Parent = last.GetId()
		b := &Backup{
			Source: member.Source, Created: w.date, Files: 30, LogicalBytes: 50_000, Wraps: []*Wrap{wrap, wrap},
			SealedManifest: make([]byte, 120), Indexed: true, Timing: &api.Timing{Took: 20}, Keep: NewPeriod(w.date, &api.Span{Years: 1}),
			Tracked: true, Identified: true, Series: uint32(1 + sources[i]), SeriesRest: make([]byte, 12), ComparedWith: last.GetOrder(),
			Place: &api.LinePlace{Began: w.date, Previous: last.GetCreated()}, Churn: &api.Churn{NewBytes: 9000, ChangedFiles: 3, Turn: 1},
		}
		members := &commit.GetCommitGroup().Members
		record := &Commit{Backup: b, Refs: &Parts{Last: refsOf(1, 2, 3, 4, 5).Encode()}, Waived: uint32(AnyName | NoQuota)}
		*members = append(*members, &GroupCommit{Place: uint32(i), Commit: record})
	}
	w.do(east, open)
	w.do(west, open)
	w.do(east, commit)
	ids := GetIntent(w.at(east), p.id).Members
	decide := ToDecide(w.at(east), p.id, FirstSequence, false)[0]
	settle, err := Settle(decide, w.do(west, decide))
	require.NoError(w, err)
	w.do(east, settle)
	w.do(west, SettledAmong(w.at(east), ids).ToTell())
}

// BenchmarkNightOfGroups applies a second night on 16 replicas, by turns, so that none keeps the processor's caches.
func BenchmarkNightOfGroups(b *testing.B) {
	const sources, groupSize, commandsEach, replicas = 20_000, 200, 3, 16
	const night = sources / groupSize * commandsEach
	w := newWorld(b)
	for range 2 {
		for some := range slices.Chunk(rand.Perm(sources), groupSize) {
			w.saveGroup(some)
		}
	}
	play := func(stores []*lsm.Store, from int) {
		for index := from; index < from+night; index++ {
			for i, store := range stores {
				writer, site := store.Begin(), vault.Site(i%vault.Sites)
				_, err := Apply(writer, &rsm.Entry{Index: uint64(index + 1), Site: site, Unheard: true, Emit: func([]byte) {}}, w.logged[site][index])
				require.NoError(b, err)
				writer.Publish()
			}
		}
	}
	for b.Loop() {
		b.StopTimer()
		stores := make([]*lsm.Store, replicas)
		for i := range stores {
			var err error
			stores[i], err = lsm.Open(lsm.Config{FS: vfs.NewMem(), Dir: "state", Logger: slog.New(slog.DiscardHandler), Uses: Uses()})
			require.NoError(b, err)
			writer := stores[i].Begin()
			_, err = Apply(writer, new(rsm.Entry), ToTally().Encode())
			require.NoError(b, err)
			writer.Publish()
		}
		play(stores, 0)
		b.StartTimer()
		play(stores, night)
		b.StopTimer()
		for _, store := range stores {
			require.NoError(b, store.Close())
		}
		b.StartTimer()
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*sources), "µs/backup")
}
