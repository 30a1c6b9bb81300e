package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
)

// forkByNumber leaves a backup with one change at east and another at west, under one number, as 0.4.0 could.
func (w *world) forkByNumber(atEast, atWest *Intent) vault.BackupID {
	id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
	old := [...]*rsm.Mem{w.state[east].Clone(), w.state[west].Clone()}
	w.intend(id, atEast)
	w.do(east, w.decideAs(false, id, false))
	returning := w.state[east].Clone()
	w.state[east], w.state[west] = *old[east], *old[west]
	w.intend(id, atWest)
	w.do(east, w.decideAs(false, id, false))
	w.state[east] = *returning
	return id
}

func TestR16_ChangesThatAnEarlierReleaseLeftAtOneSiteReachBoth(t *testing.T) {
	for name, meet := range map[string]func(*world, vault.BackupID){
		"east compares first": func(w *world, _ vault.BackupID) { w.catchUp(east); w.catchUp(west) },
		"west compares first": func(w *world, _ vault.BackupID) { w.catchUp(west); w.catchUp(east) },
		"both compare at once": func(w *world, id vault.BackupID) {
			forEast, forWest := ToAdopt(w.at(west), id), ToAdopt(w.at(east), id)
			w.do(east, forEast...)
			w.do(west, forWest...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			id := w.forkByNumber(w.hold(Action_HOLD, "first"), w.hold(Action_HOLD, "second"))
			meet(w, id)
			w.requireHolds(id, "first", "second")
			require.Equal(t, GetBackup(w.at(east), id).Holds, GetBackup(w.at(west), id).Holds)
			require.Zero(t, w.change(id, w.hold(Action_RELEASE, "first")))
			require.Zero(t, w.change(id, w.hold(Action_RELEASE, "second")))
			require.Zero(t, w.erase(id))

			w = newWorld(t)
			lock := w.lockFor(year)
			id = w.forkByNumber(w.hold(Action_HOLD, "court"), lock)
			meet(w, id)
			w.requireHolds(id, "court")
			for s := range vault.Site(vault.Sites) {
				require.Equal(t, lock.Lock.Until, GetBackup(w.at(s), id).Lock.GetUntil())
			}
		})
	}
}

func TestRecordsOfAnEarlierReleaseThatAgreeAreNotCopied(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
	for _, in := range []*Intent{w.lockFor(year), w.hold(Action_HOLD, "court")} {
		w.intend(id, in)
		w.do(east, w.decideAs(false, id, false))
	}
	for s := range vault.Site(vault.Sites) {
		require.False(t, Behind(w.at(s), s, Summaries(w.at(s.Other()), tally.Span{}, 1)))
	}
	w.pass(2 * year)
	require.Zero(t, w.change(id, w.hold(Action_RELEASE, "court")))
	w.requireHolds(id)
}

// The twin of 0.3.0 kept no audit event, so only the home's intent can give one.
func TestR5_AHoldThatAnEarlierReleaseLeftHalfMadeIsAudited(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		w := newWorld(t)
		id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
		for i, action := range []Action{Action_HOLD, Action_RELEASE} {
			in := w.hold(action, "court")
			w.intend(id, in)
			if cancel := cancelled && action == Action_RELEASE; cancel {
				old := w.state[east].Clone()
				w.do(east, w.decideAs(false, id, true))
				w.state[west] = rsm.Mem{} // its copy forgets the refusal
				w.byNumber(west, ToAdopt(w.at(east), id)...)
				w.mount(east, old)
				w.requireHolds(id, "court")
				continue
			}
			w.decideAs(false, id, false) // and the answer is lost
			w.catchUp(east)
			events, _ := TrailEnd(w.at(east), east)
			require.EqualValues(t, i+1, events)
			require.Len(t, GetBackup(w.at(east), id).Holds, 1-i)
		}
	}
}

// The start after an upgrade must not destroy the last copy.
func TestR13_ATwinHoldsBackARemovalThatAnEarlierReleaseMadeWithoutIt(t *testing.T) {
	w := newWorld(t)
	id := w.backup(east, &Upload{Source: "s"}, refsOf(1))
	w.intend(id, w.intent(Action_ERASE))
	old := w.state[east].Clone()
	w.do(east, w.decideAs(false, id, true))
	w.state[west] = rsm.Mem{}
	w.byNumber(west, ToAdopt(w.at(east), id)...)
	w.state[east] = *old
	w.byNumber(east, ToAdopt(w.at(west), id)...)
	require.True(t, WasRemoved(w.at(east), id))

	w.catchUp(west)
	require.Equal(t, []vault.BackupID{id}, slices.Collect(HeldBack(w.at(west))))
	w.do(west, ToReinstate(id, "carol", "it was cancelled", w.date))
	w.quiesce()
	require.Equal(t, atBoth, w.exists(id))
	require.Zero(t, w.erase(id))
	w.quiesce()
	require.Empty(t, slices.Collect(HeldBack(w.at(west))))
}
