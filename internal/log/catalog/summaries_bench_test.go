package catalog

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs" //nolint:depguard // the benchmark needs the real store, in memory
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/lsm"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
)

// BenchmarkComparingAfterARestart compares one site's summaries with the other's records, which are the same.
func BenchmarkComparingAfterARestart(b *testing.B) {
	const sources, groupSize = 60_000, 200
	w, disks := newWorld(b), [vault.Sites]vfs.FS{vfs.NewMem(), vfs.NewMem()}
	for some := range slices.Chunk(rand.Perm(sources), groupSize) {
		w.saveGroup(some)
	}
	open := func(site vault.Site) *lsm.Store {
		config := lsm.Config{FS: disks[site], Dir: "state", Logger: slog.New(slog.DiscardHandler), Uses: Uses()}
		store, err := lsm.Open(config)
		require.NoError(b, err)
		return store
	}
	for site := range vault.Site(vault.Sites) {
		store := open(site)
		for index, command := range w.logged[site] {
			writer := store.Begin()
			_, err := Apply(writer, &rsm.Entry{Index: uint64(index + 1), Site: site, Emit: func([]byte) {}}, command)
			require.NoError(b, err)
			writer.Publish()
		}
		require.NoError(b, store.Save(new(sync.Mutex)))
		require.NoError(b, store.Close())
	}
	for b.Loop() {
		own, twin := open(east), open(west)
		ours, theirs := own.Acquire(), twin.Acquire()
		page := Summaries(theirs, tally.Span{}, 2*sources)
		require.GreaterOrEqual(b, len(page), sources*SummarySize)
		for summary := range Unlike(ours, page) {
			require.False(b, Behind(ours, east, summary))
		}
		ours.Release()
		theirs.Release()
		require.NoError(b, own.Close())
		require.NoError(b, twin.Close())
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*sources), "µs/backup")
}
