package cleanup

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestGCReclaimsAtBothSitesWithoutWaitingOnATimer(t *testing.T) {
	simulate(t, 3, nil, func(w *world) {
		w.write(2, 7)
		began := time.Now()
		reply, err := w.gc(true)
		require.NoError(w, err)
		require.Zero(w, time.Since(began), "simulated time passes only in sleeps")
		require.Equal(w, []uint64{7, 7}, reply.ReclaimedChunks)
		for _, c := range append(w.cells[0], w.cells[1]...) {
			require.EqualValues(w, 1, c.expired.Load())
			require.EqualValues(w, 1, c.compacted.Load())
		}
	})
}

func TestGCCompactsNoCellDuringARushAndAllAsItEnds(t *testing.T) {
	simulate(t, 9, nil, func(w *world) {
		const rush = time.Second
		w.gateway.Clients.BusyFor(rush)
		time.AfterFunc(rush-time.Millisecond, func() {
			for _, c := range append(w.cells[0], w.cells[1]...) {
				assert.Zero(w, c.compacted.Load())
			}
		})
		began := time.Now()
		_, err := w.gc(true)
		require.NoError(w, err)
		require.Equal(w, rush, time.Since(began))
	})
}

func TestOverlappingGCsEachReclaimWhatWasUnreachable(t *testing.T) {
	simulate(t, 2, nil, func(w *world) {
		var calls sync.WaitGroup
		for i := range vault.CellID(16) {
			calls.Go(func() {
				for range 10 {
					u := w.begin(i%2, "a")
					ref := w.write(i/8, 1)
					u.abort()
					_, err := w.gc(true)
					assert.NoError(w, err)
					assert.True(w, w.reclaimed(ref))
				}
			})
		}
		calls.Wait()
	})
}

func TestGCWithoutWaitOnlyStarts(t *testing.T) {
	simulate(t, 1, nil, func(w *world) {
		go func() { _ = w.gateway.Run(w.Context()) }()
		ref, u := w.write(0, 1), w.begin(0, "a")
		_, err := w.gc(false)
		require.NoError(w, err)
		synctest.Wait()
		require.False(w, w.reclaimed(ref))
		u.abort()
		synctest.Wait()
		require.True(w, w.reclaimed(ref))
	})
}

func TestGCWaitsOutAnElectionInOneCellAfterAnother(t *testing.T) {
	simulate(t, 6, nil, func(w *world) {
		var elections sync.WaitGroup
		defer elections.Wait()
		elections.Go(func() {
			for _, c := range w.cells[east][1:] {
				c.setDown(true)
				time.Sleep(electionPatience / 2)
				c.setDown(false)
			}
		})
		synctest.Wait()
		_, err := w.gc(true)
		require.NoError(w, err)
	})
}

func TestGCNeedsBothSites(t *testing.T) {
	simulate(t, 1, nil, func(w *world) {
		w.net.Cut.Store(true)
		_, err := w.gc(true)
		require.Equal(w, vault.Unavailable, vault.KindOf(err))
		require.ErrorContains(w, err, "cell 0 at east")
	})
}

func TestErasedChunksAreReclaimedInHalfTheDeadlineAndThenAllIsIdle(t *testing.T) {
	const deadline = 2 * time.Second
	simulate(t, 2, func(m *site.Map) { m.Settings.CompactionDeadline = int64(deadline) }, func(w *world) {
		require.Zero(w, w.cells[east][0].Applied(), "an empty cluster logs nothing")
		u := w.begin(1, "a")
		gone, kept := w.write(0, 1), w.write(0, 1)
		u.commit(gone)
		w.begin(1, "b").commit(kept)
		time.Sleep(time.Minute)
		u.erase()
		time.Sleep(deadline / 2)
		synctest.Wait()
		require.True(w, w.reclaimed(gone))

		time.Sleep(2 * deadline)
		logged := w.cells[east][0].Applied()
		time.Sleep(10 * time.Minute)
		require.Equal(w, logged, w.cells[east][0].Applied())
	})
}
