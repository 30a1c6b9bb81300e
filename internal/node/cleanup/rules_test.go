package cleanup

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestR9_ASharedChunkGoesWithItsLastBackup(t *testing.T) {
	simulate(t, 3, nil, func(w *world) {
		shared, own := w.write(0, 1), w.write(0, 1)
		first, second := w.begin(1, "a").commit(shared, own), w.begin(2, "b").commit(shared)
		first.erase()
		w.run(CyclesToReclaim)
		require.True(w, w.reclaimed(own))
		require.False(w, w.reclaimed(shared))
		second.erase()
		w.run(CyclesToReclaim)
		require.True(w, w.reclaimed(shared))
	})
}

// Duplicacy's prunes did not know of a new source's first upload. Proxmox's and
// Git's trust a timestamp to cover it. Here days pass and the cycle still waits.
func TestR9_CycleWaitsForAnUploadThatNoRootCovers(t *testing.T) {
	simulate(t, 2, nil, func(w *world) {
		ref := w.write(0, 1)
		old, u := w.begin(0, "old").commit(ref), w.begin(1, "new")
		require.True(w, u.claim(ref))
		old.erase()
		wait := w.runUntilBlocked(3)
		time.Sleep(48 * time.Hour)
		require.False(w, w.reclaimed(ref))
		require.Contains(w, w.problems()[0], "open upload")
		u.commit(ref)
		wait()
		require.False(w, w.reclaimed(ref))
	})
}

// Docker's registry corrupts a push that runs beside its collector.
func TestR9_FreshPackSurvivesUntilItsUploadCommits(t *testing.T) {
	simulate(t, 2, nil, func(w *world) {
		u := w.begin(1, "a")
		ref := w.write(0, 1)
		wait := w.runUntilBlocked(3)
		u.commit(ref)
		wait()
		require.False(w, w.reclaimed(ref))
	})
}

func TestR3_ParentErasedDuringAnUploadStaysPinned(t *testing.T) {
	simulate(t, 2, nil, func(w *world) {
		kept, dropped := w.write(0, 1), w.write(0, 1)
		parent := w.begin(1, "a").commit(kept, dropped)
		u := w.begin(1, "a")
		parent.erase()
		for range 4 {
			wait := w.runUntilBlocked(1)
			u.checkpoint()
			wait()
		}
		u.commit(kept)
		w.run(CyclesToReclaim)
		require.False(w, w.reclaimed(kept))
		require.True(w, w.reclaimed(dropped))
	})
}

// A restic client slept through a prune, woke, and saved a snapshot of missing data.
func TestR7_UploadThatWasEndedCannotCommit(t *testing.T) {
	simulate(t, 1, nil, func(w *world) {
		u := w.begin(0, "a")
		ref := w.write(0, 1)
		wait := w.runUntilBlocked(CyclesToReclaim)
		u.abort()
		wait()
		require.True(w, w.reclaimed(ref))
		require.ErrorIs(w, u.commitEncoded(0, refset.Of(ref).Encode()), vault.NotFound)
	})
}

func TestR12_LongUploadKeepsItsChunksAndLetsCyclesRun(t *testing.T) {
	simulate(t, 2, nil, func(w *world) {
		u := w.begin(1, "a")
		var refs []vault.Ref
		for range 5 {
			refs = append(refs, w.write(0, 1))
			wait := w.runUntilBlocked(1)
			u.checkpoint(refs[len(refs)-1])
			wait()
		}
		require.EqualValues(w, 5, w.cycle())
		u.commit(refs...)
		w.run(CyclesToReclaim)
		for _, ref := range refs {
			require.False(w, w.reclaimed(ref))
		}
	})
}

func TestR9_DeadCellStallsTheCycle(t *testing.T) {
	simulate(t, 3, nil, func(w *world) {
		ref, garbage := w.write(0, 1), w.write(0, 1)
		w.begin(1, "a").commit(ref)
		w.cells[east][1].setDown(true)
		time.Sleep(3 * time.Hour)
		require.Zero(w, w.cycle())
		require.Regexp(w, `cycle 1 began 2h.* ago and is stalled.*cell 1 at east`, w.problems()[0])
		_, err := w.gc(true)
		require.Equal(w, vault.Unavailable, vault.KindOf(err))
		require.ErrorContains(w, err, "cell 1 at east")

		w.cells[east][1].setDown(false)
		time.Sleep(time.Hour)
		require.Empty(w, w.problems())
		require.True(w, w.reclaimed(garbage))
		require.False(w, w.reclaimed(ref))
	})
}

func TestR9_UnreadableRootStopsTheCycle(t *testing.T) {
	simulate(t, 2, nil, func(w *world) {
		ref := w.write(0, 1)
		encoded := refset.Of(ref).Encode()
		require.NoError(w, w.begin(1, "a").commitEncoded(0, encoded[:len(encoded)-1]))
		for range 3 {
			_, err := w.gc(true)
			require.ErrorIs(w, err, vault.Damaged)
		}
		require.Zero(w, w.cycle())
		require.Contains(w, w.problems()[0], "unreadable")
	})
}

func TestR9_JoiningCellIsListedBeforeItTakesUploads(t *testing.T) {
	simulate(t, 2, func(m *site.Map) { m.Cells = m.Cells[:1] }, func(w *world) {
		ref := w.write(0, 1)
		old := w.begin(0, "old").commit(ref)
		w.run(3)
		// The coordinators' maps still lack the cell, and go on lacking it.
		require.NoError(w, w.gateway.Enlist(w.Context(), 1))
		u := w.begin(1, "new")
		require.EqualValues(w, 3, u.Epoch)
		require.True(w, u.claim(ref))
		u.commit(ref)
		old.erase()
		w.cells[east][0].elect()
		w.run(3)
		require.False(w, w.reclaimed(ref))
	})
}

func TestR9_CycleBeginsOnlyAfterTheLastHasFinished(t *testing.T) {
	store := new(rsm.Mem)
	for _, step := range []struct{ command, want *Record }{
		{&Record{Cycle: 1, Cells: 2}, &Record{Cycle: 1, Cells: 2}},
		{&Record{Cycle: 1, Cells: 3}, &Record{Cycle: 1, Cells: 2}},
		{&Record{Cycle: 2, Cells: 2}, &Record{Cycle: 1, Cells: 2}},
		{&Record{Cycle: 1, Cells: 2, Finished: true}, &Record{Cycle: 1, Cells: 2, Finished: true}},
		{&Record{Cycle: 1, Cells: 2}, &Record{Cycle: 1, Cells: 2, Finished: true}},
		{&Record{Cycle: 2, Cells: 1}, &Record{Cycle: 1, Cells: 2, Finished: true}},
		{&Record{Cycle: 2, Cells: 2}, &Record{Cycle: 2, Cells: 2}},
		{&Record{Cycle: 1, Cells: 2, Finished: true}, &Record{Cycle: 2, Cells: 2}},
	} {
		_, err := Apply(store, nil, step.command.Encode())
		require.NoError(t, err)
		require.Equal(t, step.want.Encode(), Newest(store).Encode())
	}
}

func FuzzApply(f *testing.F) {
	f.Add((&Record{Cycle: 1, Cells: 2}).Encode())
	f.Fuzz(func(t *testing.T, command []byte) {
		store := new(rsm.Mem)
		_, _ = Apply(store, nil, command)
		require.LessOrEqual(t, Newest(store).Cycle, uint64(1))
	})
}

func TestR11_AnyChangeOfLeaderResumesTheCycle(t *testing.T) {
	for step := int64(1); ; step++ {
		var logged atomic.Int64
		simulate(t, 2, nil, func(w *world) {
			kept, garbage := w.write(0, 1), w.write(1, 1)
			w.begin(1, "a").commit(kept)
			w.onPropose.Store(new(func(*cellRig, rsm.Machine, []byte) {
				if logged.Add(1) == step {
					w.cells[east][0].elect()
					w.cells[east][1].elect()
				}
			}))
			w.run(CyclesToReclaim)
			require.True(w, w.reclaimed(garbage))
			require.False(w, w.reclaimed(kept))
		})
		if logged.Load() < step {
			return
		}
	}
}

// Writers race for a few slots, while cycles run back to back, leaders change,
// and old commands are logged again. No committed backup may lose a slot.
func TestPromise4_CleanupRacingBackups(t *testing.T) {
	const cells, writers, rounds = 3, 12, 150
	simulate(t, cells, nil, func(w *world) {
		w.onPropose.Store(new(func(c *cellRig, machine rsm.Machine, command []byte) {
			time.Sleep(rand.N(3 * time.Millisecond))
			if rand.N(4) == 0 {
				time.AfterFunc(rand.N(30*time.Millisecond), func() { _, _ = c.Log.Propose(w.Context(), machine, command) })
			}
			if rand.N(20) == 0 {
				c.elect()
			}
		}))
		var index sync.Map
		var backups sync.WaitGroup
		for i := range writers {
			backups.Go(func() {
				for range rounds {
					raceOneBackup(w, vault.CellID(i%cells), fmt.Sprint("source-", i), &index)
				}
			})
		}
		var over atomic.Bool
		go func() { backups.Wait(); over.Store(true) }()
		for !over.Load() {
			w.run(1)
		}
		w.run(CyclesToReclaim)
		var rescued, left uint64
		for _, c := range w.cells[east] {
			totals := packdir.Sum(c.state())
			rescued, left = rescued+totals.RescuedChunks, left+totals.Chunks
		}
		require.NotZero(w, rescued)
		require.Zero(w, left)
	})
}

func raceOneBackup(w *world, cell vault.CellID, source string, index *sync.Map) {
	pause := func() { time.Sleep(rand.N(20 * time.Millisecond)) }
	u := w.begin(cell, source)
	var refs []vault.Ref
	for range 3 {
		chunk := rand.N(100)
		ref, found := index.Load(chunk)
		if !found || !u.claim(ref.(vault.Ref)) {
			ref = w.write(rand.N(vault.CellID(len(w.cells[east]))), 1)
			index.Store(chunk, ref)
		}
		refs = append(refs, ref.(vault.Ref))
		if pause(); rand.N(3) == 0 {
			u.checkpoint(refs...)
		}
	}
	u.commit(refs...)
	pause()
	for _, ref := range refs {
		assert.False(w, w.reclaimed(ref))
	}
	u.erase()
}

func TestR9_OnlyACellsOwnWordSparesItFromBeingAskedForMarks(t *testing.T) {
	packsOnly := func(m *site.Map) {
		m.Cells[1], m.Cells[2] = &site.Cell{Joining: true, HoldsPacks: true}, &site.Cell{Joining: true, HoldsPacks: true}
	}
	simulate(t, 3, packsOnly, func(w *world) {
		kept, dropped := w.write(1, 1), w.write(1, 1)
		w.begin(2, "in a cell that this map does not know to be open").commit(kept)
		w.run(CyclesToReclaim)
		require.False(w, w.reclaimed(kept))
		require.True(w, w.reclaimed(dropped))

		request := &SweepRequest{Cycle: uint64(w.cycle()), Cells: 3}
		require.NoError(w, newCoordinator(w.cells[east][0].service).findUnmarked(w.Context(), request))
		require.Equal(w, []uint32{1}, request.Unmarked)
	})
}
