package cleanup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestLockedGenerationsAreNotTracedAgain(t *testing.T) {
	simulate(t, 1, nil, func(w *world) {
		var young *upload
		for i := range 200 {
			u := w.begin(0, fmt.Sprint("source-", i))
			lock := time.Duration(i%10) * site.Year
			require.NoError(w, u.commitEncoded(lock, refset.Of(w.write(0, 1), w.write(0, 1)).Encode()))
			if lock == 0 {
				young = u
			}
		}
		leader := w.cells[east][0].service
		w.run(1)
		full := leader.Marked()
		require.EqualValues(w, 400, full)

		young.erase()
		require.NoError(w, w.begin(0, "new").commitEncoded(7*site.Year, refset.Of(w.write(0, 1)).Encode()))
		w.run(1)
		require.LessOrEqual(w, leader.Marked()-full, full/5)
	})
}

func TestGenerationsGiveTheMarksOfAFullTrace(t *testing.T) {
	type step struct {
		Action, Backup, Years int
		Slots                 []uint16
	}
	steps := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) step {
		return step{
			rapid.IntRange(0, 5).Draw(t, "action"), rapid.IntRange(0, 99).Draw(t, "backup"), rapid.IntRange(0, 2).Draw(t, "years"),
			rapid.SliceOfN(rapid.Uint16Range(0, 999), 1, 5).Draw(t, "slots"),
		}
	}), 60, 200)
	rapid.Check(t, func(r *rapid.T) {
		script, same := steps.Draw(r, "steps"), true
		simulate(t, 1, nil, func(w *world) {
			m, backups := newMarker(w.cells[east][0].service, nil), []*upload{w.begin(0, "a").commit()}
			for _, s := range script {
				lock := time.Duration(s.Years) * site.Year
				switch old := backups[s.Backup%len(backups)]; s.Action {
				case 0:
					old.erase()
				case 1:
					old.lock(lock)
				case 2:
					same = same && agreesWithFullTrace(w, m)
				default:
					refs := refset.Set{}
					for _, slot := range s.Slots {
						refs.Add(vault.Ref{Pack: vault.NewPackID(vault.CellID(slot%3), 1, uint64(slot%7)), Slot: slot})
					}
					backups = append(backups, w.begin(0, "a"))
					require.NoError(w, backups[len(backups)-1].commitEncoded(lock, refs.EncodeParts(30)...))
				}
			}
		})
		require.True(r, same)
	})
}

func agreesWithFullTrace(w *world, m *marker) bool {
	state, want, got := w.cells[east][0].state(), refset.Set{}, refset.Set{}
	for b := range catalog.Backups(state) {
		refs, err := catalog.Union(b.EncodedRefs(state))
		require.NoError(w, err)
		want.Merge(refs)
	}
	all, err := m.unions.Mark(w.Context(), state, &m.marked)
	require.NoError(w, err)
	for cell := range uint32(3) {
		reply, err := all.Read(&MarksRequest{Cell: cell})
		require.NoError(w, err)
		for _, part := range reply.Live {
			require.NoError(w, refset.Walk(part, func(pack vault.PackID, slots refset.Slots) {
				require.EqualValues(w, cell, pack.Cell())
				got[pack] = got[pack].Or(slots)
			}))
		}
	}
	return string(want.Encode()) == string(got.Encode())
}

func TestR9_MarksComeInBoundedPagesOfOneSnapshot(t *testing.T) {
	simulate(t, 2, nil, func(w *world) {
		var scattered refset.Slots
		for slot := uint16(0); slot < vault.MaxSlots; slot += 2 {
			scattered = scattered.With(slot)
		}
		u, refs := w.begin(1, "a"), refset.Set{}
		for range 3 * replyBytes / vault.MaxSlots {
			refs[w.write(0, vault.MaxSlots).Pack] = scattered
		}
		require.NoError(w, u.commitEncoded(0, refs.EncodeParts(catalog.PartBytes)...))
		w.run(CyclesToReclaim)
		require.EqualValues(w, refs.Len(), w.cells[east][0].service.survey().ReclaimedChunks)

		request := &MarksRequest{Cycle: CyclesToReclaim}
		page, err := marksMethod.Call(w.Context(), w.gateway.Peers.Cell(east, 1), request)
		require.NoError(w, err)
		require.Less(w, page.SizeVT(), replyBytes+2*pageBytes)
		w.cells[east][1].elect()
		time.Sleep(time.Second)
		request.Marking, request.Next = page.Marking, page.Next
		_, err = marksMethod.Call(w.Context(), w.gateway.Peers.Cell(east, 1), request)
		require.ErrorContains(w, err, "taken again")
	})
}
