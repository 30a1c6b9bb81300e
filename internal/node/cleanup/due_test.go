package cleanup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func (u *upload) expire() {
	u.change(&catalog.Intent{Action: catalog.Action_EXPIRE, Passed: []int64{1, 1}})
}

// waits trims a reclaimed ref's pack, and reports whether its bytes may stay until a rewrite pays.
func (w *world) waits(ref vault.Ref) bool {
	cell := w.cells[east][ref.Pack.Cell()]
	require.True(w, w.reclaimed(ref))
	trim := &packdir.Trim{Packs: []*packdir.Trimmed{{Pack: ref.Pack[:], Slots: packdir.Get(cell.state(), ref.Pack).Reclaimed}}}
	_, err := (&packdir.Command{Trim: trim}).Propose(w.Context(), cell.Log)
	require.NoError(w, err)
	return packdir.Get(cell.state(), ref.Pack).Waiting > 0
}

func TestOnlyBytesThatMerelyExpiredMayWait(t *testing.T) {
	for name, c := range map[string]struct {
		history func(w *world, ref vault.Ref)
		waits   bool
	}{
		"expired": {func(w *world, ref vault.Ref) { w.begin(0, "a").commit(ref).expire() }, true},
		"erased":  {func(w *world, ref vault.Ref) { w.begin(0, "a").commit(ref).erase() }, false},
		"expired, and condemned once while it was being written": {func(w *world, ref vault.Ref) {
			u := w.begin(0, "a")
			w.run(1)
			u.commit(ref)
			w.run(1)
			u.expire()
		}, true},
		"erased long before its last user expired": {func(w *world, ref vault.Ref) {
			last := w.begin(1, "b").commit(ref)
			w.begin(0, "a").commit(ref).erase()
			w.run(10)
			last.expire()
		}, false},
		"erased in a cell that then lost its log, long before its last user expired": {func(w *world, ref vault.Ref) {
			last := w.begin(1, "b").commit(ref)
			id := vault.NewBackupID(0, east, 1, 1)
			var twin rsm.Mem
			erased := &catalog.Adopt{Backup: &catalog.Backup{Sequence: 2, Gone: &catalog.Tombstone{Erasure: &catalog.Erasure{By: "carol"}}}}
			at := &rsm.Entry{Site: east.Other(), Emit: func([]byte) {}}
			_, err := catalog.Apply(&twin, at, (&catalog.Command{Id: id[:], Op: &catalog.Command_Adopt{Adopt: erased}}).Encode())
			require.NoError(w, err)
			_, err = w.cells[east][0].Log.Propose(w.Context(), rsm.Catalog, catalog.BatchOf(catalog.ToAdopt(&twin, id)).Encode())
			require.NoError(w, err)
			w.run(10)
			require.False(w, catalog.LacksErasedRefs(w.cells[east][0].state()), "new packs may wait again")
			last.expire()
		}, false},
		"never in a backup": {func(*world, vault.Ref) {}, false},
		"expired in a cell that had lost some of its log": {func(w *world, ref vault.Ref) {
			w.begin(0, "a").commit(ref).expire()
			_, err := w.cells[east][1].Log.Propose(w.Context(), rsm.Packdir, (&packdir.Command{Resume: &packdir.Resume{Behind: true}}).Encode())
			require.NoError(w, err)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2, nil, func(w *world) {
				ref := w.write(1, 2)
				w.begin(0, "keeps the pack").commit(vault.Ref{Pack: ref.Pack, Slot: 1})
				c.history(w, ref)
				w.run(CyclesToReclaim)
				require.Equal(w, c.waits, w.waits(ref))
			})
		})
	}
}

// A chunk that has been reclaimed is stored anew, in any cell, so any dead slot may be a copy of what an erased backup reached.
func TestAnErasureEndsTheWaitOfAllThatHadExpired(t *testing.T) {
	for name, before := range map[string]func(w *world, ref vault.Ref){
		"not yet condemned": func(*world, vault.Ref) {},
		"condemned":         func(w *world, _ vault.Ref) { w.run(1) },
		"reclaimed":         func(w *world, _ vault.Ref) { w.run(10) },
		"trimmed":           func(w *world, ref vault.Ref) { w.run(10); require.True(w, w.waits(ref)) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 2, nil, func(w *world) {
				dead := w.write(1, 3)
				later := vault.Ref{Pack: dead.Pack, Slot: 1}
				w.begin(1, "keeps the pack").commit(vault.Ref{Pack: dead.Pack, Slot: 2})
				outlasts := w.begin(1, "b").commit(later)
				w.begin(1, "a").commit(dead).expire()
				before(w, dead)

				w.begin(0, "a").commit(w.write(0, 1)).erase()
				w.run(CyclesToReclaim)
				require.False(w, w.waits(dead))

				w.run(10)
				outlasts.expire()
				w.run(CyclesToReclaim)
				require.True(w, w.waits(later), "what expires afterwards waits as ever")
			})
		})
	}
}
